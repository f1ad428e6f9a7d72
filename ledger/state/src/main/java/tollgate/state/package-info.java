/**
 * The ledger: a pure function from a genesis and a sequence of final cuts to receipts and
 * checkpoints. It has no clock, thread, socket or file.
 *
 * <p>A cut is taken in, merged, run, written down and checked, in that order. All that can change a
 * later result is under the state root: balances, the machine's records, judged ids, the delayed
 * queue, runs that are carried over, and the program table. So a ledger restored from a snapshot
 * goes on exactly as the original does. Whatever is forgotten is forgotten by cut time, at the same
 * height everywhere.
 *
 * <p>A broken invariant throws, and the ledger must not be used again.
 */
package tollgate.state;
