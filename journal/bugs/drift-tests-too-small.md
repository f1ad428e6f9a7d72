# The random programs were too tame to catch the halts, or a drift by identity hashes

- Ids: N64
- Status: fixed
- Found by: an earlier review by a model
- Test: [`RandomProgramsTest`](../../ledger/state/src/test/java/tollgate/state/RandomProgramsTest.java)

Random programs missed all three ways to halt 0.4.0, and only two small programs ran under other identity hashes.

The generator's programs now also check their callers before they emit and send, and hoard nested lists and quotes. Joint purses call them, with whole and with small slices, under rules 4 and 5.
Each cut is held to a budget of ticks and of allocation. It also runs on a copy that was just restored, and that has seen none of the dry runs and reads. One history runs again in a JVM that gives every object the same identity hash.

With the joint caller's halt put back, two of the three usual seeds throw. With quotes built on loading, one passes its budget. Thirty seeds found nothing more.
The first version caught neither: too few calls came from a joint purse, and the budget was too loose.

The vector verifier of signatures is still untried on Intel and ARM processors, which were not at hand.
