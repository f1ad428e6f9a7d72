# Tests of the manual could read a balance from a validator that lagged

- Ids: none
- Status: fixed
- Found by: a model developer, who ran the tests of real processes while pausing them at random for up to 2 s
- Test: [`UserCommandsTest`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), `theManualsCommandsWorkInOrder`

**How it showed.** Just after a transfer at height 391, `balance` showed the old balance, verified at height 386. A loop of transfers and reads under such pauses showed an old balance in 38 of 596 reads, and in 0 of 245 after the fix.

**Cause.** The test was wrong. Only `--min-height` promises a receipt's effects, and the manual's lines do without it.

**Wrong guess.** That the two validators who must agree cannot both lag. They agree only on what is held, and the balance is that of one of them.

**Fix.** Before a `balance` of the manual or the tutorial, the test waits until every validator has reached the newest height. `tools/upgrade` waits likewise before it reads what it has just written.
