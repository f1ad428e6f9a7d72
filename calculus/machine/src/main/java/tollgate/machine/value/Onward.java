package tollgate.machine.value;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * Where a contract's imports can take a call, through any number of other contracts.
 *
 * @param meetsDeadlines whether one of those has deadlines, or is upgradable
 * @param isTimed whether one of them is known to have deadlines now
 * @param checkTicks the signatures that are checked on the way there, each place counted once
 */
public record Onward(boolean meetsDeadlines, boolean isTimed, long checkTicks) {
  public static Onward read(Decoder in) {
    return new Onward(in.bool(), in.bool(), in.nat());
  }

  public Encoder write(Encoder out) {
    return out.bool(meetsDeadlines).bool(isTimed).nat(checkTicks);
  }
}
