package tollgate.codec;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * How people write an address or a public key: Bech32m, under a prefix that says which it is.
 * Between programs both are 64 hexadecimal digits, where neither a slip nor a mix-up shows.
 */
public enum TextForm {
  ADDRESS("tg", "an address"),
  PUBLIC_KEY("tgpub", "a public key");

  private static final Pattern HEX = Pattern.compile("\\p{XDigit}{64}");
  private static final Pattern ATTEMPT =
      Pattern.compile("(?i)tg(pub)?1\\w{20,}|t\\w{1,5}[02-9ac-hj-np-z]{58}");

  private final String prefix;
  private final String noun;

  TextForm(String prefix, String noun) {
    this.prefix = prefix;
    this.noun = noun;
  }

  public static boolean isHex(String text) {
    return HEX.matcher(text).matches();
  }

  /** Whether a text looks meant as one of these forms, rightly typed or not. */
  public static boolean resembles(String text) {
    return ATTEMPT.matcher(text).matches();
  }

  public String format(Hash value) {
    return Bech32m.of(prefix, value.toBytes()).toString();
  }

  /** The value, if the text is exactly of this form. */
  public Optional<Hash> find(String text) {
    return Bech32m.parse(text)
        .filter(parsed -> parsed.prefix().equals(prefix))
        .flatMap(Bech32m::bytes)
        .filter(bytes -> bytes.length == Hash.BYTES)
        .map(bytes -> Hash.read(bytes, 0));
  }

  /** Reads what a person typed. Anything else throws a {@link MalformedException} with advice. */
  public Hash parse(String text) {
    return find(text).orElseThrow(() -> new MalformedException(complaint(text)));
  }

  /** Also reads hexadecimal, for files and requests that programs write. */
  public Hash parseOrHex(String text) {
    return isHex(text) ? Hash.fromHex(text) : parse(text);
  }

  private String complaint(String text) {
    String ask = "Ask its owner for the %s1… that `tollgate key show` prints".formatted(prefix);
    for (TextForm other : values()) {
      if (other.find(text).isPresent()) {
        return "%s is %s, not %s. %s".formatted(text, other.noun, noun, ask);
      }
    }
    if (isHex(text)) {
      return "%s is hexadecimal, which has no checksum and may not be %s. %s"
          .formatted(text, noun, ask);
    }
    return resembles(text) || text.startsWith(prefix + "1")
        ? "%s is mistyped: its checksum does not hold. Copy it again, whole".formatted(text)
        : "\"%s\" is not %s, which starts with %s1".formatted(text, noun, prefix);
  }
}
