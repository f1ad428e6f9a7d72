# `upgrade` refuses `PUBLISHER@ID`

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`DeceptionTest.aPinBindsEveryCommandThatTakesAName`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Seen.** The pinned name that `name` prints was a `bad-address` to `upgrade`, `view`, `state` and `name` itself.

**Cause.** `call` split off the pin by itself, and not in `PublishedName`, which all five share.

**Fix.** All five take it, and refuse an answer about another deployment as `replaced`.

**Cost.** None.
