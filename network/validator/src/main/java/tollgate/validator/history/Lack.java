package tollgate.validator.history;

import java.util.Arrays;
import tollgate.codec.Bytes;

/** Why a peer does not serve a height. Releases before 0.5.0 say only the first, for any reason. */
public enum Lack {
  /** It has pruned the height, or has given it up. */
  SETTLED(Bytes.EMPTY),
  /** It is filling its own history, and may yet get the height from another. */
  SEEKING(Bytes.wrap(new byte[] {1})),
  /** It has yet to reach the present, and may get the height from its own cuts. */
  BEHIND(Bytes.wrap(new byte[] {2}));

  @SuppressWarnings("ImmutableEnumChecker")
  private final Bytes code;

  Lack(Bytes code) {
    this.code = code;
  }

  /** From the bytes of a slice that has no length. A reason that we do not know denies nothing. */
  static Lack of(Bytes code) {
    return Arrays.stream(values()).filter(it -> it.code.equals(code)).findAny().orElse(BEHIND);
  }

  Bytes code() {
    return code;
  }
}
