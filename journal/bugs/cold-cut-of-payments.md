# A cut of many payments takes over 100 ms on a cold ledger

- Ids: K45
- Status: open
- Found by: a model tester, on quiet cores of a busy host
- Test: none, for the reason below

Nine cold cuts each, after a first round that reached 520 ms:

| Cut | ms |
|---|---|
| A plain program's 999 payments | 115 to 220 |
| One call that pays 2,048 new purses | 50 to 110 |
| One call that opens 1,856 accounts in an asset | 46 to 93 |

Another driver gave 89 ms for the dearest plain cut an hour before, so the host may explain much of it. It has not been repeated on an idle one.

**Repeated** on six quiet cores of a busy host, with `bench dearest`'s own cold trial. After a first round, 18 cuts of the first row took 78 to 200 ms of the thread's CPU, and 18 that open contracts took 77 to 127.
The meter counted 5.3 to 5.6 million ticks for each, which stand for about 55 ms. The profile of those trials is flat: a quarter starts the runs, under a third runs them, a sixth writes the state, and no method takes over 4%.

**Why it has no test.** The count that a test could hold, the cut's work, is within its limit. What is too high is the time of a tick on this host, and a test of that would pass or fail with the machine.

**What failed.** We halved a cold cut to 2.5 million ticks, and ran `bench dearest`'s trial of the first row on a host with a load of about 88 on 32 cores.

| Ticks | First three cuts, ms | Next twelve, ms | Deployments in three cuts |
|---|---|---|---|
| 5 million | 151 to 456 | 69 to 126 | 936 |
| 2.5 million | 87 to 340 | 49 to 89 | 347 |

A new process's first cuts still take over three times the bound, and a large ledger would take in 63% fewer of these deployments on any host. It was left out.
