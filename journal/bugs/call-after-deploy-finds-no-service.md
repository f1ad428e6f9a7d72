# A call behind a balancer misses the service that was just deployed

- Ids: `call-after-deploy-finds-no-service`
- Status: fixed in 0.8.0
- Found by: a model tester, on 0.7.0
- Test: [`UserCommandsTest`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java)

**Seen.** One script in eight failed, with one of two followers 1.5 s behind.

**Cause.** The commands that send had no `--min-height`.

**Fix.** They have, and it holds for every name that they look up.
