package tollgate.schema;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Notation;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Name;

/** What a caller needs to know of a program or a published name, in the language's own words. */
public final class Interfaces {
  private Interfaces() {}

  public static Map<String, @Nullable Object> of(VerifiedProgram verified) {
    Header header = verified.program().header();
    IntFunction<String> parameter = index -> Notation.input(header, index);
    return Json.object(
        "hash", verified.hash(),
        "bytes", verified.bytes().length,
        "parameters", header.parameters().stream().map(Interfaces::of).toList(),
        "purses", header.purses(),
        "imports", header.imports().stream().map(Interfaces::of).toList(),
        "publications", header.publications().stream().map(each -> of(each, parameter)).toList(),
        "fuel", Notation.of(verified.program().fuel(), parameter),
        "source", verified.program().source());
  }

  /** The messages that a name takes. A toll calls their fields {@code #1}, {@code #2} and so on. */
  public static List<Object> of(ChannelType type) {
    return type.shapes().stream().map(Interfaces::of).toList();
  }

  /** A published name, without its contract's {@link Terms}. */
  public static Map<String, @Nullable Object> of(
      Name name, ChannelType type, Optional<Hash> upgrade) {
    return Json.object(
        "publisher", name.publisher(),
        "label", name.label(),
        "messages", of(type),
        "type", Shapes.base64(encode(type)),
        "upgrade", upgrade);
  }

  public static byte[] encode(ChannelType type) {
    Encoder out = new Encoder();
    type.write(out);
    return out.toArray();
  }

  private static Object of(Header.Parameter parameter) {
    return Json.object("name", parameter.name(), "sort", Notation.of(parameter.sort()));
  }

  private static Object of(Header.Import wanted) {
    return Json.object("name", wanted.name(), "messages", of(wanted.type()));
  }

  private static Object of(Header.Publication publication, IntFunction<String> parameter) {
    int suffix = publication.suffixParameter();
    return Json.object(
        "label", publication.label(),
        "suffix", suffix == Header.Publication.NO_SUFFIX ? null : parameter.apply(suffix),
        "messages", of(publication.type()));
  }

  private static Object of(Shape shape) {
    List<String> fields = shape.fields().stream().map(Notation::of).toList();
    return Json.object("fields", fields, "toll", Notation.tollOf(shape));
  }
}
