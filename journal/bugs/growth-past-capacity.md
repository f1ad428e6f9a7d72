# Plain calls grew the ledger past its capacity

- Ids: K32
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`FullLedgerTest`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java), [`CutSharesTest.plainCallsThatDrawNothingDoNotEither`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java), [`CutSharesTest.smallOnesLeaveALargeOneItsRoom`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java)

**Seen.** Timers and plain deployments grew the ledger past its capacity. Sixty deployments in one cut left 631 KiB in a ledger of 256. `RandomHistoriesTest` passed its capacity by 3% at seeds 1 and 2, which [the tape recorder hid](tape-recorder-printed-failures.md). On 0.7.0, 150 calls that drew nothing left 4.7 MB in a ledger of 1 MiB.

**Fix (rules 8).** [Room is reserved at acceptance](../room-as-fuel.md), for every run, and a call that does not fit is tried. The rest of this page is how rules 7 fell short.

| Cause | Under rules 7 |
|---|---|
| Each plain deployment was compared with the use before its cut, though others had been accepted and had yet to store anything. That was the random histories' cause | It waits unless it fits beside their unused deposits. Each counts for at most 1 MiB, and a sixteenth of the capacity, or one vast deposit would hold everyone up for nothing. Eight seeds pass, and three now run by default |
| A timer that a stack pays for took new room at each turn | A turn that would pass the capacity runs again, and such timers take their `else`. One that frees as much as it adds goes on. Waiting would have held up the service's later timers, which may free room |
| Deposits above that limit counted as little against each other too. Eight of 100 KB left 841 KiB in a ledger of 256 | Such a deployment must fit beside the whole of others' unused deposits |

**Cost.** Whoever fills the ledger ends a standing payment whose turn adds a row or opens a purse, by its `else`. That turn does its work twice.
Whoever puts up the deposit for all free room holds up every deployment above the limit while that run lasts, and gets the tokens back.

**What failed.** Each was built, run on a ledger in one process, and taken out again.

| Open under rules 7 | Attempt | Result |
|---|---|---|
| A plain call that draws nothing is always accepted. 400 left 211,200 bytes in a ledger of 65,536 | Refuse it unless its deposit fits | 64,768 bytes. But the call that closes the contract and frees them all was refused too |
| | Rehearse one that does not fit, and refuse it if it keeps more than is free | 65,280 bytes, and the close ran. But a safe that pays after two votes must store the first. Both votes were refused, so a stranger had locked its 500 tokens. Today it pays |
| Small deployments can take the room of a large one that has yet to store | Count every deposit in full against all | The capacity held. But one run that stores 10 KB, with `spareBytes` for the rest of 256 KiB, made a small deployment wait. It would do so to every bid, for tokens that come back |
| [Unpaid state](../../ledger/state/README.md#runs-that-outgrow-their-deposits). Eight hogs took a ledger of 4.19 MB to 6.92 in 44 minutes | Lend nothing once the ledger is full | 4.21 MB. But an honest accepted run, which ends in 4 minutes today, still waited after an hour, with 21,016 tokens out of its purse where it needs 2,016 |

A ceiling and a sure way out conflict wherever the way out must store something first. Both could hold if a contract put up for its own ending when it is deployed, which needs a proof of that room. That could not cover code that is stored already.

By reading, the room that a waiting receive or timer has put up for is not reserved either. All but unpaid state pay their deposits, so at the default price the whole supply buys twice the capacity.
