package tollgate.protocol;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.PublicKey;

/**
 * Who may propose new owners for an account whose keys are lost: any {@code threshold} of the keys.
 *
 * @param serial the version of the account that named them
 * @param delayMs for so long after a proposal, only the present owners can act, and so cancel it
 */
public record Guardians(long serial, int threshold, long delayMs, List<PublicKey> keys) {
  /** The time that owners have to cancel a recovery: at least an hour. */
  public static final long DELAY_MS_MIN = 3_600_000;

  /** The room for the most guardians and their largest proposal, so that a recovery needs none. */
  static final long UNITS = 4;

  private static final long DELAY_MS_MAX = 1L << 40;

  public Guardians {
    keys = List.copyOf(keys);
    Require.count(keys, 1, Owners.KEYS_MAX, "guardians");
    Require.that(keys.stream().distinct().count() == keys.size(), "a guardian is listed twice");
    Require.that(
        threshold >= 1 && threshold <= keys.size(),
        "a recovery needs at least one guardian, and at most all");
    Require.that(
        delayMs >= DELAY_MS_MIN && delayMs <= DELAY_MS_MAX,
        "a recovery waits from an hour to 34 years");
  }

  static Guardians decode(Decoder in) {
    return new Guardians(
        in.nat(),
        in.natUpTo(Owners.KEYS_MAX),
        in.nat(),
        in.list(Owners.KEYS_MAX, PublicKey::decode));
  }

  void encode(Encoder out) {
    out.nat(serial).nat(threshold).nat(delayMs).list(keys, PublicKey::encode);
  }
}
