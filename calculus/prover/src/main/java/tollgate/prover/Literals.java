package tollgate.prover;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.Notation;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type;
import tollgate.syntax.service.Escapes;

/**
 * Reads an argument: data that is written as in a program, with {@code tg1…} for an address. It is
 * signed as it is read, so nothing is worked out, and whatever could mean two things is refused.
 */
public final class Literals {
  /** After a number, two slashes may be meant to divide it. */
  private static final Pattern BLANKS =
      Pattern.compile("(?s)(?:[\\s\\h]++|(?<!\\d\\h{0,80})//[^\\r\\n]*+|/\\*.*?\\*/)*+");

  /** A backslash keeps the character after it from closing the quotes. */
  private static final Pattern QUOTED =
      Pattern.compile("(?s)\"(?:[^\"\\\\]++|\\\\.)*+\"|`(?:[^`\\\\]++|\\\\.)*+`");

  private static final Pattern WORD = Pattern.compile("-?[\\p{L}\\p{N}_]++");
  private static final Pattern DIGITS = Pattern.compile("-?\\d+");
  private static final Pattern PADDED = Pattern.compile("-?0\\d+");
  private static final Pattern HEX = Pattern.compile("(?:\\p{XDigit}{2})*+");
  private static final Pattern COMMA_IN_DIGITS = Pattern.compile("(?<=\\d),\\d++");

  private static final int WIDE_DIGITS_MAX = 80;

  private final String text;
  private final boolean isForService;
  private int offset;

  private Literals(String text, boolean isForService) {
    this.isForService = isForService;
    this.text = text;
  }

  /** Such as {@code [("a", -1), "00ff".hexToBytes()]}. Throws a {@link MalformedException}. */
  public static Data parse(String text) {
    return parse(text, null);
  }

  /** The same, with the escapes of a service's texts. The value need not fit the type. */
  public static Data parseForService(String text, Type type) {
    return parse(text, type);
  }

  private static Data parse(String text, @Nullable Type type) {
    Literals reader = new Literals(text, type != null);
    Data value = reader.value(1, type);
    reader.take(BLANKS);
    if (reader.offset < text.length()) {
      throw reader.unexpected("the end");
    }
    if (value.weightBytes() > Limits.VALUE_BYTES_MAX) {
      throw new MalformedException(
          ("it weighs %d bytes, and one value may weigh %d: %d for each item, and its text or bytes."
                  + " Split it among deployments")
              .formatted(value.weightBytes(), Limits.VALUE_BYTES_MAX, Limits.NODE_BYTES));
    }
    return value;
  }

  private Data value(int depth, @Nullable Type type) {
    if (depth > Limits.VALUE_DEPTH_MAX) {
      throw complaint("a value is nested at most " + Limits.VALUE_DEPTH_MAX + " deep");
    }
    if (accept("[")) {
      return new Data.ListOf(items("]", depth, type));
    }
    if (accept("(")) {
      return new Data.Tuple(items(")", depth, type));
    }
    if (accept("{")) {
      return map(items("}", depth, null));
    }
    Type.Kind kind = type == null ? null : type.kind();
    // An address, an asset and a long number all travel as 32 bytes.
    if (kind == Type.Kind.WIDE) {
      return wide();
    }
    int start = offset;
    Data value = scalar(depth);
    if (kind == Type.Kind.ASSET
        && TextForm.resembles(text.substring(start, offset).replaceAll("(?s)^\"|\".*", ""))) {
      throw complaint("that is an address, and no asset");
    }
    return value;
  }

  private Data wide() {
    if (!DIGITS.matcher(peek(WORD)).matches()) {
      throw unexpected("a number");
    }
    String digits = take(WORD);
    if (digits.length() > WIDE_DIGITS_MAX
        || new BigInteger(digits).bitLength() >= ServiceLimits.NUMBER_BITS) {
      throw complaint("this number does not fit 256 bits");
    }
    BigInteger number = new BigInteger(digits);
    BigInteger complement = number.mod(BigInteger.ONE.shiftLeft(ServiceLimits.NUMBER_BITS));
    return number.bitLength() < Long.SIZE || PADDED.matcher(digits).matches()
        ? number(digits)
        : new Data.Blob(Bytes.fromHex("%064x".formatted(complement)));
  }

  private static @Nullable Type partOf(@Nullable Type type, int index) {
    if (type != null && type.kind() == Type.Kind.LIST) {
      return type.item();
    }
    return type != null && index < type.parts().size() ? type.parts().get(index) : null;
  }

  private Data scalar(int depth) {
    String quoted = take(QUOTED);
    if (quoted.isEmpty()) {
      return word(depth);
    }
    String content = quoted.substring(1, quoted.length() - 1);
    return quoted.startsWith("`") ? new Data.Uri(content) : text(content);
  }

  private Data word(int depth) {
    int start = offset;
    String word = take(WORD);
    if (word.equals("Nil")) {
      return Data.NIL;
    }
    if (word.equals("true") || word.equals("false")) {
      return new Data.Bool(word.equals("true"));
    }
    if (word.equals("Set") && accept("(")) {
      return new Data.SetOf(distinct(items("Set", depth, null), "set"));
    }
    if (DIGITS.matcher(word).matches()) {
      return number(word);
    }
    if (TextForm.resembles(word)) {
      return bytesOf(TextForm.ADDRESS, word);
    }
    offset = start;
    throw word.isEmpty()
        ? unexpected("a value")
        : complaint(word + " is not a literal; text goes in double quotes");
  }

