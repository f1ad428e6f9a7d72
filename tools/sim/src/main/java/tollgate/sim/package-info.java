/**
 * Runs the real validators in a simulated world, under faults drawn from a seed.
 *
 * <p>A run has three acts. Clients send the freight workload while a {@link
 * tollgate.sim.faults.Nemesis} does harm. Then the harm stops, though liars go on lying, and every
 * honest validator must serve again. Last, the audit that judges real networks judges this one.
 *
 * <p>One thread runs a seed, and all chance comes from it, so a seed replays exactly. Validators'
 * signatures are fakes that add up as real ones do; users' are real. Computing takes no time beyond
 * a random delay for each job, so a run says nothing about speed.
 */
package tollgate.sim;
