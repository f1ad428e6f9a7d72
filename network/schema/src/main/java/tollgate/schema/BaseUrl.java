package tollgate.schema;

import java.net.URI;

/** An API's URL may be written with a final slash, and a handover certifies it as written. */
public final class BaseUrl {
  private BaseUrl() {}

  /** The form to which a path, with its own first slash, is added. */
  public static URI of(URI api) {
    return URI.create(api.toString().replaceFirst("/$", ""));
  }
}
