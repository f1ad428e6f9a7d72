package tollgate.schema;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;

/**
 * A piece of parsed JSON that knows its place, so that each {@link MalformedException} names the
 * field at fault.
 */
public final class JsonValue {
  private static final JsonFactory ANSWERS =
      Json.FACTORY
          .rebuild()
          .streamReadConstraints(
              Json.FACTORY.streamReadConstraints().rebuild().maxTokenCount(2 << 20).build())
          .build();

  private final @Nullable Object plain;
  private final String place;

  private JsonValue(@Nullable Object plain, String place) {
    this.plain = plain;
    this.place = place;
  }

  /** For a validator's, whose padding could otherwise fill the heap. */
  public static JsonValue parseAnswer(byte[] utf8) {
    return parse(new String(utf8, StandardCharsets.UTF_8), ANSWERS);
  }

  public static JsonValue parse(byte[] utf8) {
    try {
      return parse(StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(utf8)).toString());
    } catch (CharacterCodingException e) {
      throw new MalformedException("the JSON is not UTF-8");
    }
  }

  public static JsonValue parse(String text) {
    return parse(text, Json.FACTORY);
  }

  private static JsonValue parse(String text, JsonFactory factory) {
    try (JsonParser in = factory.createParser(text)) {
      if (in.nextToken() == null) {
        throw new MalformedException("expected JSON, but found nothing");
      }
      Object plain = readValue(in);
      if (in.nextToken() != null) {
        throw new MalformedException("more follows the end of the JSON");
      }
      return new JsonValue(plain, "");
    } catch (JsonProcessingException e) {
      JsonLocation at = e.getLocation();
      String where =
          at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
      throw new MalformedException("bad JSON" + where + ": " + withoutParserAdvice(e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Jackson goes on to name its own settings, which no reader of ours can change. It also quotes
   * the text, which in a key's file is the secret.
   */
  private static String withoutParserAdvice(JsonProcessingException e) {
    return e.getOriginalMessage()
        .replaceAll("\\p{XDigit}{6,}", "...")
        .replaceFirst(
            "(?s)( \\(start marker at| \\(for \\w+ starting at|: enable `|: maybe a).*", "")
        .replaceFirst(", from `[^`]*`", "");
  }

  /** Reads a JSON file into a value, and names the file in any complaint. */
  public static <T> T read(Path file, Function<JsonValue, T> convert) throws IOException {
    return read(file, TextFile.BYTES_MAX, convert);
  }

  public static <T> T read(Path file, int bytesMax, Function<JsonValue, T> convert)
      throws IOException {
    String text = TextFile.read(file, bytesMax);
    try {
      return convert.apply(parse(text));
    } catch (MalformedException e) {
      throw new MalformedException(file + ": " + e.getMessage());
    }
  }

  /** The value as maps, lists, strings, longs, other numbers, booleans and null. */
  public @Nullable Object plain() {
    return plain;
  }

  public JsonValue get(String name) {
    return find(name).orElseThrow(() -> new MalformedException(placeOf(name) + " is missing"));
  }

  public Optional<JsonValue> find(String name) {
    return Optional.ofNullable(as(Map.class, "an object").get(name))
        .map(field -> new JsonValue(field, placeOf(name)));
  }

  public Map<String, JsonValue> fields() {
    Map<String, JsonValue> fields = new LinkedHashMap<>();
    Map<?, ?> map = as(Map.class, "an object");
    map.forEach((k, v) -> fields.put((String) k, new JsonValue(v, placeOf((String) k))));
    return fields;
  }

  public <T> List<T> list(Function<JsonValue, T> convert) {
    List<?> items = as(List.class, "a list");
    List<T> converted = new ArrayList<>(items.size());
    for (Object item : items) {
      converted.add(convert.apply(new JsonValue(item, place + "[" + converted.size() + "]")));
    }
    return List.copyOf(converted);
  }

  public String text() {
    return WholeText.checked(as(String.class, "a string"));
  }

  public long integer() {
    return as(Long.class, "a whole number");
  }

  public long nat() {
    if (integer() < 0) {
      throw complaint("must not be negative");
    }
    return integer();
  }

  public boolean bool() {
    return as(Boolean.class, "true or false");
  }

  public Hash hash() {
    return textAs(Hash::fromHex);
  }

  public Hash address() {
    return textAs(TextForm.ADDRESS::parseOrHex);
  }

  public PublicKey publicKey() {
    return PublicKey.of(textAs(TextForm.PUBLIC_KEY::parseOrHex));
  }

  public Bytes hex() {
    return textAs(Bytes::fromHex);
  }

  public byte[] base64() {
    return textAs(Base64.getDecoder()::decode);
  }

  /** Converts a string, and names its place if the conversion refuses it. */
  public <T> T textAs(Function<String, T> convert) {
    String text = text();
    try {
      return convert.apply(text);
    } catch (MalformedException | IllegalArgumentException e) {
      throw complaint("is not valid: " + e.getMessage());
    }
  }

  /** Refuses a file of another format, or of another version of this one. */
  public JsonValue checkFormat(String format, int version) {
    if (!find("format").map(JsonValue::text).equals(Optional.of(format))) {
      throw new MalformedException("this is not a " + format + " file");
    }
    long found = get("version").integer();
    if (found != version) {
      throw new MalformedException(
          "the file has version " + found + ", but this release reads version " + version);
    }
    return this;
  }

  public MalformedException complaint(String what) {
    return new MalformedException((place.isEmpty() ? "the JSON" : place) + " " + what);
  }

  @Override
  public String toString() {
    return Json.toText(this);
  }

  private <T> T as(Class<T> type, String description) {
    if (!type.isInstance(plain)) {
      throw complaint("must be " + description);
    }
    return type.cast(plain);
  }

  private String placeOf(String name) {
    return place.isEmpty() ? name : place + "." + name;
  }

  private static @Nullable Object readValue(JsonParser in) throws IOException {
    return switch (in.currentToken()) {
      case START_OBJECT -> {
        Map<String, @Nullable Object> object = new LinkedHashMap<>();
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
          in.nextToken();
          object.put(name, readValue(in));
        }
        yield object;
      }
      case START_ARRAY -> {
        List<@Nullable Object> items = new ArrayList<>();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          items.add(readValue(in));
        }
        yield items;
      }
      case VALUE_STRING -> in.getText();
      case VALUE_NUMBER_INT -> in.getLongValue();
      case VALUE_NUMBER_FLOAT -> in.getDoubleValue();
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      default -> null;
    };
  }
}
