package tollgate.schema;

import java.util.Arrays;
import java.util.Map;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.protocol.Invalid;

/**
 * An error of the API. It is one validator's word, and never final.
 *
 * @param reason a finer stable name, such as {@code bad-signature}; the code's own if there is none
 */
public record Problem(ErrorCode code, String reason, String message) {
  public static final Problem PENDING =
      new Problem(ErrorCode.UNKNOWN, "pending", "it was admitted, but has no receipt yet");

  /** The reason for {@code unknown} from a validator that lacks some history. Another may know. */
  public static final String MAYBE_PRUNED = "maybe-pruned";

  /** The reason for {@code pruned} from a validator that has older heights than those it lacks. */
  public static final String GAP = "gap";

  /** The reason for {@code bad-request} if a service is asked for a plain contract's state. */
  public static final String IS_SERVICE = "is-service";

  /** The reason for {@code expired} if a read names a height that is not held. */
  public static final String HEIGHT_GONE = "height-gone";

  private static final int TEXT_BYTES_MAX = 1 << 16;

  public Problem(ErrorCode code, String message) {
    this(code, Json.word(code), message);
  }

  public static Problem of(Invalid invalid) {
    return new Problem(ErrorCode.INVALID, invalid.code(), invalid.message());
  }

  public static Problem fromJson(JsonValue json) {
    JsonValue error = json.get("error");
    String word = error.get("code").text();
    ErrorCode code =
        Arrays.stream(ErrorCode.values())
            .filter(each -> Json.word(each).equals(word))
            .findAny()
            .orElseThrow(() -> error.complaint("has an unknown code"));
    return new Problem(code, error.get("reason").text(), error.get("message").text());
  }

  /** Whether a validator that keeps more history could answer. */
  public boolean needsArchive() {
    return code == ErrorCode.PRUNED || (code == ErrorCode.UNKNOWN && reason.equals(MAYBE_PRUNED));
  }

  public Object toJson() {
    return Map.of("error", this);
  }

  static Problem decode(Decoder in) {
    return new Problem(
        in.tag(ErrorCode.values()), in.text(TEXT_BYTES_MAX), in.text(TEXT_BYTES_MAX));
  }

  void encode(Encoder out) {
    out.tag(code).text(reason).text(message);
  }
}
