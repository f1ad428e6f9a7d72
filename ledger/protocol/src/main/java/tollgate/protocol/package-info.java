/**
 * What clients and validators exchange: deployments one way, and certified receipts and balances
 * the other.
 *
 * <p>A type records how far a deployment has been checked. An {@link tollgate.protocol.Intent} is
 * what users agree to, and its hash is the id. A {@link tollgate.protocol.Deployment} adds
 * signatures and perhaps the program's bytes, and has only been decoded. {@link
 * tollgate.protocol.Authorized} has its signatures and policies checked, and {@link
 * tollgate.protocol.Admitted} its program and arguments too. No check reads the ledger, so every
 * validator reaches the same verdict on the same bytes.
 *
 * <p>Each format starts with a version, has exactly one encoding, and is pinned by {@code
 * vectors/ledger.json}. {@code ledger/README.md} gives the layouts.
 */
package tollgate.protocol;
