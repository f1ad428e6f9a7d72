package tollgate.load.plan;

/**
 * One deployment of a plan.
 *
 * @param sequence its place in the plan, from 0
 * @param atMs when it is to be sent, from the start of the run
 * @param user who sends it and pays for its fuel
 * @param region where it is sent from
 */
public record Planned(long sequence, long atMs, int user, int region, Action action) {}
