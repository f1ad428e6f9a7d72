/**
 * Seeded faults on a development network's real processes.
 *
 * <p>Faults come in rounds. A round harms at most as many validators as may fail, and the next one
 * waits until all are ready again, because a validator that is recovering still counts as failed. A
 * seed fixes the rounds, but not how the processes interleave: for exact replay, use the simulator.
 */
package tollgate.launch.chaos;
