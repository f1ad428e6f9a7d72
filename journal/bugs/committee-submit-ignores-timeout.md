# `committee submit` gives up in seconds, whatever its `--timeout`

- Ids: `commands/K26-committee-submit-ignores-timeout`, K26
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`RunbooksTest.aChangeIsTriedForAsLongAsItsTimeoutWhileAllAreDown`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Steps.** Approve a change. While the validators are down, run `committee submit --timeout 45`.

**Expected.** It keeps trying for 45 s.

**Seen.** "no validator answers", after 6 or 7 s.

**Cause** in 0.6.0 (read). tools/cli/src/main/java/tollgate/cli/user/CommitteeCommand.java:193 calls `follow()` before the loop that retries, and a read stops after 8 rebuffs (Target.java:27).

**Fix.** The first read is tried until the timeout too.

**Cost.** None.
