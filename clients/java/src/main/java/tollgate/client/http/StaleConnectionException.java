package tollgate.client.http;

import java.io.IOException;

/** A kept connection ended before any answer came, which says nothing of the server. */
public final class StaleConnectionException extends IOException {
  private static final long serialVersionUID = 1;

  StaleConnectionException(Throwable cause) {
    super(cause.getMessage(), cause);
  }
}
