package tollgate.client.http;

import java.util.OptionalLong;
import tollgate.codec.Bytes;
import tollgate.schema.MediaType;

/**
 * A request. It is a POST if it has a body, which is binary.
 *
 * @param target a path and query, below the endpoint's base
 * @param accepts the media type wanted in return
 * @param answerBytesMax a longer answer fails the call
 * @param silenceMsMax and so does this long a wait for its next byte
 */
public record Call(
    String target, Bytes body, String accepts, int answerBytesMax, OptionalLong silenceMsMax) {
  public Call(String target, Bytes body, String accepts) {
    this(target, body, accepts, Link.RESPONSE_BYTES_MAX, OptionalLong.empty());
  }

  public static Call get(String target) {
    return new Call(target, Bytes.EMPTY, MediaType.BINARY);
  }

  public static Call post(String target, byte[] body) {
    return new Call(target, Bytes.wrap(body), MediaType.BINARY);
  }

  public Call forJson() {
    return new Call(target, body, MediaType.JSON, answerBytesMax, silenceMsMax);
  }

  public Call within(int answerBytes, long silenceMs) {
    return new Call(target, body, accepts, answerBytes, OptionalLong.of(silenceMs));
  }
}
