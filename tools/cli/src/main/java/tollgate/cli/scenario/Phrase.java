package tollgate.cli.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A piece of a scenario, in which patterns see neither into quotes nor into brackets. */
record Phrase(String text) {
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"");
  private static final String HIDDEN = "\0";

  Phrase {
    text = text.strip();
  }

  /** As long as the text, with what stands between quotes hidden. */
  static String unquoted(String text) {
    return QUOTED
        .matcher(text)
        .replaceAll(it -> '"' + HIDDEN.repeat(it.group().length() - 2) + '"');
  }

  /** How a character changes the depth of brackets. */
  static int nesting(int character) {
    return "([{".indexOf(character) >= 0 ? 1 : ")]}".indexOf(character) >= 0 ? -1 : 0;
  }

  /** The groups, if the whole matches. One that took no part is empty. */
  Optional<List<Phrase>> match(String pattern) {
    Matcher matcher = Pattern.compile(pattern, Pattern.DOTALL).matcher(outline());
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        IntStream.rangeClosed(1, matcher.groupCount())
            .mapToObj(
                i -> matcher.start(i) < 0 ? "" : text.substring(matcher.start(i), matcher.end(i)))
            .map(Phrase::new)
            .toList());
  }

  List<Phrase> split(char separator) {
    List<Phrase> parts = new ArrayList<>();
    String outline = outline() + separator;
    for (int from = 0; from < text.length(); ) {
      int until = outline.indexOf(separator, from);
      parts.add(new Phrase(text.substring(from, until)));
      from = until + 1;
    }
    return parts;
  }

  boolean isEmpty() {
    return text.isEmpty();
  }

  private String outline() {
    StringBuilder outline = new StringBuilder(unquoted(text));
    int depth = 0;
    for (int i = 0; i < outline.length(); i++) {
      int before = depth;
      depth += nesting(outline.charAt(i));
      if (before > 0 && depth > 0) {
        outline.setCharAt(i, HIDDEN.charAt(0));
      }
    }
    return outline.toString();
  }

  @Override
  public String toString() {
    return text;
  }
}
