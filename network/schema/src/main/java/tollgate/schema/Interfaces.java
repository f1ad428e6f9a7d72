package tollgate.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.check.VerifiedProgram;

/** What a caller needs to know of a program or a published name, in the language's own words. */
public final class Interfaces {
  private Interfaces() {}

  public static Map<String, @Nullable Object> of(VerifiedProgram verified) {
    Header header = verified.program().header();
    IntFunction<String> parameter = index -> header.parameters().get(index).name();
    return Json.object(
        "hash", verified.hash(),
        "bytes", verified.bytes().length,
        "parameters", header.parameters().stream().map(Interfaces::of).toList(),
        "purses", header.purses(),
        "imports", header.imports().stream().map(Interfaces::of).toList(),
        "publications", header.publications().stream().map(each -> of(each, parameter)).toList(),
        "fuel", describe(verified.program().fuel(), parameter),
        "source", verified.program().source());
  }

  /** The messages that a name takes. A toll calls their fields {@code #1}, {@code #2} and so on. */
  public static List<Object> of(ChannelType type) {
    return type.shapes().stream().map(Interfaces::of).toList();
  }

  public static String describe(Sort sort) {
    return switch (sort) {
      case Sort.Code(long cost) -> "Proc<" + cost + ">";
      case Sort.Chan(Shape shape) -> "Chan<" + String.join(", ", fields(shape)) + ">";
      case Sort.Basic.TEXT -> "String";
      case Sort.Basic.BYTES -> "ByteArray";
      case Sort.Basic basic -> basic.name().charAt(0) + Json.word(basic).substring(1);
    };
  }

  private static Object of(Header.Parameter parameter) {
    return Json.object("name", parameter.name(), "sort", describe(parameter.sort()));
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
    return Json.object("fields", fields(shape), "toll", describe(shape.toll(), i -> "#" + (i + 1)));
  }

  private static List<String> fields(Shape shape) {
    return shape.fields().stream().map(Interfaces::describe).toList();
  }

  private static String describe(Linear form, IntFunction<String> variable) {
    List<String> terms = new ArrayList<>(List.of(Long.toString(form.constant())));
    for (Linear.Term term : form.terms()) {
      terms.add(term.coefficient() + " * " + describe(term.measure(), variable));
    }
    return String.join(" + ", terms);
  }

  private static String describe(Measure measure, IntFunction<String> variable) {
    String high = measure.high() == Measure.NONE ? "0" : "|" + variable.apply(measure.high()) + "|";
    String low = measure.low() == Measure.NONE ? "" : " - |" + variable.apply(measure.low()) + "|";
    String sign = measure.offset() < 0 ? " - " : " + ";
    String offset =
        measure.offset() == 0 ? "" : sign + Long.toString(measure.offset()).replace("-", "");
    return low.isEmpty() && offset.isEmpty() ? high : "max(0, " + high + low + offset + ")";
  }
}
