package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import tollgate.kernel.Position;

/**
 * Where a program's source speaks of a caller: as {@code caller()}, or by a name that a {@code let}
 * gave to that. The two are one variable in the code, so only the text tells them apart.
 *
 * <p>The source is unchecked, but it is the author's own, and any text gives some answer.
 */
final class Mentions {
  private record Word(String text, int at) {}

  /** What each name stands for. One that is given inside braces ends with them. */
  private static final class Names {
    private record Hidden(int level, String name, int origin) {}

    private final Map<String, Integer> origins = new HashMap<>();
    private final Deque<Hidden> hidden = new ArrayDeque<>();
    private int level;

    int originOf(String name) {
      return origins.getOrDefault(name, Position.NONE);
    }

    void bind(String name, int origin) {
      hidden.push(new Hidden(level, name, originOf(name)));
      origins.put(name, origin);
    }

    void pass(String word) {
      level += word.equals("{") ? 1 : word.equals("}") ? -1 : 0;
      while (!hidden.isEmpty() && hidden.getFirst().level() > level) {
        Hidden outer = hidden.pop();
        origins.put(outer.name(), outer.origin());
      }
    }
  }

  private static final Set<String> AFTER_A_VALUE = Set.of("in", ";", "&");
  private static final Set<String> AFTER_A_STATEMENT = Set.of("|", "{", "}");
  private static final int MENTIONS_IN_A_STATEMENT_MAX = 32;

  /** For each mention, where its {@code caller()} was written. The end of a statement has none. */
  private final NavigableMap<Integer, Integer> origins = new TreeMap<>();

  Mentions(String source) {
    List<Word> words = words(source);
    Names names = new Names();
    int depth = 0;
    for (int i = 0; i < words.size(); i++) {
      Word word = words.get(i);
      depth += word.text().equals("(") ? 1 : word.text().equals(")") ? -1 : 0;
      names.pass(word.text());
      boolean isCall = word.text().equals("caller") && text(words, i + 1).equals("(");
      int origin = isCall ? word.at() : names.originOf(word.text());
      boolean isArrow = text(words, i - 2).equals("<") && text(words, i - 1).equals("-");
      if (origin == Position.NONE) {
        if (depth == 0 && AFTER_A_STATEMENT.contains(word.text())) {
          origins.put(word.at(), Position.NONE);
        }
      } else if ((isArrow || text(words, i - 1).equals("="))
          && depth == 0
          && AFTER_A_VALUE.contains(text(words, i + (isCall ? 3 : 1)))) {
        names.bind(text(words, i - (isArrow ? 3 : 2)), origin);
      } else {
        origins.put(word.at(), origin);
      }
    }
  }

  /**
   * Where the {@code caller()} was written that one mention in a statement stands for, or {@link
   * Position#NONE}.
   *
   * @param index counts only the mentions that were written from {@code firstOrigin} on
   */
  int origin(int statementAt, int index, int firstOrigin) {
    Iterator<Integer> following = origins.tailMap(statementAt).values().iterator();
    int passed = 0;
    for (int i = 0; i < MENTIONS_IN_A_STATEMENT_MAX && following.hasNext(); i++) {
      int origin = following.next();
      if (origin == Position.NONE || (origin >= firstOrigin && passed++ == index)) {
        return origin;
      }
    }
    return Position.NONE;
  }

  private static String text(List<Word> words, int index) {
    return index < 0 || index >= words.size() ? "" : words.get(index).text();
  }

  /** Identifiers, strings and single signs, without the comments. */
  private static List<Word> words(String source) {
    List<Word> words = new ArrayList<>();
    int line = 1;
    int column = 1;
    for (int start = 0; start < source.length(); ) {
      String text = source.substring(start, endOfWord(source, start));
      if (text.charAt(0) > ' ' && !text.startsWith("//") && !text.startsWith("/*")) {
        words.add(new Word(text, Position.of(line, column)));
      }
      for (int at = 0; at < text.length(); at = text.offsetByCodePoints(at, 1)) {
        char point = text.charAt(at);
        line += point == '\n' ? 1 : 0;
        column = point == '\n' ? 1 : column + 1;
      }
      start += text.length();
    }
    return words;
  }

  private static int endOfWord(String source, int start) {
    if (source.startsWith("//", start) || source.startsWith("/*", start)) {
      String closing = source.charAt(start + 1) == '/' ? "\n" : "*/";
      int found = source.indexOf(closing, start + 2);
      return found < 0 ? source.length() : found + closing.length();
    }
    int end = start + 1;
    if (source.charAt(start) == '"') {
      while (end < source.length() && source.charAt(end) != '"') {
        end += source.charAt(end) == '\\' ? 2 : 1;
      }
      return Math.min(end + 1, source.length());
    }
    while (isLetter(source.charAt(start))
        && end < source.length()
        && isLetter(source.charAt(end))) {
      end++;
    }
    return end;
  }

  /** By no table of Unicode's, which another JDK could change. */
  private static boolean isLetter(char c) {
    return c > 0x7f || c == '_' || c == '\'' || Character.isLetterOrDigit(c);
  }
}
