package tollgate.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Writes the kernel's data, sorts and costs as a programmer would. */
public final class Notation {
  private Notation() {}

  public static String of(Data data) {
    return switch (data) {
      case Data.Nil _ -> "Nil";
      case Data.Bool bool -> String.valueOf(bool.value());
      case Data.Int number -> String.valueOf(number.value());
      case Data.Text text -> '"' + text.value() + '"';
      case Data.Uri uri -> '`' + uri.value() + '`';
      case Data.Blob blob -> '"' + blob.value().toString() + "\".hexToBytes()";
      case Data.ListOf list -> "[" + of(list.items()) + "]";
      case Data.Tuple tuple -> "(" + of(tuple.items()) + (tuple.size() == 1 ? ",)" : ")");
      case Data.SetOf set -> "Set(" + of(set.items()) + ")";
      case Data.MapOf map ->
          map.entries().stream()
              .map(entry -> of(entry.key()) + ": " + of(entry.value()))
              .collect(Collectors.joining(", ", "{", "}"));
    };
  }

  private static String of(List<Data> items) {
    return items.stream().map(Notation::of).collect(Collectors.joining(", "));
  }

  public static String of(Sort sort) {
    return switch (sort) {
      case Sort.Basic.TEXT -> "String";
      case Sort.Basic.BYTES -> "ByteArray";
      case Sort.Basic basic ->
          basic.name().charAt(0) + basic.name().substring(1).toLowerCase(Locale.ROOT);
      case Sort.Code code -> "Proc<" + code.cost() + ">";
      case Sort.Chan chan -> "Name" + of(chan.shape());
    };
  }

  /** Such as {@code (List, Stack) toll 4 + 9*|#1|}, where {@code #1} is the first field. */
  public static String of(Shape shape) {
    String fields =
        shape.fields().stream().map(Notation::of).collect(Collectors.joining(", ", "(", ")"));
    return shape.toll().isZero() ? fields : fields + " toll " + tollOf(shape);
  }

  public static String tollOf(Shape shape) {
    return of(shape.toll(), field -> "#" + (field + 1));
  }

  public static String of(ChannelType type) {
    return type.shapes().isEmpty()
        ? "any message, with no toll"
        : type.shapes().stream().map(Notation::of).collect(Collectors.joining(" or "));
  }

  /** Such as {@code 12 + 9*|rows|}. A part in brackets counts as 0 if it is negative. */
  public static String of(Linear form, IntFunction<String> names) {
    List<String> parts = new ArrayList<>(List.of(String.valueOf(form.constant())));
    form.terms().forEach(term -> parts.add(term.coefficient() + "*" + of(term.measure(), names)));
    return String.join(" + ", parts);
  }

  private static String of(Measure measure, IntFunction<String> names) {
    long offset = measure.offset();
    String low = measure.low() == Measure.NONE ? "" : " - |" + names.apply(measure.low()) + "|";
    if (measure.high() == Measure.NONE) {
      return "(" + offset + low + ")";
    }
    String high = "|" + names.apply(measure.high()) + "|";
    String shift = offset == 0 ? "" : offset > 0 ? " + " + offset : " - " + -offset;
    return low.isEmpty() && shift.isEmpty() ? high : "(" + high + low + shift + ")";
  }
}
