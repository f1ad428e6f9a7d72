/**
 * Finds out which values can reach which variables, and from that which sends and receives must
 * agree on a shape, and the sorts of its fields. It also writes out callers, balances and boxes for
 * the machine, and lists what a deployment can hold.
 *
 * <p>The analysis has one set of values for each variable, whatever the call, and ignores the order
 * of events. A proof does not trust it: if it missed a flow, the machine's test of a name's shape
 * would fault. The refusals in {@code check} and the lock-ups that a signer is shown do trust it.
 */
package tollgate.prover.flow;
