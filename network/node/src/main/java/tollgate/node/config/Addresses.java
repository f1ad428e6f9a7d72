package tollgate.node.config;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import tollgate.codec.MalformedException;
import tollgate.schema.BaseUrl;

/** Addresses written as {@code host:port}. */
public final class Addresses {
  public static final int PORT_MAX = 65_535;

  private Addresses() {}

  /** Parses an address, and does not look the host up. */
  public static InetSocketAddress parse(String text) {
    try {
      URI uri = new URI("tcp://" + text);
      if (uri.getHost() != null
          && uri.getPort() > 0
          && uri.getPort() <= PORT_MAX
          && text.equals(uri.getHost() + ":" + uri.getPort())) {
        return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
      }
    } catch (URISyntaxException _) {
      // The complaint below says it better.
    }
    throw new MalformedException("expected host:port, but found \"" + text + "\"");
  }

  /** Parses the base URL of an API. */
  public static URI parseUrl(String text) {
    try {
      URI url = BaseUrl.of(new URI(text));
      if (url.getHost() != null && text.matches("https?://.*")) {
        return url;
      }
    } catch (URISyntaxException _) {
      // The complaint below says it better.
    }
    throw new MalformedException("expected an http or https URL, but found \"" + text + "\"");
  }

  /** The host and port of an http or https URL. */
  public static InetSocketAddress of(URI url) {
    int usual = url.getScheme().equals("https") ? 443 : 80;
    return InetSocketAddress.createUnresolved(
        url.getHost(), url.getPort() < 0 ? usual : url.getPort());
  }

  public static InetSocketAddress resolve(InetSocketAddress named) {
    return new InetSocketAddress(named.getHostString(), named.getPort());
  }

  public static String toText(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  /** Returns a host that has no port, and that one can be added to. */
  public static String checkHost(String host) {
    parse(host + ":1");
    return host;
  }
}
