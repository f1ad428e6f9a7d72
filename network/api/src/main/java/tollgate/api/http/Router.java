package tollgate.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import tollgate.codec.MalformedException;
import tollgate.schema.ErrorCode;
import tollgate.schema.MediaType;

/** Finds the handler for a request, from paths in OpenAPI's notation. */
public final class Router {
  public static final String HEIGHT = "height";

  private static final Map<String, String> PREFLIGHT_HEADERS =
      Map.of(
          "access-control-allow-headers", "authorization, content-type, last-event-id",
          "access-control-max-age", "86400");

  private static final class Route {
    final HttpMethod method;
    final String path;
    final String[] segments;
    final int labelIndex;
    final BiConsumer<Request, Exchange> handler;
    boolean takesHeight;
    long requests;

    Route(HttpMethod method, String path, BiConsumer<Request, Exchange> handler) {
      this.method = method;
      this.path = path;
      this.segments = split(path);
      this.labelIndex = List.of(segments).indexOf("{label}");
      this.handler = handler;
    }
  }

  private final List<Route> routes = new ArrayList<>();

  public Router get(String path, BiConsumer<Request, Exchange> handler) {
    routes.add(new Route(HttpMethod.GET, path, handler));
    return this;
  }

  public Router post(String path, BiConsumer<Request, Exchange> handler) {
    routes.add(new Route(HttpMethod.POST, path, handler));
    return this;
  }

  /**
   * Says that the last route answers at the {@code height} that a request names. All others refuse
   * one, since their answer would pass for that height's.
   */
  public Router takingHeight() {
    routes.getLast().takesHeight = true;
    return this;
  }

  /** How many requests each route has had, by names such as {@code GET /v1/status}. */
  public Map<String, Long> requestCounts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    routes.forEach(route -> counts.put(route.method + " " + route.path, route.requests));
    return counts;
  }

  void serve(Exchange exchange) {
    exchange.run(() -> dispatch(exchange.head(), exchange));
  }

  private void dispatch(HttpRequest head, Exchange exchange) {
    QueryStringDecoder target = new QueryStringDecoder(head.uri());
    String[] segments = withWholeLabel(split(target.rawPath()));
    HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    List<String> allowed = new ArrayList<>(0);
    for (Route route : routes) {
      if (!matches(route.segments, segments)) {
        continue;
      }
      if (route.method.equals(method)) {
        route.requests++;
        Map<String, List<String>> parameters = parameters(route.segments, segments, target);
        if (!route.takesHeight && target.parameters().containsKey(HEIGHT)) {
          throw new MalformedException("this path cannot answer for a chosen height");
        }
        route.handler.accept(exchange.toRequest(parameters), exchange);
        return;
      }
      allowed.add(route.method.name());
    }
    if (allowed.isEmpty()) {
      exchange.fail(ErrorCode.NO_SUCH_PATH, "no such path; /v1/openapi.json lists them all");
    } else if (head.method().equals(HttpMethod.OPTIONS)) {
      exchange.withHeaders(PREFLIGHT_HEADERS).replyOk(MediaType.JSON, new byte[0]);
    } else {
      String methods = String.join(", ", allowed);
      exchange
          .withHeaders(Map.of("allow", methods))
          .fail(ErrorCode.WRONG_METHOD, "this path takes " + methods);
    }
  }

  /** A proxy may have decoded a label's slashes. The route that says most of the path is meant. */
  private String[] withWholeLabel(String[] segments) {
    String[] best = null;
    for (Route route : routes) {
      int at = route.labelIndex;
      int length = route.segments.length;
      if (at >= 0 && length <= segments.length && (best == null || length > best.length)) {
        List<String> joined = new ArrayList<>(List.of(segments));
        List<String> parts = joined.subList(at, at + 1 + segments.length - length);
        String label = String.join("%2F", parts);
        parts.clear();
        joined.add(at, label);
        String[] fitted = joined.toArray(String[]::new);
        best = matches(route.segments, fitted) ? fitted : best;
      }
    }
    return best == null ? segments : best;
  }

  private static boolean matches(String[] pattern, String[] segments) {
    if (pattern.length != segments.length) {
      return false;
    }
    for (int i = 0; i < pattern.length; i++) {
      if (!isParameter(pattern[i]) && !pattern[i].equals(segments[i])) {
        return false;
      }
    }
    return true;
  }

  private static Map<String, List<String>> parameters(
      String[] pattern, String[] segments, QueryStringDecoder target) {
    try {
      Map<String, List<String>> parameters = new HashMap<>(target.parameters());
      for (int i = 0; i < pattern.length; i++) {
        if (isParameter(pattern[i])) {
          String name = pattern[i].substring(1, pattern[i].length() - 1);
          parameters.put(name, List.of(new QueryStringDecoder(segments[i]).path()));
        }
      }
      return parameters;
    } catch (IllegalArgumentException e) {
      throw new MalformedException("the URL has a bad percent escape");
    }
  }

  private static boolean isParameter(String segment) {
    return segment.startsWith("{");
  }

  private static String[] split(String path) {
    return path.split("/", -1);
  }
}
