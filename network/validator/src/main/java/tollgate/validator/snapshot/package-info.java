/**
 * Snapshots of the ledger: writing, keeping, serving and fetching them.
 *
 * <ul>
 *   <li>Every validator takes one at the same heights, so a peer can fetch from many at once.
 *   <li>A snapshot's head carries a certificate, and each chunk is checked against its state root,
 *       whether it comes from a peer or from our own disk.
 *   <li>A snapshot is offered only once it is synced, with all the history up to it.
 *   <li>Cuts are pruned only below a snapshot that a quorum offers.
 * </ul>
 */
package tollgate.validator.snapshot;
