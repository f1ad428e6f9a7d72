/**
 * Certified checkpoints and receipts, kept on disk for clients and for peers.
 *
 * <ul>
 *   <li>Only certified heights are written, so nothing here is ever taken back.
 *   <li>The ledger never reads history, so pruning it cannot change a result.
 *   <li>History may have gaps, after a lost or damaged disk. Peers fill them from the top down, and
 *       each record is checked against the parent hash of the one above.
 *   <li>That a deployment never ran follows only from a span with no gap over its whole window.
 *   <li>Indexes are on disk too, so memory does not depend on how much is kept.
 * </ul>
 */
package tollgate.validator.history;
