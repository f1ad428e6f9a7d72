package tollgate.schema;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes plain Java values as JSON: maps, collections, records, text, numbers and booleans.
 *
 * <p>Hashes, keys and bytes become hexadecimal, and enum constants their names in kebab case. A
 * field that is null or an empty {@link Optional} is left out. This uses Jackson's streaming layer
 * alone, because starting its object mapper would double the run time of a short command.
 *
 * <p>JavaScript rounds a number past 2^53. So a document whose fields hold any ends with one more,
 * {@link #EXACT}: a copy of those fields, in which such numbers are strings of digits.
 */
public final class Json {
  public static final int DEPTH_MAX = 200;
  public static final String EXACT = "exact";

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(DEPTH_MAX).build())
          .build();

  private Json() {}

  /** An ordered object, from names and values in turn. More may be put in it. */
  public static Map<String, @Nullable Object> object(@Nullable Object... namesAndValues) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      object.put(String.valueOf(namesAndValues[i]), namesAndValues[i + 1]);
    }
    return object;
  }

  /** A list whose items are made as they are written, so that only one is in memory at a time. */
  public static <T> List<@Nullable Object> each(
      List<T> items, Function<T, ? extends @Nullable Object> toJson) {
    return new AbstractList<@Nullable Object>() {
      @Override
      public @Nullable Object get(int index) {
        return toJson.apply(items.get(index));
      }

      @Override
      public int size() {
        return items.size();
      }
    };
  }

  /** One line of UTF-8. */
  public static byte[] toBytes(Object value) {
    return render(value, false);
  }

  /** One line. */
  public static String toText(@Nullable Object value) {
    return new String(render(value, false), StandardCharsets.UTF_8);
  }

  /** Indented lines, for a file. */
  public static String toIndentedText(Object value) {
    return new String(render(value, true), StandardCharsets.UTF_8) + "\n";
  }

  /** The word that stands for an enum constant. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** One line of UTF-8, as it is made. The stream is left open. */
  public static void write(Object value, OutputStream to) throws IOException {
    write(value, false, to);
  }

  private static byte[] render(@Nullable Object value, boolean indented) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
    try {
      write(value, indented, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(@Nullable Object value, boolean indented, OutputStream to)
      throws IOException {
    try (JsonGenerator out = FACTORY.createGenerator(to)) {
      out.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
      if (indented) {
        out.setPrettyPrinter(
            new DefaultPrettyPrinter().withArrayIndenter(new DefaultIndenter("  ", "\n")));
      }
      new JsonWriter(out).writeDocument(value);
    }
  }
}
