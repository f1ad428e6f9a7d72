# `receipt` exited 0 for a refused payment of which only a follow-up was kept

- Ids: `core/pruned-refusal-exits-0`
- Status: fixed
- Found by: a model tester
- Test: [`UserCommandsTest.aFollowUpIsNotTakenForTheOutcome`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java)

A week after a refusal, the deposit for its long window came back in a follow-up. With the refusal pruned, the command showed that certified credit and exited 0.

The libraries give a follow-up when no validator has the final receipt, and the command took every status but `refused` and `faulted` for success. It now fails as `pruned`, and only `executed` ends a wait with 0.
