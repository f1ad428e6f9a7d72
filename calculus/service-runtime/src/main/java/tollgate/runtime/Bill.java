package tollgate.runtime;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.machine.Progress;

/** What a call took from each purse. Its charge follows once all of its credits are known. */
public record Bill(long steps, List<Part> parts) {
  static final Bill NONE = new Bill(0, List.of());

  /**
   * One debit.
   *
   * @param unburnt its tokens, less the steps that they paid for
   * @param stillOwn what was credited to the purse, and what more is held for it
   */
  public record Part(Hash purse, long unburnt, long stillOwn) {}

  /**
   * The fate of the debits, each purse's by its net change: what more is held for it, then what it
   * got back. The rest went to others.
   */
  public Progress.Charge charge(List<Progress.Credit> credits) {
    long held = 0;
    long returned = 0;
    long paid = 0;
    for (Part part : parts) {
      long credited = 0;
      for (Progress.Credit credit : credits) {
        credited += credit.purse().equals(part.purse) ? credit.amount() : 0;
      }
      long kept = Math.clamp(part.stillOwn - credited, 0, part.unburnt);
      credited = Math.min(credited, part.unburnt - kept);
      held += kept;
      returned += credited;
      paid += part.unburnt - kept - credited;
    }
    return new Progress.Charge(steps, held, returned, paid);
  }
}
