/**
 * One whole validator: it joins consensus, which orders opaque payloads, to the ledger.
 *
 * <p>A deployment passes the {@code door} into our lane. Blocks of all lanes are checked as they
 * arrive, final cuts are run, and the result is signed ({@code execution}). When a quorum has
 * signed the same result, receipts go to those who wait, and then to {@code history}. A {@code
 * snapshot} now and then bounds what a restart replays and what peers must keep.
 *
 * <p>It has no socket, thread or clock of its own. Every public method is called on the host's
 * loop, never blocks, and calls back on the loop, perhaps before it returns. All chance comes from
 * the host, so a simulator that drives it gets the same run from the same seed.
 *
 * <ul>
 *   <li>Clients are shown only what a quorum has certified.
 *   <li>Old state is never passed off as current: see {@link tollgate.validator.Phase}.
 *   <li>A failing disk or a broken invariant is an exception that escapes, and the host halts.
 * </ul>
 */
package tollgate.validator;
