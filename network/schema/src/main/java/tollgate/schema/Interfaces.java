package tollgate.schema;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Notation;
import tollgate.kernel.Program;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.codec.SignatureCodec;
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
        "parameters",
            IntStream.range(0, header.parameters().size())
                .mapToObj(i -> parameterOf(verified.program(), i))
                .toList(),
        "purses", header.purses(),
        "imports", header.imports().stream().map(Interfaces::of).toList(),
        "publications", header.publications().stream().map(each -> of(each, parameter)).toList(),
        "fuel", Notation.of(verified.program().fuel(), parameter),
        "service", Optional.ofNullable(verified.program().service()).map(Interfaces::of),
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

  private static Object parameterOf(Program program, int index) {
    Header.Parameter parameter = program.header().parameters().get(index);
    return Json.object(
        "name", parameter.name(),
        "sort", Notation.of(parameter.sort()),
        "type",
            Optional.ofNullable(program.direct()).map(it -> it.parameters().get(index).toString()));
  }

  private static Object of(Service service) {
    return Json.object(
        "cells", Json.each(service.cells(), Interfaces::of),
        "tables", Json.each(service.tables(), Interfaces::of),
        "methods", Json.each(service.published(), Interfaces::of));
  }

  private static Object of(Field field) {
    return Json.object("name", field.name(), "type", field.type().toString());
  }

  private static Object of(Service.Table table) {
    return Json.object(
        "name", table.name(), "key", table.key().toString(), "value", table.value().toString());
  }

  private static Object of(Signature method) {
    Encoder signature = new Encoder();
    SignatureCodec.write(method.exported(), signature);
    return Json.object(
        "name",
        method.name(),
        "isView",
        method.isView(),
        "parameters",
        Json.each(method.parameters(), Interfaces::of),
        "result",
        method.result().toString(),
        "cost",
        method.cost(),
        "signature",
        Shapes.base64(signature.toArray()));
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
