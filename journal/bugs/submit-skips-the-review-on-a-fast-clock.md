# `submit` skipped the review on a machine whose clock was ahead

- Ids: `submit-skips-the-review-on-a-fast-clock`
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`AuditTest.thisMachinesClockDoesNotWaiveTheChecks`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** With its clock 10 s ahead, the command refused a payment to a flawed pool for 40 s, and then sent it.

**Cause.** A file whose window has closed is only being asked after, and is not reviewed. [The libraries](retry-pays-a-flawed-contract.md) had learned to ask the network for the time, but the command had a copy of that test which went by its own clock.

**Fix.** The copy is gone. The command and the Java library both ask `Client.hasClosed`.
