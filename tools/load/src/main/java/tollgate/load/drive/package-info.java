/**
 * Sends a workload to a network, in an open loop.
 *
 * <p>One thread signs ahead of time, one hands each deployment to the client at its scheduled
 * moment, and one writes the record. None of them waits for an answer, so a slow network cannot
 * slow the sending and hide its own delay.
 */
package tollgate.load.drive;
