# After a change of committee, `status` counts the one that left as a ready validator

- Ids: `operator/status-counts-a-leaver`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`RunbooksTest.aFileFromBeforeAChangeStillShowsWhoIsMissing`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Steps.** Of four validators, replace one. Keep the leaver running, as the manual says. Before the new one has started, an operator who stayed runs `tollgate status` with its own network file.

**Expected.** `3 of 4 ready`, or word that the committee has changed.

**Seen.** `4 of 4 ready`, exit 0, and no warning. The leaver, which does not vote, is listed as validator 3, `ready`. The member that is down is not listed. An operator who takes one validator down on that word stalls the network: a payment got no receipt.

**Cause** in 0.6.0 (read). tools/cli/src/main/java/tollgate/cli/user/StatusCommand.java:52 lists the file's committee, and asks for no handovers. Since 0.6.0 a leaver is a ready follower, whose status has `validator: -1`. Line 136 tests `own.indexOf(asked).orElse(-1) == said.validator()`, so "not a member" equals that -1, and it passes as the validator that was asked.

**Fix.** `status` follows the handovers, and lists the present committee. A follower at a member's address is `not-a-member`. A first try asked the same client again, whose numbers stay those of its file.

**Cost.** One more read.
