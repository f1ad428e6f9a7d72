package tollgate.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Router;
import tollgate.codec.Bytes;
import tollgate.schema.ErrorCode;
import tollgate.schema.MediaType;

/** Serves this package's resources: the API's description, and the explorer's files. */
final class FileRoutes {
  private static final Pattern NAME = Pattern.compile("[a-z0-9-]{1,64}\\.([a-z]+)");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "json", MediaType.JSON);

  /** The explorer shows what strangers wrote, so only its own scripts run, and parse no markup. */
  private static final Map<String, String> HEADERS =
      Map.of(
          "content-security-policy",
              "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; form-action 'none';"
                  + " require-trusted-types-for 'script'; trusted-types 'none'",
          "x-content-type-options", "nosniff",
          "cache-control", "no-cache");

  private final Map<String, Bytes> loaded = new HashMap<>();

  void addTo(Router router) {
    router.get("/v1/openapi.json", (_, exchange) -> serve("", "openapi.json", exchange));
    router.get("/", (_, exchange) -> serve("explorer/", "index.html", exchange));
    router.get(
        "/explorer/{file}",
        (in, exchange) -> serve("explorer/", in.get("file", Function.identity()), exchange));
  }

  private void serve(String folder, String name, Exchange exchange) {
    Matcher matcher = NAME.matcher(name);
    String mediaType = matcher.matches() ? MEDIA_TYPES.get(matcher.group(1)) : null;
    Bytes file = mediaType == null ? null : loaded.computeIfAbsent(folder + name, FileRoutes::load);
    if (mediaType == null || file == null) {
      exchange.fail(ErrorCode.NO_SUCH_PATH, "no such file; /v1/openapi.json describes the API");
    } else {
      exchange.withHeaders(HEADERS).replyOk(mediaType, file.array());
    }
  }

  private static @Nullable Bytes load(String path) {
    try (InputStream in = FileRoutes.class.getResourceAsStream(path)) {
      return in == null ? null : Bytes.wrap(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
