package tollgate.load.plan;

/**
 * One deployment of a plan.
 *
 * @param sequence its place in the plan, from 0. Extra shapes come after all of the workload
 * @param atMs when it is to be sent, from the start of the run
 * @param user who sends it, and as a rule pays for its fuel
 * @param region where it is sent from
 */
public record Planned(long sequence, long atMs, int user, int region, Action action) {}
