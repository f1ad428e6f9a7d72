package tollgate.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.schema.MediaType;

/**
 * What a client asked. It is empty once its exchange has ended, or has become a stream. A parameter
 * that does not parse throws {@link MalformedException}.
 *
 * @param parameters those in the path and those in the query
 * @param source the number of its connection
 */
public record Request(
    Supplier<Map<String, List<String>>> parameters, HttpHeaders headers, long source) {
  public <T> Optional<T> find(String name, Function<String, T> parse) {
    List<String> values = parameters.get().get(name);
    if (values == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(parse.apply(values.getLast()));
    } catch (MalformedException e) {
      throw new MalformedException(name + " is not valid: " + e.getMessage());
    }
  }

  public <T> T get(String name, Function<String, T> parse) {
    return find(name, parse).orElseThrow(() -> new MalformedException(name + " is missing"));
  }

  public Hash hash(String name) {
    return get(name, Hash::fromHex);
  }

  public Hash address(String name) {
    return get(name, TextForm.ADDRESS::parseOrHex);
  }

  /** A number from 0 to {@code max}, both included. */
  public long number(String name, long ifAbsent, long max) {
    return find(name, text -> parseNumber(text, max)).orElse(ifAbsent);
  }

  public Optional<String> header(String name) {
    return Optional.ofNullable(headers.get(name));
  }

  public boolean sendsBinary() {
    return headers.get(HttpHeaderNames.CONTENT_TYPE, "").startsWith(MediaType.BINARY);
  }

  public boolean wantsBinary() {
    return headers.get(HttpHeaderNames.ACCEPT, "").startsWith(MediaType.BINARY);
  }

  public static long parseNumber(String text, long max) {
    try {
      long number = Long.parseLong(text);
      if (number >= 0 && number <= max) {
        return number;
      }
    } catch (NumberFormatException e) {
      throw new MalformedException("expected a whole number");
    }
    throw new MalformedException("expected a number from 0 to " + max);
  }
}
