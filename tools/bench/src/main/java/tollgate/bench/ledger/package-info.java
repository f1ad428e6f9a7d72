/**
 * Times the ledger on the freight workload: intake, merge, run, receipts and the state root.
 * Signing and signature checks are done beforehand and not timed, as a validator does them when a
 * block arrives.
 */
package tollgate.bench.ledger;
