# One stranger's message stopped a library's worker for good

- Ids: `one-dear-message-blocks-a-worker`
- Status: fixed
- Found by: a model tester
- Test: [`TollsTest.aStrangersDearJobDoesNotStopALibrarysWorker`](../../tools/cli/src/test/java/tollgate/cli/user/TollsTest.java)

**Seen.** A worker submits `for (ret: Name<20> <- @"jobs") { ret!(1) }` for each job. After a stranger left a job whose `ret` has a toll of 255, no call was sent. Each was `unknown`, so a retry loop spun until it expired. No release had this.

**Cause.** The libraries' dry run for tolls held back any shortfall, even of an offer that the source states as its limit. Only the call that was held back would have cleared the job.

**Fix.** That dry run is gone from both libraries. Its fault reads the same for a stated limit and for a mistake, so they could not hold back only mistakes.

**Cost.** As in 0.6.0, [a library sends a call that cannot pay a toll](open-names-toll-can-be-raised.md).
