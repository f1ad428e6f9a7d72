package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;

/**
 * Reads the text of a printed or emitted value in a {@linkplain Notes#isTyped typed} receipt.
 *
 * <p>It is what Rholang prints, with a backslash before whatever could be misread: a string's or a
 * URI's own delimiter, a backslash, and bytes whose hexadecimal is empty or could be an Int. So no
 * two pieces of data have the same text.
 */
public final class ValueText {
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.?)", Pattern.DOTALL);
  private static final Pattern WORD = Pattern.compile("\\\\\\d*|-?[0-9a-f]+");
  private static final Pattern INT = Pattern.compile("-?\\d{1,19}");

  private final String text;
  private int at;

  private ValueText(String text) {
    this.text = text;
  }

  /** The data that a text stands for. Empty if the value held a name or a process. */
  public static Optional<Data> parse(String text) {
    ValueText in = new ValueText(text);
    try {
      return Optional.of(in.value(1)).filter(_ -> in.at == text.length());
    } catch (MalformedException | NumberFormatException notData) {
      return Optional.empty();
    }
  }

  /** The value as Rholang prints it. */
  public static String unescape(String text) {
    return text.indexOf('\\') < 0 ? text : ESCAPE.matcher(text).replaceAll("$1");
  }

  private Data value(int depth) {
    Require.that(depth <= Limits.VALUE_DEPTH_MAX, "a value is too deep");
    Supplier<Data> item = () -> value(depth + 1);
    if (take("Nil")) {
      return Data.NIL;
    } else if (take("true")) {
      return new Data.Bool(true);
    } else if (take("false")) {
      return new Data.Bool(false);
    } else if (take("\"")) {
      return new Data.Text(upTo("\""));
    } else if (take("`")) {
      return new Data.Uri(upTo("`"));
    } else if (take("[")) {
      return new Data.ListOf(items("]", item));
    } else if (take("(")) {
      return new Data.Tuple(items(")", item));
    } else if (take("Set(")) {
      return new Data.SetOf(items(")", item));
    } else if (take("{")) {
      return new Data.MapOf(items("}", () -> entry(item)));
    }
    return word();
  }

  private Data word() {
    Matcher matcher = WORD.matcher(text).region(at, text.length());
    Require.that(matcher.lookingAt(), "expected data");
    at = matcher.end();
    String word = matcher.group();
    return INT.matcher(word).matches()
        ? new Data.Int(Long.parseLong(word))
        : new Data.Blob(Bytes.fromHex(unescape(word)));
  }

  private Data.Entry entry(Supplier<Data> item) {
    Data key = item.get();
    Require.that(take(" : "), "expected a key's value");
    return new Data.Entry(key, item.get());
  }

  private <T> List<T> items(String close, Supplier<T> item) {
    List<T> items = new ArrayList<>();
    while (!take(close)) {
      Require.that(items.isEmpty() || take(", "), "expected a comma");
      items.add(item.get());
    }
    return items;
  }

  private String upTo(String delimiter) {
    StringBuilder content = new StringBuilder();
    while (!take(delimiter)) {
      take("\\");
      Require.that(at < text.length(), "expected a closing delimiter");
      content.append(text.charAt(at++));
    }
    return content.toString();
  }

  private boolean take(String token) {
    boolean isNext = text.startsWith(token, at);
    at += isNext ? token.length() : 0;
    return isNext;
  }
}
