package tollgate.schema;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/** Writes one document, as {@link Json} describes. */
final class JsonWriter {
  private static final long SAFE_INTEGER_MAX = (1L << 53) - 1;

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

  private final JsonGenerator out;
  private boolean quotesLargeNumbers;
  private long largeNumbers;

  JsonWriter(JsonGenerator out) {
    this.out = out;
  }

  void writeDocument(@Nullable Object document) throws IOException {
    Object value =
        document instanceof Record record && !isText(record) ? fieldsOf(record) : document;
    if (!(value instanceof Map<?, ?> fields)) {
      write(value);
      return;
    }
    Map<Object, @Nullable Object> withLargeNumbers = new LinkedHashMap<>();
    out.writeStartObject();
    for (Map.Entry<?, ?> field : fields.entrySet()) {
      long before = largeNumbers;
      writeField(field.getKey(), field.getValue());
      if (largeNumbers > before) {
        withLargeNumbers.put(field.getKey(), field.getValue());
      }
    }
    quotesLargeNumbers = true;
    writeField(Json.EXACT, withLargeNumbers.isEmpty() ? null : withLargeNumbers);
    out.writeEndObject();
  }

  private void write(@Nullable Object value) throws IOException {
    switch (value) {
      case null -> out.writeNull();
      case String text -> out.writeString(text);
      case Long number when Math.abs((double) number) <= SAFE_INTEGER_MAX ->
          out.writeNumber(number);
      case Number number -> writeNumber(number);
      case Boolean flag -> out.writeBoolean(flag);
      case Enum<?> constant -> out.writeString(Json.word(constant));
      case Optional<?> optional -> write(optional.orElse(null));
      case Object other when isText(other) -> out.writeString(other.toString());
      case JsonValue parsed -> write(parsed.plain());
      case Record record -> write(fieldsOf(record));
      case Map<?, ?> map -> {
        out.writeStartObject();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          writeField(entry.getKey(), entry.getValue());
        }
        out.writeEndObject();
      }
      case Iterable<?> items -> {
        out.writeStartArray();
        for (Object item : items) {
          write(item);
        }
        out.writeEndArray();
      }
      default -> out.writeString(value.toString());
    }
  }

  private void writeNumber(Number number) throws IOException {
    boolean isWhole = number instanceof Long || number instanceof BigInteger;
    boolean isLarge = isWhole && Math.abs(number.doubleValue()) > SAFE_INTEGER_MAX;
    largeNumbers += isLarge ? 1 : 0;
    if (isLarge ? quotesLargeNumbers : !Double.isFinite(number.doubleValue())) {
      out.writeString(number.toString());
    } else {
      out.writeNumber(number.toString());
    }
  }

  private void writeField(Object name, @Nullable Object value) throws IOException {
    if (value != null && !(value instanceof Optional<?> optional && optional.isEmpty())) {
      out.writeFieldName(name.toString());
      write(value);
    }
  }

  private static boolean isText(Object value) {
    return value instanceof Hash || value instanceof PublicKey || value instanceof Path;
  }

  private static Map<String, @Nullable Object> fieldsOf(Record record) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (RecordComponent component : COMPONENTS.get(record.getClass())) {
      try {
        fields.put(component.getName(), component.getAccessor().invoke(record));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
    return fields;
  }
}
