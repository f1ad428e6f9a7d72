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
        : type.shapes().stream()
            .map(it -> ChannelType.isUpgrade(it) ? "an upgrade" : of(it))
            .collect(Collectors.joining(" or "));
  }

  /** Such as {@code 12 + 9*|rows|}. A part in brackets counts as 0 if it is negative. */
  public static String of(Linear form, IntFunction<String> names) {
    List<String> parts = new ArrayList<>(List.of(String.valueOf(form.constant())));
    form.terms().forEach(term -> parts.add(term.coefficient() + "*" + of(term.measure(), names)));
    return String.join(" + ", parts);
  }

  /** A parameter's name, or a formula as it would be written. */
  public static String input(Header header, int index) {
    int parameters = header.parameters().size();
    return index < parameters
        ? header.parameters().get(index).name()
        : of(header.formulas().get(index - parameters), it -> operand(header, it));
  }

  /** Formulas can share earlier ones, so spelling all of them out could take exponential room. */
  private static String operand(Header header, int index) {
    int formula = index - header.parameters().size();
    return formula < 0 || header.formulas().get(formula) instanceof Header.Amount.Sum
        ? input(header, index)
        : "formula " + (formula + 1);
  }

  /** A form over a header's inputs. */
  public static String of(Linear form, Header header) {
    return of(form, index -> input(header, index));
  }

  public static String of(Formula formula, IntFunction<String> names) {
    return switch (formula) {
      case Formula.Input input -> names.apply(input.index());
      case Formula.Literal literal -> String.valueOf(literal.value());
      case Formula.Start _ -> "now()";
      case Header.Amount.Sum(int list, int column) ->
          "sum(" + names.apply(list) + (column < 0 ? "" : ", " + column) + ")";
      case Formula.Binary(Formula.Operator operator, Formula left, Formula right) ->
          (switch (operator) {
                case ADD -> "(%s + %s)";
                case SUBTRACT -> "(%s - %s)";
                case MULTIPLY -> "(%s * %s)";
                case DIVIDE -> "(%s / %s)";
                case REMAINDER -> "(%s %% %s)";
                case MAX -> "max(%s, %s)";
                case TURNS -> "turns(%s by %s)";
              })
              .formatted(of(left, names), of(right, names));
    };
  }

  private static String of(Measure measure, IntFunction<String> names) {
    Measure times = measure.times();
    if (times != null) {
      return of(measure.times(null), names) + "*" + of(times, names);
    }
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
