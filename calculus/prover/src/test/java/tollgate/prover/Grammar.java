package tollgate.prover;

import static java.util.Map.entry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes random programs from a grammar of the whole language: timers, deadlines, stacks, joins,
 * quotes and all. Their variables are in scope, and nothing else about them need make sense.
 */
final class Grammar {
  /** The source that {@code import} reads. */
  static final String PUBLISHER =
      """
      new open in { publish open | contract open(@n: Nat, ret) = { new till in {
        ret!(*till, till!(3)) | contract till(@k) = { if (k > 0) till!(k - 1) } } } }""";

  /**
   * Each {@code <rule>} is expanded, and the first choice of each ends soonest. {@code <+kind>}
   * binds a variable for the processes after it, and {@code <$kind>} uses one.
   */
  private static final Map<String, List<String>> RULES =
      Map.ofEntries(
          entry(
              "P",
              List.of(
                  "Nil",
                  "<send>",
                  "<send>",
                  "<send>",
                  "<timer>",
                  "<timer>",
                  "<P> | <P>",
                  "<P> | <P>",
                  "if (<test>) { <P> }",
                  "if (<test>) { <P> } else { <P> }",
                  "<for>",
                  "<for>",
                  "match <any> { <case> <case> }",
                  "let @<+n> <- <N> in { <P> }",
                  "new <+c> in { <P> }",
                  "try { <P> } else { <P> }",
                  "<loop>",
                  "<stacks>",
                  "<effect>",
                  "{% <P> %}[<S>] else { <P> }",
                  "*<$c>",
                  "<$c>!?(<any>); <P>",
                  "open!(<N>, *<$c>)")),
          entry(
              "send",
              List.of(
                  "<$c>!()",
                  "<$c>!(<N>)",
                  "<$c>!(<N>)",
                  "<$c>!(<N>, <L>)",
                  "<$c>!(<N>, <S>)",
                  "<name>!(<any>)",
                  "<name>!(<any>, <any>)",
                  "<$c>!!(<any>)",
                  "out!(<any>)")),
          entry(
              "timer",
              List.of(
                  "<$c>!() at <time>",
                  "<$c>!(<N>) at <time>",
                  "<$c>!(<N>, <L>) at <time>",
                  "<$c>!(<N>, <S>) at <time>")),
          entry("time", List.of("end", "now()", "now() + 1000", "now() + <$n>", "<N>")),
          entry(
              "for",
              List.of(
                  "for (<bind>) { <P> }",
                  "for (<bind>) { <P> } until <time> else { Nil }",
                  "for (<- <$c>) { <P> } until <time> else { <P> }",
                  "for (<- <$c> & @<+n> <- <$c>) { <P> }",
                  "for (@<+n> <- <$c>) { <P> }",
                  "for (@<+n> <- <$c>) { <P> }",
                  "for (@<+n>, @<+l> <- <$c>) { <P> }",
                  "for (@<+n>, @<+s> <- <$c>) { <P> }",
                  "for (@<+n> <<- <$c>) { <P> }",
                  "for (<+c>, @<+n> <- <name>) { <P> }",
                  "for (<+c>: Name<9> <- <$c>) { <P> }",
                  "for (...@<+l> <- <$c>) { <P> }",
                  "for (@<+n> <= <$c> & @<+n>, @<+l> <= <$c>) { <P> }")),
          entry(
              "bind",
              List.of(
                  "<- <$c>",
                  "_ <- <name>",
                  "@<pattern> <- <$c>",
                  "@=<$n>, _ <- <$c>",
                  "_ <- <$c>?!",
                  "_ <- <$c>!?(<N>)")),
          entry(
              "loop",
              List.of(
                  "contract <$c>() = { <turn> }",
                  "contract <$c>(@<+n>) = { <turn> }",
                  "contract <$c>(@<+n>: Nat) = { <turn> }",
                  "upgradable<9> contract a(@<+n>) keeps b = { <P> }",
                  "contract <$c>(@<+n>, @<+l>) = { <turn> }",
                  "contract <$c>(@<+n>, @<+s>: Stack) = { <turn> }",
                  "contract <name>(<+c>, @<+n>: Proc<9>) = { <P> }")),
          entry(
              "turn",
              List.of(
                  "<send>",
                  "<P>",
                  "<P>",
                  "if (<test>) { <timer> }",
                  "if (<test>) { <P> | <send> } else { <P> }",
                  "if (<test>) { <P> | <timer> }",
                  "for (@<+n> <- <$c>) { if (<test>) { <send> | <timer> } else { <P> } }",
                  "match <$l> { [<+n> ...<+l>] => { <P> | <send> } }")),
          entry(
              "stacks",
              List.of(
                  "deposit(<S>, payer)",
                  "let @<+s> <- <S> in { <P> }",
                  "let @part <- <S> in split part at <N> into <+s>, <+s> { <P> } else { Nil }")),
          entry(
              "effect",
              List.of(
                  "retire()",
                  "emit(<any>)",
                  "emit(caller(), <any>)",
                  "lookup!(<any>, *<$c>)",
                  "hash!(<any>, *<$c>)")),
          entry(
              "case",
              List.of(
                  "_ => Nil",
                  "<pattern> => { <P> }",
                  "[<+n> ...<+l>] => { <P> }",
                  "(<+n>, <+c>) => { <P> }",
                  "<+n> /\\ Int => { <P> }")),
          entry(
              "pattern",
              List.of(
                  "_",
                  "0",
                  "[]",
                  "Nil",
                  "true",
                  "{\"k\": _ ..._}",
                  "Set(1 ..._)",
                  "~<pattern>",
                  "{_!(_) | _}",
                  "(<pattern>, <pattern>)")),
          entry(
              "test",
              List.of(
                  "true",
                  "<N> <cmp> <N>",
                  "<$n> <cmp> <N>",
                  "<$n> > 0",
                  "now() <cmp> <$n>",
                  "now() < end",
                  "(<test>) and (<test>)",
                  "(<test>) or (<test>)",
                  "not (<test>)",
                  "<$l> != []",
                  "<any> matches <pattern>")),
          entry("cmp", List.of("<", "<=", ">", ">=", "==", "!=")),
          entry(
              "N",
              List.of(
                  "<$n>",
                  "<$n>",
                  "<$n> - 1",
                  "<$n> + 1",
                  "<$n> - step",
                  "<$n> + 1000",
                  "0",
                  "7",
                  "-1",
                  "9223372036854775807",
                  "(<N> <op> <N>)",
                  "<$l>.length()",
                  "now() + <$n>",
                  "sum(rows)",
                  "<$l>.nth(<N>)")),
          entry(
              "draw",
              List.of(
                  "()",
                  "draw(payer, step * end / 100)",
                  "draw(payer, <N>)",
                  "draw(payer, <N>, step)")),
          entry("op", List.of("+", "-", "*", "/", "%")),
          entry(
              "L",
              List.of(
                  "<$l>",
                  "<$l>",
                  "[]",
                  "[<any>, <any>]",
                  "<L> ++ <L>",
                  "<$l>.slice(1, <N>)",
                  "<$l>.toSet().toList()")),
          entry(
              "S",
              List.of(
                  "()",
                  "<$s>",
                  "<$s>",
                  "<draw>",
                  "join(<S>, <S>)",
                  "[<S>].nth(0)",
                  "rehome(<S>, deployer())")),
          entry(
              "name",
              List.of("<$c>", "<$c>", "@\"open\"", "@<$n>", "@(1, <$n>)", "@{bundle+{*<$c>}}")),
          entry(
              "any",
              List.of(
                  "Nil",
                  "<N>",
                  "<N>",
                  "<L>",
                  "*<$c>",
                  "\"text\"",
                  "(<any>, <any>)",
                  "{<any>: <any>}",
                  "{ <P> }",
                  "<S>",
                  "<test>",
                  "*out",
                  "*hash")));

