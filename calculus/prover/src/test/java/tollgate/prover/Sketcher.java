package tollgate.prover;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Writes random, well-scoped programs whose contracts count, walk lists and call each other. */
final class Sketcher {
  private final Random random;
  private final List<String> numbers = new ArrayList<>(List.of("size"));
  private final List<String> lists = new ArrayList<>(List.of("rows"));
  private int variables;

  Sketcher(long seed) {
    random = new Random(seed);
  }

  String program() {
    List<String> parts = new ArrayList<>(List.of(send(), send()));
    for (String name : List.of("a", "b", "c")) {
      parts.add(binding("contract " + name + "(@%s, @%s) = { %s }", 3));
    }
    return "param size: Int, rows: List\nnew a, b, c, q, r in {\n"
        + String.join(" |\n", parts)
        + "\n}";
  }

  /** Fills a form in with a new number, a new list and a process that may use them. */
  private String binding(String form, int depth) {
    numbers.add("n" + variables);
    lists.add("xs" + variables++);
    String body = process(depth);
    return String.format(form, numbers.removeLast(), lists.removeLast(), body);
  }

  private String process(int depth) {
    return switch (depth == 0 ? random.nextInt(2) : random.nextInt(11)) {
      case 0 -> "Nil";
      case 1 -> send();
      case 2 -> process(depth - 1) + " | " + process(depth - 1);
      case 3, 4 ->
          "if (%s) { %s } else { %s }".formatted(test(), process(depth - 1), process(depth - 1));
      case 5 ->
          "match %s { %s => Nil _ => { %s } }"
              .formatted(recent(numbers), random.nextInt(2), process(depth - 1));
      case 6, 7 ->
          binding("match " + recent(lists) + " { [] => Nil [%s ...%s] => { %s } }", depth - 1);
      case 8 ->
          binding(
              "for (@%s, @%s " + pick("<-", "<-", "<<-") + " " + pick("q", "r") + ") { %s }",
              depth - 1);
      case 9 ->
          binding(
              "let @%s <- " + number().replace("%", "%%") + " & @%s <- " + list() + " in { %s }",
              depth - 1);
      default -> "try { %s } else { %s }".formatted(process(depth - 1), process(depth - 1));
    };
  }

  private String send() {
    return "%s!(%s, %s)".formatted(pick("a", "b", "c", "q", "r"), number(), list());
  }

  private String test() {
    return switch (random.nextInt(8)) {
      case 0 -> "(" + test() + pick(") and (", ") or (") + test() + ")";
      case 1 -> recent(lists) + pick(" == []", " != []", ".length() > 0");
      default ->
          recent(numbers)
              + pick(" < ", " <= ", " > ", " >= ", " == ", " != ")
              + pick("0", "1", "9", number());
    };
  }

  private String number() {
    String n = recent(numbers);
    return pick(
        n,
        n + " - 1",
        n + " - 1",
        n + " + 1",
        n + " - 2",
        "5",
        n + " % 4",
        recent(lists) + ".length()",
        n + " + " + recent(numbers));
  }

  private String list() {
    String xs = recent(lists);
    return pick(
        xs, xs, xs, "[1, 2, 3]", xs + " ++ [1]", xs + ".slice(1, 99)", xs + " ++ " + recent(lists));
  }

  private String recent(List<String> names) {
    return random.nextInt(4) == 0 ? names.get(random.nextInt(names.size())) : names.getLast();
  }

  private String pick(String... options) {
    return options[random.nextInt(options.length)];
  }
}
