/**
 * Finds out which values can reach which variables, and from that which sends and receives must
 * agree on a shape, and the sorts of its fields.
 *
 * <p>The analysis has one set of values for each variable, whatever the call, and ignores the order
 * of events. Nothing trusts it: if it missed a flow, the machine's test of a name's shape would
 * fault, and no token would be lost.
 */
package tollgate.prover.flow;