  private static final Pattern HOLE = Pattern.compile("<([+$]?)([A-Za-z]+)>");

  private final Random random;
  private final Map<String, List<String>> scope = new HashMap<>();
  private int variables;
  private int contracts;

  Grammar(long seed) {
    random = new Random(new Random(seed).nextLong());
    Map.of(
            "n",
            List.of("end", "step"),
            "l",
            List.of("rows"),
            "c",
            List.of("a", "b"),
            "s",
            List.of("pot"))
        .forEach((kind, names) -> scope.put(kind, new ArrayList<>(names)));
  }

  String program() {
    String parts = random.nextBoolean() ? "<loop> |\n<P>" : "<loop> |\n<loop> |\n<timer> |\n<P>";
    return """
        param end: Int, step: Nat, rows: List
        import open from "publisher"
        new a, b, out(`rho:io:stdout`), lookup(`rho:registry:lookup`), hash(`rho:crypto:sha256Hash`) in {
        %s
        let @pot <- draw(payer, step) in {
        %s
        } }"""
        .formatted(random.nextInt(3) == 0 ? "publish a |" : "", expand(parts, 5));
  }

  private String expand(String choice, int depth) {
    Map<String, List<String>> outer = new HashMap<>();
    scope.forEach((kind, names) -> outer.put(kind, List.copyOf(names)));
    boolean repeats = choice.contains("contract") || choice.contains(" <= <$c>");
    if (repeats) {
      scope.get("s").clear();
      contracts++;
    }
    List<String> pending = new ArrayList<>();
    String text =
        HOLE.matcher(choice)
            .replaceAll(
                hole ->
                    Matcher.quoteReplacement(fill(hole.group(1), hole.group(2), depth, pending)));
    contracts -= repeats ? 1 : 0;
    // A stack that was used stays out of scope.
    scope.forEach((kind, names) -> names.retainAll(outer.get(kind)));
    return text;
  }

  private String fill(String mark, String word, int depth, List<String> pending) {
    if (mark.equals("+")) {
      pending.add(word + variables++);
      return pending.getLast();
    }
    if (mark.equals("$")) {
      List<String> names = scope.get(word);
      if (word.equals("s")) {
        return names.isEmpty()
            ? "()"
            : random.nextInt(20) == 0 ? names.getLast() : names.removeLast();
      }
      return random.nextBoolean() ? names.getLast() : names.get(random.nextInt(names.size()));
    }
    while (!pending.isEmpty() && List.of("P", "turn", "test").contains(word)) {
      String name = pending.removeFirst();
      scope.get(name.substring(0, 1)).add(name);
    }
    List<String> choices = RULES.get(word);
    if (word.equals("draw") && contracts > 0 && depth > 0) {
      return expand(random.nextBoolean() ? choices.getFirst() : choices.getLast(), depth - 1);
    }
    return expand(choices.get(depth <= 0 ? 0 : random.nextInt(choices.size())), depth - 1);
  }
}
