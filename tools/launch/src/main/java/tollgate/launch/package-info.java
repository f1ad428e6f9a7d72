/**
 * Starts, watches and stops validators as processes on this machine: a whole development network,
 * or one host's share of a larger one.
 *
 * <p>Validators outlive the command that starts them, so all that is known of one is in its files.
 * Starting never formats a disk: only making a new network does.
 */
package tollgate.launch;
