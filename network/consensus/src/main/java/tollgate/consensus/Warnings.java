package tollgate.consensus;

import java.util.List;

/**
 * What an operator should mend, though the validator runs on.
 *
 * @param twins the validators whose keys have lately run in two places, perhaps this one
 * @param differingClocks the peers whose clocks are seconds from this validator's
 * @param clockLeadMs how far its clock is ahead of the time of new cuts, or 0 if it is near
 */
public record Warnings(List<Integer> twins, List<Integer> differingClocks, long clockLeadMs) {
  public static final Warnings NONE = new Warnings(List.of(), List.of(), 0);
}
