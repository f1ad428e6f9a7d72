package tollgate.machine.value;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;

/** Prints values as Rholang does. Text is put between quotes as it is, with nothing escaped. */
public final class Printer {
  private static final List<String> BUNDLE_HEADS =
      List.of("bundle0 ", "bundle+ ", "bundle- ", "bundle  ");

  /** The hexadecimal digits that tell programs apart in an opaque part. */
  private static final int PROGRAM_DIGITS = 8;

  private final StringBuilder out = new StringBuilder();

  private Printer() {}

  public static String print(Value value) {
    return new Printer().write(value).toString();
  }

  private StringBuilder write(Value value) {
    return switch (value) {
      case Value.Nil _ -> out.append("Nil");
      case Value.Bool bool -> out.append(bool.value());
      case Value.Int number -> out.append(number.value());
      case Value.Text text -> out.append('"').append(text.value()).append('"');
      case Value.Uri uri -> out.append('`').append(uri.text().value()).append('`');
      case Value.Blob blob -> out.append(HexFormat.of().formatHex(blob.array()));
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
