package tollgate.load.record;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** How lines are written as JSON: records by their components, and hashes in hexadecimal. */
final class RecordJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addMixIn(Hash.class, HashAsText.class)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .annotationIntrospector(new NullsWhereDeclared())
          .build();

  static final ObjectWriter WRITER = MAPPER.writerFor(Line.class);
  static final ObjectReader READER = MAPPER.readerFor(Line.class);

  private RecordJson() {}

  /** A component may be missing or null only if its type says so. */
  private static final class NullsWhereDeclared extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonSetter.Value findSetterInfo(Annotated member) {
      boolean mayBeNull =
          member instanceof AnnotatedParameter parameter
              && parameter.getDeclaringClass().isRecord()
              && parameter
                  .getDeclaringClass()
                  .getRecordComponents()[parameter.getIndex()]
                  .getAnnotatedType()
                  .isAnnotationPresent(Nullable.class);
      return JsonSetter.Value.construct(mayBeNull ? Nulls.SET : Nulls.FAIL, Nulls.FAIL);
    }
  }

  @JsonSerialize(using = ToStringSerializer.class)
  private static final class HashAsText {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    @SuppressWarnings("unused") // Jackson copies the annotation to Hash's method of this signature.
    static Hash fromHex(String hex) {
      return Hash.fromHex(hex);
    }
  }
}
