# A wait for room lets several calls find one entry missing

- Ids: `money/missing-entry-pays-twice`, `break-machine3/late-confirmation-beats-refund`, `break-machine3/timer-finds-entry-missing-twice`
- Status: open
- Found by: two model testers
- Test: [`WholeCallsTest`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java). [`PartedCallsTest.andIfItDoesNot`](../../calculus/machine/src/test/java/tollgate/machine/PartedCallsTest.java) is expected to fail

**How it showed.** A club paid a bonus in the `else` of `until now()`, where it also wrote the member's entry. Once a stranger had got room rationed, three calls got three bonuses.

**Cause.** A call could wait for room between what it had found and what it did about that, and others were served meanwhile. The manual's other test for a missing entry, which sends an empty one, broke in the same way.

**Fix (rules 5).**

- While room is rationed every call is rehearsed to its end, and not only while it has state out. So it waits before it begins.
- It comes back into its author's queue, and passes no call that is under way. Runs that wait for room are all over 10 s old, so they used to cut into one another.
- A deadline has passed before its `else` begins. So it looks again, if its deadline is `now()`. One with a real deadline, whose `else` at once sends what it waited for, looks only for what such receives have sent.

**What failed.** At first any send in the `else` on any name of a join counted, and any message. A tester's late confirmation then beat a refund.
And a timer that sent an empty entry was not rehearsed, once timers had been excepted. It now is.

| Rejected | Why |
|---|---|
| Looking again at every deadline | A confirmation that came too late would beat a refund |
| Rehearsing a timer to its end as well | It was tried. A close was then late for the sake of an archive that came after it, and late bids got in |
| Holding the author's later deadlines and calls | Whoever rations room could stop the contract |
| Parking the receive again | Its next run would lack the room that this one was lent, and wait for ever |

**Cost.** While room is rationed, each call to another deployment is evaluated twice, for up to 32,768 ticks.

**What remains.** A call can still be parted [where a rehearsal ends](strangers-hold-a-contract.md), if rationing begins in the middle of it, or once it has held others up for 10 s. [An `until now()` then waits for it](old-calls-cut-in.md).

**Still open.** The manual's other test for a missing entry does not wait. A club that sends an empty entry, and works for 3,000 turns before it writes the real one, pays three bonuses for three calls while room is rationed. With 5 turns it pays one.
No test shows rationing that begins in the middle of a call.

**What failed (rules 9).** We tried longer rehearsals. The table gives the bonuses for three calls.

| Rehearsal, in ticks | 100 turns | 400 | 3,000 | 30,000 |
|---|---|---|---|---|
| 32,768, as now | 1 | 3 | 3 | 3 |
| 131,072 | 1 | 1 | 3 | 3 |
| 2,097,152 | 1 | 1 | 3 | 3 |

That only moves the limit, and by less than it costs. A rehearsal counts as the call's own work, so by reading a stranger who gets room rationed would make calls of half a slice late. It was left out.
Once a call has begun and lacks room, others either pass it, which is this bug, or wait for it, which is [the other](strangers-hold-a-contract.md). Only a signed bound on what it stores avoids both, and stored code has none.
