/**
 * The loop and the disk of {@link tollgate.host}, made of real threads and files.
 *
 * <p>Nothing here recovers from a failure. A validator that cannot trust its memory or its disk
 * halts, and its next start takes the same path as after a power cut.
 */
package tollgate.node.host;
