# Anyone can raise an open name's toll, and keep it

- Ids: K29
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`TollsTest.theLibrarySendsNothingThatCannotPayAToll`](../../tools/cli/src/test/java/tollgate/cli/user/TollsTest.java)
- Exposed: plain programs that use an open name, and those that trade names or code and are sent by a library
- Meanwhile: use imports in place of open names, and call `dryRun` before `submit`

**Seen.** Anyone can raise an open name's toll and keep it. The libraries lack `deploy`'s dry run for tolls that no type shows.

**Cause.** Whoever listens first on an open name sets its toll, which is what makes it open. The prover refuses a large rise as `toll-raised`, and a built program is refused by the merge, so the loss is bounded, but the program cannot run.
The dry run for other tolls is in the command's `TollProbe`, and not in the libraries. See [calculus/syntax/README.md](../../calculus/syntax/README.md), [clients/README.md](../../clients/README.md).

**Weighed, and not tried.** `submit` could make the dry run, but it also resumes a deployment that may have run, for which a refusal would be a wrong answer. A draft is built offline, and refusing there every program that trades names would refuse each one with a return channel.
