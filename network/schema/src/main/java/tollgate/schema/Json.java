package tollgate.schema;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/**
 * Writes plain Java values as JSON: maps, collections, records, text, numbers and booleans.
 *
 * <p>Hashes, keys and bytes become hexadecimal, and enum constants their names in kebab case. A
 * field that is null or an empty {@link Optional} is left out. This uses Jackson's streaming layer
 * alone, because starting its object mapper would double the run time of a short command.
 */
public final class Json {
  public static final int DEPTH_MAX = 200;

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(DEPTH_MAX).build())
          .build();

  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          RecordComponent[] components = type.getRecordComponents();
          for (RecordComponent component : components) {
            component.getAccessor().setAccessible(true);
          }
          return components;
        }
      };

  private Json() {}

  /** An ordered object, from names and values in turn. More may be put in it. */
  public static Map<String, @Nullable Object> object(@Nullable Object... namesAndValues) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      object.put(String.valueOf(namesAndValues[i]), namesAndValues[i + 1]);
    }
    return object;
  }

  /** One line of UTF-8. */
  public static byte[] toBytes(Object value) {
    return render(value, false);
  }

  /** One line. */
  public static String toText(Object value) {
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

  private static byte[] render(Object value, boolean indented) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
    try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
      if (indented) {
        out.setPrettyPrinter(
            new DefaultPrettyPrinter().withArrayIndenter(new DefaultIndenter("  ", "\n")));
      }
      write(value, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(@Nullable Object value, JsonGenerator out) throws IOException {
    switch (value) {
      case null -> out.writeNull();
      case String text -> out.writeString(text);
      case Long number -> out.writeNumber(number);
      case Number number when !Double.isFinite(number.doubleValue()) ->
          out.writeString(number.toString());
      case Number number -> out.writeNumber(number.toString());
      case Boolean flag -> out.writeBoolean(flag);
      case Enum<?> constant -> out.writeString(word(constant));
      case Optional<?> optional -> write(optional.orElse(null), out);
      case Hash _, PublicKey _, Path _ -> out.writeString(value.toString());
      case JsonValue parsed -> write(parsed.plain(), out);
      case Map<?, ?> map -> writeMap(map, out);
      case Record record -> writeRecord(record, out);
      case Iterable<?> items -> {
        out.writeStartArray();
        for (Object item : items) {
          write(item, out);
        }
        out.writeEndArray();
      }
      default -> out.writeString(value.toString());
    }
  }

  private static void writeMap(Map<?, ?> map, JsonGenerator out) throws IOException {
    out.writeStartObject();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      writeField(String.valueOf(entry.getKey()), entry.getValue(), out);
    }
    out.writeEndObject();
  }

  private static void writeRecord(Record record, JsonGenerator out) throws IOException {
    out.writeStartObject();
    for (RecordComponent component : COMPONENTS.get(record.getClass())) {
      try {
        writeField(component.getName(), component.getAccessor().invoke(record), out);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
    out.writeEndObject();
  }

  private static void writeField(String name, @Nullable Object value, JsonGenerator out)
      throws IOException {
    if (value != null && !(value instanceof Optional<?> optional && optional.isEmpty())) {
      out.writeFieldName(name);
      write(value, out);
    }
  }
}
