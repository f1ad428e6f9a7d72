/**
 * Certified checkpoints and receipts, kept on disk for clients and for peers.
 *
 * <ul>
 *   <li>Only certified heights are written, so nothing here is ever taken back.
 *   <li>The ledger never reads history, so pruning it cannot change a result.
 *   <li>History may have gaps, after a long outage or a lost or damaged disk. What lies under a gap
 *       is still served. Peers fill it from the top down, and each record is checked against the
 *       parent hash of the one above, or against its own certificate.
 *   <li>That a deployment never ran follows only from a span with no gap over its whole window.
 *   <li>Indexes are on disk too, so memory hardly depends on how much is kept, and they are merged
 *       into catalogs, so that a look-up hardly does.
 * </ul>
 */
package tollgate.validator.history;