  private Data number(String digits) {
    if (PADDED.matcher(digits).matches()) {
      throw complaint(digits + " starts with 0. Write a number with no thousands marks or padding");
    }
    try {
      return new Data.Int(Long.parseLong(digits));
    } catch (NumberFormatException _) {
      throw complaint("this number does not fit 64 bits");
    }
  }

  private Data text(String written) {
    String content =
        isForService
            ? Escapes.resolve(written).orElseThrow(() -> complaint(Escapes.RULE))
            : written;
    if (!accept(".")) {
      return TextForm.resembles(content)
          ? bytesOf(TextForm.ADDRESS, content)
          : new Data.Text(content);
    }
    take(BLANKS);
    String method = take(WORD);
    expect("(");
    expect(")");
    return switch (method) {
      case "toAddress" -> bytesOf(TextForm.ADDRESS, content);
      case "toPublicKey" -> bytesOf(TextForm.PUBLIC_KEY, content);
      case "toUtf8Bytes" -> new Data.Blob(Bytes.wrap(content.getBytes(StandardCharsets.UTF_8)));
      case "hexToBytes" -> hex(content);
      default -> throw complaint(method + " is no part of a literal, and nothing is worked out");
    };
  }

  private Data hex(String content) {
    if (TextForm.resembles(content)) {
      return bytesOf(TextForm.ADDRESS, content);
    }
    if (!HEX.matcher(content).matches()) {
      throw complaint("hexToBytes takes pairs of hexadecimal digits, and nothing else");
    }
    return new Data.Blob(Bytes.fromHex(content));
  }

  private Data map(List<Data> keysAndValues) {
    List<Data.Entry> entries = new ArrayList<>();
    for (int i = 0; i < keysAndValues.size(); i += 2) {
      entries.add(new Data.Entry(keysAndValues.get(i), keysAndValues.get(i + 1)));
    }
    distinct(entries.stream().map(Data.Entry::key).toList(), "map");
    return new Data.MapOf(entries);
  }

  /** Up to and past what closes them: a bracket, or that of a {@code Set}. A map's alternate. */
  private List<Data> items(String kind, int depth, @Nullable Type type) {
    String closer = kind.equals("Set") ? ")" : kind;
    List<Data> items = new ArrayList<>();
    int commas = 0;
    int commasInDigits = 0;
    boolean hasSpacedComma = false;
    while (!accept(closer)) {
      items.add(value(depth + 1, partOf(type, items.size())));
      if (closer.equals("}")) {
        expect(":");
        items.add(value(depth + 1, null));
      }
      String joined = peek(COMMA_IN_DIGITS);
      commasInDigits += joined.isEmpty() ? 0 : 1;
      if (joined.length() == ",000".length()) {
        throw ambiguousComma();
      }
      if (!accept(",")) {
        expect(closer);
        break;
      }
      commas++;
      hasSpacedComma |= !peek(BLANKS).isEmpty();
    }
    if (commasInDigits > 0 && hasSpacedComma) {
      throw ambiguousComma();
    }
    if (kind.equals(")") && commas == 0) {
      throw complaint("brackets make a tuple only with a comma, as in (5,). Write -5 for a debit");
    }
    return List.copyOf(items);
  }

  private List<Data> distinct(List<Data> keys, String collection) {
    Set<Data> seen = new TreeSet<>();
    for (Data key : keys) {
      if (!seen.add(key)) {
        throw complaint(Notation.of(key) + " is twice in this " + collection);
      }
    }
    return keys;
  }

  private static Data bytesOf(TextForm form, String typed) {
    return new Data.Blob(Bytes.wrap(form.parse(typed).toBytes()));
  }

  private String peek(Pattern pattern) {
    Matcher matcher =
        pattern.matcher(text).region(offset, text.length()).useTransparentBounds(true);
    return matcher.lookingAt() ? matcher.group() : "";
  }

  private String take(Pattern pattern) {
    String found = peek(pattern);
    offset += found.length();
    return found;
  }

  private boolean accept(String symbol) {
    take(BLANKS);
    boolean isThere = text.startsWith(symbol, offset);
    offset += isThere ? symbol.length() : 0;
    return isThere;
  }

  private void expect(String symbol) {
    if (!accept(symbol)) {
      throw unexpected("`" + symbol + "`");
    }
  }

  private MalformedException ambiguousComma() {
    return complaint(
        "a comma between digits may be a thousands or decimal mark."
            + " Write a number with none, and a space after each comma between two");
  }

  private MalformedException unexpected(String wanted) {
    if (offset == text.length()) {
      return complaint("expected " + wanted + ", but the text ends");
    }
    String found = Character.toString(text.codePointAt(offset));
    String hint =
        switch (found) {
          case "-", "/", ":", "+", "*" ->
              ". An argument is a literal: nothing is worked out, and a time is in milliseconds since 1970";
          case ",", "." -> ". A number is whole, and has no thousands marks";
          case "\"", "`" -> ". Is a quote never closed, or a comma missing?";
          case "“", "”", "'", "‘" -> "; text goes in straight double quotes";
          default -> "";
        };
    return complaint("expected " + wanted + ", but found `" + found + "`" + hint);
  }

  private MalformedException complaint(String message) {
    long line = 1 + text.chars().limit(offset).filter(each -> each == '\n').count();
    int column = 1 + text.codePointCount(text.lastIndexOf('\n', offset - 1) + 1, offset);
    return new MalformedException("at " + line + ":" + column + ": " + message);
  }
}
