# A cut of many payments takes over 100 ms on a cold ledger

- Ids: none
- Status: open
- Found by: a model tester, on quiet cores of a busy host
- Test: none

Nine cold cuts each, after a first round that reached 520 ms:

| Cut | ms |
|---|---|
| A plain program's 999 payments | 115 to 220 |
| One call that pays 2,048 new purses | 50 to 110 |
| One call that opens 1,856 accounts in an asset | 46 to 93 |

Another driver gave 89 ms for the dearest plain cut an hour before, so the host may explain much of it. It has not been repeated on an idle one.
