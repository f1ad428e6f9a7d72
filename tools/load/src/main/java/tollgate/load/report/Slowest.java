package tollgate.load.report;

import java.util.List;

/**
 * The slowest 2% of a run's answers, and what they have in common. Each list has the groups that
 * hold the most of them.
 *
 * @param overMs the wait that they exceed
 * @param usual the mean stages of all answers
 * @param all the slowest as one group
 */
public record Slowest(
    double overMs,
    Stages usual,
    Group all,
    List<Group> byRegion,
    List<Group> byDoor,
    List<Group> byLeader,
    List<Group> bySecond) {

  /**
   * The parts of a wait, in ms.
   *
   * @param generator until it was handed to the client
   * @param door until a validator had admitted it
   * @param toCut until its cut was proposed
   * @param certifying until the first receipt of that cut reached the region: the quorum's time
   * @param answering until its own receipt came: the time of its own validators and the client
   */
  public record Stages(long generator, long door, long toCut, long certifying, long answering) {}

  /**
   * Some of the slowest.
   *
   * @param among how many answers the group has in all
   * @param fromHeight the lowest height of the slow ones
   * @param excess how much longer their stages took than is usual in their regions, on average
   */
  public record Group(String name, long slow, long among, long fromHeight, Stages excess) {}
}
