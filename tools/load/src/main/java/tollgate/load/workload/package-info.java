/**
 * Turns a plan into signed deployments of the programs in {@code examples/}.
 *
 * <p>Nothing here reads a clock or a network. Ids follow from the plan, the network and the start
 * time, so a bid on one machine can pin an auction that another machine opens.
 */
package tollgate.load.workload;
