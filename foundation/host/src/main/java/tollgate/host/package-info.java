/**
 * The ports through which a validator reaches time, threads, its disk and its peers.
 *
 * <p>A node makes them real. {@link tollgate.host.fake} makes them from a seed, so that tests and
 * the simulator drive the very same validator code.
 */
package tollgate.host;
