/**
 * Snapshots of the ledger: writing, keeping, serving and fetching them.
 *
 * <ul>
 *   <li>Every validator takes one at the same heights, so a peer can fetch from many at once.
 *   <li>On disk a snapshot names a version in the state's log, so it costs only the last changes.
 *   <li>A snapshot's head carries a certificate, and each chunk from a peer is checked against its
 *       state root. What is read from our own disk is checked against its checksum, when it is
 *       used.
 *   <li>A snapshot is offered only once it is synced, with all the history up to it.
 *   <li>No snapshot is fetched over receipts that are {@linkplain
 *       tollgate.validator.history.OwedReceipts owed}.
 *   <li>In a stall the newest saved state is offered too, whatever its height.
 *   <li>Cuts are pruned only below a snapshot that a quorum offers.
 * </ul>
 */
package tollgate.validator.snapshot;
