# The receipt of a service's message passed for the tail of a longer run

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`MixedTrafficTest`](../../ledger/state/src/test/java/tollgate/state/MixedTrafficTest.java)

**Seen.** `tollgate receipt` called it "only the last cut of its run", and the TypeScript client's `run` threw `pruned`. The API and the Java client use the same rule. The audit skipped its steps, as if it had begun before the heights under audit.

**Cause.** Rules 3 made no notes, so a receipt with no debits was taken for a later one of its run. A message has no debits, since its call paid.

**Fix.** That rule now holds only for a receipt that is not `typed`, as none of rules 3 is, and a message's receipt is always `typed`. So no encoding changes. Clients of 0.5.0 keep the old rule, and cannot gather such a run.
