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
    throw new MalformedException(
        "expected host:port, but found \"" + text + '"' + BaseUrl.adviceOn(text));
  }

  /** Parses the base URL of an API that a validator gives to everyone. */
  public static URI parseUrl(String text) {
    URI url = BaseUrl.parse(text);
    if (url.getUserInfo() != null || url.getQuery() != null || url.getFragment() != null) {
      throw new MalformedException(
          "a validator's URL is public, and paths are added to it, so it can have no password, query or fragment. Give "
              + BaseUrl.of(url));
    }
    return BaseUrl.of(url);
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

  /** Returns a host that has no port, so that one can be added: an IPv6 address gets brackets. */
  public static String checkHost(String host) {
    boolean isBare = !host.startsWith("[") && host.indexOf(':') != host.lastIndexOf(':');
    String whole = isBare ? "[" + host + "]" : host;
    try {
      parse(whole + ":1");
    } catch (MalformedException _) {
      throw new MalformedException(
          "expected a host with no port, but found \"" + host + '"' + BaseUrl.adviceOn(host));
    }
    return whole;
  }
}
