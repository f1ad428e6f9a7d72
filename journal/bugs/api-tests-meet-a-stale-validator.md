# Tests of the API failed if the machine stalled for some seconds

- Ids: none
- Status: fixed
- Found by: a model developer, with the JVM paused at random for up to 7 s
- Test: [`ApiTest`](../../network/api/src/test/java/tollgate/api/ApiTest.java), [`HeavyRequestsTest`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java)

**How it showed.** Three of 300 tests failed: a batch was answered `stale`, a stream ended early, and the check that every route had been called missed one. Pauses of up to 2 s failed none of 1,152.

**Cause.** A validator rightly says that it is stale once its loop has not turned for 2 s, or it has certified nothing for 5 s. The tests' validator does all its work on that loop, and ran on real time.

**Fix.** The API takes the age of the validator's status from the clock of the validator's loop, which in a node is the system's, as before. In the tests that clock leaves out stalls. No assertion has changed, and the tests of a stuck or frozen validator still see it go stale. With the same pauses, none of 871 tests failed.

**Still timed.** A stall of over 10 s makes the latest checkpoint old by the wall clock.
