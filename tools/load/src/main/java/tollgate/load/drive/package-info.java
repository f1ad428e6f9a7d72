/**
 * Sends a workload to a network, in an open loop.
 *
 * <p>A pool signs ahead of time, one thread hands each deployment to the client at its scheduled
 * moment, and one writes the record. None of them waits for an answer, so a slow network cannot
 * slow the sending and hide its own delay.
 */
package tollgate.load.drive;
