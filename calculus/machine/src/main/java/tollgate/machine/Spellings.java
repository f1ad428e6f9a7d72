package tollgate.machine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Body;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;

/**
 * What a program's source calls its names. Compiled code has no words, so they are read where it
 * sends, and after {@code keeps}. A run numbers its names in the order that it makes them, which
 * the code tells until its first activation makes one in a branch.
 */
final class Spellings {
  /** The index of no name. */
  static final int UNKNOWN = -1;

  private static final int WORD_CHARS_MAX = 64;
  private static final java.util.regex.Pattern IDENTIFIER =
      java.util.regex.Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_']*");
  private static final int HEAD_CHARS_MAX = 2_000;
  private static final java.util.regex.Pattern COMMENT =
      java.util.regex.Pattern.compile("//[^\\n]*|(?s)/\\*.*?(?:\\*/|\\z)");
  private static final java.util.regex.Pattern KEEPS =
      java.util.regex.Pattern.compile("\\)\\s*keeps\\s");

  private final List<String> source;
  private final Map<Long, SequencedSet<String>> byIndex = new TreeMap<>();
  private final Set<String> untraced = new HashSet<>();
  private long nextIndex;

  /** How a piece of code comes to run. */
  private enum Path {
    SURELY,
    PERHAPS,
    LATER;

    Path inBranch() {
      return this == SURELY ? PERHAPS : this;
    }
  }

  private Spellings(List<String> source) {
    this.source = source;
  }

  Spellings(Program program) {
    this(program.source().lines().toList());
    Header header = program.header();
    int slot = header.firstDrawSlot() - header.opens().size() - header.publications().size();
    walk(program.body(), withNames(Map.of(), slot, header.publications().size()), Path.SURELY);
  }

  /** The words for what a receive has captured, whose indexes are its slots. */
  Spellings ofCaptures(Proc.Receive receive) {
    Spellings captures = new Spellings(source);
    Map<Integer, Long> slots = captures.withNames(Map.of(), 0, receive.body().captures().size());
    captures.walk(receive.body().proc(), slots, Path.LATER);
    return captures;
  }

  /** The words for the name of an index in the deployment's first run, if that is known. */
  SequencedSet<String> of(long index) {
    return byIndex.getOrDefault(index, new LinkedHashSet<>());
  }

  List<Long> indexesOf(String word) {
    return byIndex.keySet().stream().filter(index -> of(index).contains(word)).toList();
  }

  /**
   * Whether the word stands only for the names of {@link #indexesOf}. A parameter or a name that is
   * made late may be any name of any run, so one such use of the word is enough to make it false.
   */
  boolean tellsEveryNameOf(String word) {
    return !untraced.contains(word);
  }

  Optional<String> wordAt(int at) {
    Matcher word = IDENTIFIER.matcher(textAt(at, WORD_CHARS_MAX));
    return word.lookingAt() ? Optional.of(word.group()) : Optional.empty();
  }

  private String textAt(int at, int charsMax) {
    int line = Position.line(at) - 1;
    String first = line >= 0 && line < source.size() ? source.get(line) : "";
    int from = 0;
    for (int column = 1; column < Position.column(at) && from < first.length(); column++) {
      from += Character.charCount(first.codePointAt(from));
    }
    StringBuilder text = new StringBuilder();
    for (; line >= 0 && line < source.size() && text.length() < charsMax; line++, from = 0) {
      String each = source.get(line);
      text.append(each, from, Math.min(each.length(), from + charsMax - text.length()));
      text.append('\n');
    }
    return text.toString();
  }

  /** The words after {@code keeps} in the head of the upgradable contract that begins there. */
  private List<String> keptAt(int at) {
    String head = COMMENT.matcher(textAt(at, HEAD_CHARS_MAX)).replaceAll(" ").split("=", 2)[0];
    String[] parts = KEEPS.split(head, 2);
    return parts.length < 2
        ? List.of()
        : IDENTIFIER.matcher(parts[1]).results().map(MatchResult::group).toList();
  }

