# A leader that keeps the queue full can keep out a large block for its term

- Ids: none
- Status: open
- Found by: a model developer
- Test: [`UnrunTest.aFullQueueExcusesNoCensorOfALargeBlock`](../../network/consensus/src/test/java/tollgate/consensus/UnrunTest.java) is expected to fail
- Exposed: a lane whose next block is over an even share of 4 MiB, under a lying leader
- Meanwhile: send the deployment to another validator

**Cause.** While the pool is full, an honest leader takes [such blocks one at a time, the oldest first](large-blocks-starve-behind-a-queue.md). A lane cannot see whose is oldest, so it excuses any wait.

**Not built.** Lanes could be favoured in turn by height, so that each knows when it was owed room. Leaders of 0.8.0 go by age, and would be deposed for it.

**Weighed again.** A lane could end its excuse when its block would fit the favoured room, and no other large block has been ordered. That passes the test, and beats no liar, who keeps the queue full with large blocks of its own.
It could instead insist once twice its share of the ordered bytes has covered the block. But an honest leader may owe each other lane an older and larger block first, so sound terms would end in the very overload where that costs most. That needs leaders to favour by share too. Neither was built.
