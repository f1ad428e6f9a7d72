# Anyone can raise an open name's toll, and keep it

- Ids: K29
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`TollsTest.theLibrarySendsNothingThatCannotPayAToll`](../../tools/cli/src/test/java/tollgate/cli/user/TollsTest.java)
- Exposed: plain programs that use an open name
- Meanwhile: use imports in place of open names

**Seen.** Anyone can raise an open name's toll and keep it. The libraries lacked `deploy`'s dry run for tolls that no type shows.

**Cause.** Whoever listens first on an open name sets its toll, which is what makes it open. The prover refuses a large rise as `toll-raised`, and a built program is refused by the merge, so the loss is bounded, but the program cannot run.
The dry run for other tolls was in the command's `TollProbe`, and not in the libraries. See [calculus/syntax/README.md](../../calculus/syntax/README.md), [clients/README.md](../../clients/README.md).

**Fixed for the libraries.** Their `submit`, and the command's, now makes that dry run. We had feared a wrong answer for a deployment that has run already. So one that has a receipt is never held back. Java also compares the offers with the imports' code, which finds a send behind a timer. TypeScript cannot.
One that falls short is `unknown`, with the reason `toll-unknown`. The test first asked for `invalid`, which would be false: anyone with a copy can still have it accepted.

**Cost.** One dry run for each such program and its imports, in each client. Later calls with other arguments are not tried, since validators ration dry runs. If the dry run has no answer in 5 s, a library sends the deployment, which needs fewer validators.

**Why the rest has no fix.** A message must bring what its listener's run costs, or that run is unpaid. An open name has no owner, so the ledger cannot tell a squatter from the listener that the sender means. A cap on tolls would only let the squatter take the messages at the cap. A sender never pays more than it signed for.

**Kept open,** since a model reader found that a fix is not ruled out. The argument covers squatting, and not the gaps in the libraries' dry run.