  /** The names are the index in each slot that has a known one. */
  private void walk(Proc proc, Map<Integer, Long> names, Path path) {
    Proc.operandsOf(proc).forEach(operand -> walk(operand, names, path));
    switch (proc) {
      case Proc.Par par -> par.parts().forEach(part -> walk(part, names, path));
      case Proc.New fresh when path == Path.SURELY ->
          walk(fresh.body(), withNames(names, fresh.slot(), fresh.types().size()), path);
      case Proc.New fresh -> {
        loseCount(path);
        walk(fresh.body(), names, path);
      }
      case Proc.Send send -> wordAt(send.at()).ifPresent(word -> note(word, send, names));
      case Proc.Receive receive -> {
        Map<Integer, Long> captured = capturedBy(receive.body(), names);
        walk(receive.body().proc(), captured, Path.LATER);
        if (receive.deadline() != null) {
          walk(receive.deadline().otherwise(), captured, Path.LATER);
        }
      }
      case Proc.Match match -> {
        boolean isLet =
            match.cases().size() == 1 && match.cases().getFirst().pattern() instanceof Pattern.Bind;
        match.cases().forEach(it -> walk(it.body(), names, isLet ? path : path.inBranch()));
      }
      case Proc.Fund fund -> {
        walk(fund.body().proc(), capturedBy(fund.body(), names), Path.LATER);
        walkBranches(names, path, fund.otherwise());
      }
      case Proc.If branch -> walkBranches(names, path, branch.then(), branch.otherwise());
      case Proc.Try attempt -> walkBranches(names, path, attempt.attempt(), attempt.otherwise());
      case Proc.Split split -> walkBranches(names, path, split.enough(), split.tooFew());
      case Proc.Eval _, Proc.Deposit _, Proc.Emit _, Proc.Retire _ -> {}
    }
  }

  private void walkBranches(Map<Integer, Long> names, Path path, Proc... branches) {
    for (Proc branch : branches) {
      walk(branch, names, path.inBranch());
    }
  }

  private void walk(Expr expr, Map<Integer, Long> names, Path path) {
    switch (expr) {
      case Expr.Apply apply -> {
        apply.operands().forEach(operand -> walk(operand, names, path));
        if (apply.op() == Op.REGISTER) {
          loseCount(path);
        }
      }
      case Expr.Matches matches -> walk(matches.target(), names, path);
      case Expr.Quote quote ->
          walk(quote.body().proc(), capturedBy(quote.body(), names), Path.LATER);
      case Expr.Var _, Expr.Const _ -> {}
    }
  }

  private void note(String word, Proc.Send send, Map<Integer, Long> names) {
    if (word.equals("upgradable")) {
      noteKept(send, names);
    }
    call(indexOf(send.channel(), names), word);
  }

  /** Only a later version may send on the kept names. This send hands them to it, in order. */
  private void noteKept(Proc.Send send, Map<Integer, Long> names) {
    List<Expr> handed = send.arguments();
    List<String> words =
        handed.stream().allMatch(Expr.Var.class::isInstance) ? keptAt(send.at()) : List.of();
    for (int i = 0; words.size() == handed.size() && i < words.size(); i++) {
      call(indexOf(handed.get(i), names), words.get(i));
    }
  }

  private void call(@Nullable Long index, String word) {
    if (index == null) {
      untraced.add(word);
    } else {
      byIndex.computeIfAbsent(index, _ -> new LinkedHashSet<>()).add(word);
    }
  }

  private static @Nullable Long indexOf(Expr name, Map<Integer, Long> names) {
    return name instanceof Expr.Var variable ? names.get(variable.slot()) : null;
  }

  private void loseCount(Path path) {
    nextIndex = path == Path.LATER ? nextIndex : UNKNOWN;
  }

  private Map<Integer, Long> withNames(Map<Integer, Long> names, int firstSlot, int count) {
    if (nextIndex == UNKNOWN || count == 0) {
      return names;
    }
    Map<Integer, Long> more = new HashMap<>(names);
    for (int i = 0; i < count; i++) {
      more.put(firstSlot + i, nextIndex++);
    }
    return more;
  }

  private static Map<Integer, Long> capturedBy(Body body, Map<Integer, Long> names) {
    Map<Integer, Long> captured = new HashMap<>();
    for (int slot = 0; slot < body.captures().size(); slot++) {
      Long index = names.get(body.captures().get(slot));
      if (index != null) {
        captured.put(slot, index);
      }
    }
    return captured;
  }
}
