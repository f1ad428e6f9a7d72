package tollgate.consensus;

import java.util.List;

/**
 * What an operator should mend, though the validator runs on.
 *
 * @param twins the validators whose keys have lately run in two places, perhaps this one
 * @param differingClocks the peers whose clocks are seconds from this validator's
 * @param clockLeadMs how far its clock is ahead of the time of new cuts, or 0 if it is near
 * @param awaited the silent or lost peers for which it waits in a stall, and will until its
 *     operator vouches for its disk. If there are none, the members whose disks are copies
 * @param out the peers that do not vote, as far as it knows. A leader asks each every 3 s, and the
 *     others ask one a second
 */
public record Warnings(
    List<Integer> twins,
    List<Integer> differingClocks,
    long clockLeadMs,
    List<Integer> awaited,
    List<Integer> out) {
  public static final Warnings NONE = new Warnings(List.of(), List.of(), 0, List.of(), List.of());

  public static final String AWAITED_ADVICE =
      "the network is stalled, and validators that are silent, have lost their disks or run on copies"
          + " may have seen votes that this one's disk lacks. Start any that are stopped. A lost disk"
          + " or a copy cannot end this wait. Only if no waiting validator's disk was restored from a"
          + " backup or an image, go on without them by: tollgate resume";

  /** In the log, from when a disk is known to be lost until {@link #READY_NOTICE}. */
  public static final String LOST_NOTICE = "this validator will catch up before it votes: ";

  public static final String READY_NOTICE = "ready in view ";
}
