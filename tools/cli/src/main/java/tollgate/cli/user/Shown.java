package tollgate.cli.user;

import java.math.BigInteger;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.Notation;
import tollgate.kernel.service.Type;
import tollgate.protocol.Movements;

/** What a stranger wrote, as a signer is shown it: no two values look alike. */
public final class Shown {
  /** Quotes, and what is invisible, reorders a line, or passes for a space or a quote. */
  private static final Pattern MISLEADING =
      Pattern.compile("[\"`\\\\\\p{C}\\p{Z}\\p{Pi}\\p{Pf}\\uFF02\\u2033\\u02BA\\uFFFD&&[^ ]]");

  /** All but printable ASCII, and a backslash that would pass for the start of such an escape. */
  private static final Pattern NOT_PLAIN = Pattern.compile("[^\\t -~]|\\\\(?=u\\{)");

  private Shown() {}

  /** 32 bytes are shown as an address, which is the form that a signer has to compare with. */
  public static String of(Data data) {
    return of(data, true);
  }

  /**
   * A service's value, whose type tells an address from a long number, and a stack from a count.
   */
  public static String of(Data data, Type type) {
    return of(data, type, _ -> "its asset");
  }

  static String of(Data data, Type type, Function<Type, String> assetOf) {
    List<Data> items = data.children();
    return switch (type.kind()) {
      case STACK ->
          of(data) + (type.equals(Type.TOKENS) ? " tokens" : " of " + assetOf.apply(type));
      case WIDE ->
          data instanceof Data.Blob(Bytes bytes)
              ? new BigInteger(bytes.array()).toString()
              : of(data);
      case ASSET -> {
        Hash id = Hash.read(((Data.Blob) data).value().array(), 0);
        yield id.equals(Movements.TOKEN) ? "token" : "asset " + id;
      }
      case BYTES -> inJson(data);
      case LIST -> joined("[", items, item -> of(item, type.item(), assetOf), "]");
      case TUPLE ->
          IntStream.range(0, items.size())
              .mapToObj(i -> of(items.get(i), type.parts().get(i), assetOf))
              .collect(Collectors.joining(", ", "(", ")"));
      case INT, NAT, BOOL, ADDRESS, TEXT -> of(data);
    };
  }

  /** Between programs, bytes stay hexadecimal. */
  static String inJson(Data data) {
    return of(data, false);
  }

  private static String of(Data data, boolean showsAddresses) {
    Function<Data, String> inner = item -> of(item, showsAddresses);
    return switch (data) {
      case Data.Text(String text) -> quoted(text);
      case Data.Uri(String text) -> '`' + escaped(text) + '`';
      case Data.Blob blob when showsAddresses && blob.size() == Hash.BYTES ->
          TextForm.ADDRESS.format(Hash.read(blob.value().array(), 0));
      case Data.ListOf list -> joined("[", list.items(), inner, "]");
      case Data.Tuple tuple -> joined("(", tuple.items(), inner, tuple.size() == 1 ? ",)" : ")");
      case Data.SetOf set -> joined("Set(", set.items(), inner, ")");
      case Data.MapOf map ->
          map.entries().stream()
              .map(entry -> inner.apply(entry.key()) + ": " + inner.apply(entry.value()))
              .collect(Collectors.joining(", ", "{", "}"));
      default -> Notation.of(data);
    };
  }

  static String quoted(String text) {
    return '"' + escaped(text) + '"';
  }

  /** A name that a program's bytes declare, which need not be one that source could spell. */
  public static String name(String name) {
    return name.matches("[\\p{L}\\p{N}_'#]+( \\(\\*\\) [\\p{L}\\p{N}_'#]+)*") ? name : quoted(name);
  }

  private static String joined(
      String opener, List<Data> items, Function<Data, String> inner, String closer) {
    return items.stream().map(inner).collect(Collectors.joining(", ", opener, closer));
  }

  /** A line of source, in which names that only look alike must not be taken for one. */
  static String code(String line) {
    return NOT_PLAIN
        .matcher(line)
        .replaceAll(it -> "\\\\u{%X}".formatted(it.group().codePointAt(0)));
  }

  static String escaped(String text) {
    return MISLEADING
        .matcher(text)
        .replaceAll(
            found ->
                Matcher.quoteReplacement(
                    "\"`\\".contains(found.group())
                        ? "\\" + found.group()
                        : "\\u{%X}".formatted(found.group().codePointAt(0))));
  }
}
