package tollgate.schema;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import tollgate.codec.MalformedException;

/**
 * An API's URL. It may be written with a final slash, or with a user and password for a proxy, and
 * a handover certifies it as written.
 */
public final class BaseUrl {
  private BaseUrl() {}

  /** The URL as written. A complaint leaves its password out. */
  public static URI parse(String text) {
    try {
      return checked(new URI(text));
    } catch (URISyntaxException _) {
      throw complaint(text);
    }
  }

  static URI checked(URI api) {
    if (api.getHost() == null
        || !("http".equals(api.getScheme()) || "https".equals(api.getScheme()))) {
      throw complaint(api.toString());
    }
    return api;
  }

  /** The form that may be shown, and to which a path, with its own first slash, is added. */
  public static URI of(URI api) {
    return URI.create(withoutLogin(api).toString().replaceFirst("/*([?#].*)?$", ""));
  }

  static URI withoutLogin(URI api) {
    return URI.create(api.toString().replaceFirst("//[^/]*@", "//"));
  }

  /** The value of the {@code Authorization} header, if the URL names a user. */
  public static Optional<String> authorization(URI api) {
    return Optional.ofNullable(api.getUserInfo())
        .map(user -> authorization(user.contains(":") ? user : user + ":"));
  }

  /** The same for a {@code NAME:PASSWORD}. */
  public static String authorization(String login) {
    return "Basic " + Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8));
  }

  /** What to add to a complaint about an address. */
  public static String adviceOn(String address) {
    return address.contains("_")
        ? ". A host's name cannot have an underscore: give it an alias with hyphens, or use its IP address"
        : "";
  }

  private static MalformedException complaint(String text) {
    String shown = text.replaceFirst("(?s)^(\\w+://)?.*@", "$1…@");
    String advice =
        shown.equals(text) ? "" : ". In a password, write marks such as @ # / as %40 %23 %2F";
    return new MalformedException(
        '"' + shown + "\" is not an http or https URL" + adviceOn(shown) + advice);
  }
}
