package tollgate.machine.value;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;

/** Prints values as Rholang does, or escaped so that no two pieces of data look alike. */
public final class Printer {
  private static final List<String> BUNDLE_HEADS =
      List.of("bundle0 ", "bundle+ ", "bundle- ", "bundle  ");

  /** The hexadecimal digits that tell programs apart in an opaque part. */
  private static final int PROGRAM_DIGITS = 8;

  private static final int INT_DIGITS_MAX = 19;

  private static final int USUAL_CHARS = 128;

  private final StringBuilder out = new StringBuilder(USUAL_CHARS);

  private final boolean escapes;

  private Printer(boolean escapes) {
    this.escapes = escapes;
  }

  /** Text is put between quotes as it is. */
  public static String print(Value value) {
    return new Printer(false).write(value).toString();
  }

  /**
   * The text for a receipt: the same, with a backslash before a string's or a URI's own delimiter,
   * a backslash, and bytes that would read as an Int or as nothing.
   */
  public static String escaped(Value value) {
    return new Printer(true).write(value).toString();
  }

  private StringBuilder write(Value value) {
    return switch (value) {
      case Value.Nil _ -> out.append("Nil");
      case Value.Bool bool -> out.append(bool.value());
      case Value.Int number -> out.append(number.value());
      case Value.Text text -> writeBetween('"', text.value());
      case Value.Uri uri -> writeBetween('`', uri.text().value());
      case Value.Blob blob -> writeHex(HexFormat.of().formatHex(blob.array()));
      case Value.Items list -> writeItems(list.kind(), list.items());
      case Value.MapOf map -> writeMap(map);
      case Name name -> out.append("Unforgeable(0x").append(name.id()).append(')');
      case SystemName name ->
          out.append(name.isConsole() ? "Unforgeable(0x" : "DeployerId(0x")
              .append(name.id())
              .append(')');
      case Bundle bundle -> {
        out.append(BUNDLE_HEADS.get(bundle.rights())).append("{   ");
        yield write(bundle.inside()).append(" }");
      }
      case Quoted process -> writeParts(process.parts());
      case Quoted.Opaque code ->
          out.append("Code(0x")
              .append(code.program().toString(), 0, PROGRAM_DIGITS)
              .append('/')
              .append(code.quote())
              .append('/')
              .append(code.ordinal())
              .append(')');
      case Stack _, Stack.Tokens _ -> throw new IllegalArgumentException("stacks are not data");
    };
  }

  private StringBuilder writeBetween(char delimiter, String text) {
    boolean isPlain = !escapes || (text.indexOf('\\') < 0 && text.indexOf(delimiter) < 0);
    String content =
        isPlain ? text : text.replace("\\", "\\\\").replace("" + delimiter, "\\" + delimiter);
    return out.append(delimiter).append(content).append(delimiter);
  }

  private StringBuilder writeHex(String hex) {
    boolean isMisread = hex.length() <= INT_DIGITS_MAX && hex.chars().allMatch(Character::isDigit);
    return out.append(escapes && isMisread ? "\\" : "").append(hex);
  }

  private StringBuilder writeItems(Kind kind, Rope items) {
    return switch (kind) {
      case LIST -> writeAll("[", items, ", ").append(']');
      case TUPLE -> writeAll("(", items, ", ").append(')');
      case SET -> writeAll("Set(", items, ", ").append(')');
      default -> {
        out.append("@{");
        write(items.get(0));
        String open = kind == Kind.SEND ? "}!(" : "}!!(";
        yield writeAll(open, items.slice(1, items.size()), ", ").append(')');
      }
    };
  }

  private StringBuilder writeMap(Value.MapOf map) {
    out.append('{');
    for (int i = 0; i < map.size(); i++) {
      out.append(i == 0 ? "" : ", ");
      write(map.keys().get(i)).append(" : ");
      write(map.values().get(i));
    }
    return out.append('}');
  }

  private StringBuilder writeParts(Rope parts) {
    List<Value> inPrintingOrder = new ArrayList<>();
    parts.forEach(inPrintingOrder::add);
    inPrintingOrder.sort(Comparator.comparingInt(Printer::rank));
    return writeAll("", inPrintingOrder, " |\n");
  }

  /** Rholang prints a process's bundles first, then its sends, its other code, and its data. */
  private static int rank(Value part) {
    return switch (part.kind()) {
      case BUNDLE -> 0;
      case SEND, PERSISTENT_SEND -> 1;
      case OPAQUE -> 2;
      default -> 3;
    };
  }

  private StringBuilder writeAll(String open, Iterable<Value> items, String separator) {
    out.append(open);
    String before = "";
    for (Value item : items) {
      out.append(before);
      write(item);
      before = separator;
    }
    return out;
  }
}
