# Liars who serve a snapshot slowly keep a validator out for over a minute

- Ids: N35
- Status: fixed
- Found by: a model reviewer, in the simulator
- Test: [`SlowFetchTest.liarsWhoDripAreGivenUpEvenWithNoDisksToFallBackOn`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java)

**How it showed.** On 0.3.0 eight near liars wasted a minute. Resting slow servers had since mended that: eight of 25 that drip or fall silent now cost 5 to 11 s for 250,000 purses. One case was left.
Liars offer a true live snapshot that no one else has, and drip it at four chunks each in 3.8 s. That is a minute for 2 million purses with four liars.

**Cause.** A slow fetch from only as many servers as can lie was given up only if peers' disks had a snapshot that would do. They have none after a drift, or on a young network.

**Fix.** It is given up in any case. The next keeps its chunks, and needs more servers than can lie. Patience grows by 4 s with each failure, so a slow link to one honest server still gets through.

**What liars can still do.** Serve at the least pace, a chunk in 60 ms. With 2 million purses the validator then served after 19 simulated seconds. [Old receipts](liar-drips-a-batch.md) have a limit of their own.
A wait of ten minutes after a drift on an idle network, seen on 0.3.0, did not show again with a liar who asks peers to pin different seconds.
