# Doors admit heavy calls far faster than they run, until the queue stops all payments

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model tester, on four real validators
- Test: [`HeavyCallsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/HeavyCallsTest.java), [`QueueRoomTest`](../../network/validator/src/test/java/tollgate/validator/door/QueueRoomTest.java)

**How it showed.** Of 300 calls a second, each of 1.8 million ticks, about 45 could run and 210 were admitted. After 170 s over ten minutes of work was queued, and its clients had been told `unknown`. In another run one service's light calls took the queue to its bound of 8 MiB. Leaders then held back every lane, and other people's payments fell from 500 a second to under 10.

**Cause.** A door priced a call by its steps and bytes, and not by its work. And it knew the ledger's queue only by its own record of what it had seen go in, which it forgot after 10 s. So the same room was given out again and again.

**Fix.** Each cut now tells the doors what it left queued, in bytes by lane and in work by line, and each checked block tells the work that it declares. `QueueRoom` goes by those.

- A heavy call needs the work ahead of it to be about a second's, at the rate that cuts have lately shown. Only its own line counts, with what is on its way.
- Any call is turned away from a long line once the queue is well on its way to the bound, but only at a door whose own lane has its part in that.

**After.** The tester's script for the first ran again, once. The queue held 47 to 88 calls, 34 to 53 ran a second, and the median one that got in waited 1.6 to 2.2 s. None was left over, and all 35,000 payments had their receipts. Its control, with light calls, had none turned away. The script for the second was not run again.

**Options that were not taken.**

- *Work as part of the cost.* A heavy call would then be dear, and get only spare room, which does not grow while cuts are full. Calls of 200,000 ticks would have been throttled at about half of what can run. Calls also often do far less than they declare, so declared work counts only for 20 s after cuts have been full.
- *Turning all calls away from a long line.* A liar can keep any line long through its own lane. Doors would then shut out timely bids, which the queue would have served in their own time.
- *Dropping the door's own record.* The ledger's figures have no ranks. In an ordinary overload that record is what sheds a busy payer before a quiet one, so it stays for the first 10 s.

**Left.** Until the first cut is full, a burst of heavy calls enters whole, up to the backlog's room. In that run 223 were queued at first, and some waited for 7 s. Under rules 8 the ledger tells no work, so only the bytes count.
