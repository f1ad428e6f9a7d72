package tollgate.protocol;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Which of the refusals that share the tag {@code no-room} one is. Older clients reject a tag that
 * they do not know, so the opening words of the text tell. The rules fix those, as they do all else
 * in a receipt.
 */
public enum NoRoomReason {
  /** It asks more of its payer than was signed for. */
  OVER_CEILING("the \\d+ tokens that this asks of its payer"),

  /** Its limited key has too little left for now. */
  OVER_ALLOWANCE("\\d+ (tokens|of asset \\w+) under its limited key's allowance"),

  /** Its keys may not sign it, or were revoked while it was queued. */
  NOT_AUTHORIZED("a deployment that is not authorized by"),

  /** It could work for too long before it reaches a contract that has a deadline. */
  TOO_SLOW("so much work ahead of the deadlines"),

  /** Too much waits on its open names. */
  CROWDED_NAMES("reading all that waits on the open names"),

  /** The same deployment, signed by other keys, has run. Do not send it again. */
  TWIN("a second run of this deployment"),

  /** The same deployment, signed by first keys, has a receipt that may be a refusal. Read that. */
  SEE_TWIN("another try at this deployment"),

  /** What it could keep does not fit. */
  FULL_LEDGER("");

  private final Pattern opening;

  NoRoomReason(String opening) {
    this.opening = Pattern.compile(opening);
  }

  static NoRoomReason of(String what) {
    return Arrays.stream(values())
        .filter(it -> it.opening.matcher(what).lookingAt())
        .findFirst()
        .orElseThrow();
  }

  /** A name that stays the same across releases. */
  public String code() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
