package tollgate.client.http;

import tollgate.codec.Bytes;

/** A status and a body. */
public record Response(int status, Bytes body) {
  public boolean isOk() {
    return status / 100 == 2;
  }
}
