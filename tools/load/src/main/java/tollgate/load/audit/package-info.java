/**
 * Checks a run's record, and the validators, against each {@link tollgate.load.audit.Promise}.
 *
 * <p>The audit reads every receipt of the run's heights once, verified against the certified
 * receipts root. One checkpoint from each validator then shows that all hold those very receipts; a
 * sample of direct reads shows that they also serve them. Balances are replayed from the receipts,
 * starting from what the record saw before the run.
 *
 * <p>It runs no program and shares no code with the merge or the machine. It sees all traffic at
 * those heights, so other users, other runs and the other parts of this run do not disturb it.
 */
package tollgate.load.audit;
