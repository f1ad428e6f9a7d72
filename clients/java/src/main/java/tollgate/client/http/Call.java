package tollgate.client.http;

import tollgate.codec.Bytes;
import tollgate.schema.MediaType;

/**
 * A request. It is a POST if it has a body, which is binary.
 *
 * @param target a path and query, below the endpoint's base
 * @param accepts the media type wanted in return
 */
public record Call(String target, Bytes body, String accepts) {
  public static Call get(String target) {
    return new Call(target, Bytes.EMPTY, MediaType.BINARY);
  }

  public static Call post(String target, byte[] body) {
    return new Call(target, Bytes.wrap(body), MediaType.BINARY);
  }

  public Call forJson() {
    return new Call(target, body, MediaType.JSON);
  }
}
