package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Writes a random program that moves money, names and code between deployments. Each name has a
 * {@link Kind}, so most of them prove, and their messages meet. All retire at {@code end}.
 */
final class RandomProgram {
  /** What is sent on a name. */
  enum Kind {
    BELL,
    CELL,
    BOX,
    /** A box's name. */
    PIPE,
    JOB;

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private record Channel(String name, Kind kind, boolean isOwn) {}

  /**
   * What is in scope.
   *
   * @param stacks those that are still in hand. Using one takes it out
   * @param mayDraw false under a contract or a quote
   */
  private record Scope(
      List<Channel> channels, List<String> data, List<String> stacks, boolean mayDraw, int depth) {
    Scope inner() {
      return with(stacks, mayDraw);
    }

    Scope repeated() {
      return with(new ArrayList<>(), false);
    }

    Scope with(List<String> inHand, boolean draws) {
      return new Scope(new ArrayList<>(channels), new ArrayList<>(data), inHand, draws, depth - 1);
    }
  }

  private final Random random;
  private final boolean strains;
  private int variables;

  private RandomProgram(Random random, boolean strains) {
    this.random = random;
    this.strains = strains;
  }

  /**
   * It publishes and imports one name of each of some kinds, as {@code kind.label() ++ suffix}.
   *
   * @param strains whether it also checks its callers, and hoards heavy and nested values
   */
  static String write(Random random, List<Kind> published, List<Kind> imported, boolean strains) {
    return new RandomProgram(random, strains).program(published, imported);
  }

  private String program(List<Kind> published, List<Kind> imported) {
    Scope root =
        new Scope(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), true, 2 + below(3));
    StringBuilder text = new StringBuilder();
    text.append("param own: String, other: String, to: Address, x, n: Nat, end: Int\n");
    text.append("purse wallet\n");
    List<String> parts = new ArrayList<>();
    for (Kind kind : imported) {
      text.append("import far%1$s = \"%1$s\" ++ other\n".formatted(kind.label()));
      root.channels.add(new Channel("far" + kind.label(), kind, false));
    }
    Stream.of(Kind.values()).forEach(it -> root.channels.add(new Channel(it.label(), it, true)));
    parts.add("box!(0, ()) | pot!(0, ()) | shelf!({}) | contract bin(_) = { Nil }");
    if (strains) {
      parts.add("contract log() = { out!(caller()) }");
    }
    for (Kind kind : published) {
      parts.add("publish my%1$s as \"%1$s\" ++ own".formatted(kind.label()));
      parts.add(contract(new Channel("my" + kind.label(), kind, true), root));
    }
    if (!published.isEmpty()) {
      parts.add("drain!() at %s | for (<- drain) { %s }".formatted(time(), pool(root.inner())));
    }
    for (Kind kind : imported) {
      parts.add(send(new Channel("far" + kind.label(), kind, false), root));
    }
    Stream.generate(() -> process(root)).limit(below(4)).forEach(parts::add);
    parts.add(
        oneOf(
            "for (<- never) { Nil } until end else { retire() }",
            "never!() at end | for (<- never) { retire() }"));
    text.append(
        "new bell, cell, box, pipe, job, pot, shelf, bin, drain, never, out(`rho:io:stdout`)");
    text.append(strains ? ", log" : "");
    published.forEach(kind -> text.append(", my").append(kind.label()));
    return text.append(" in {\n").append(String.join(" |\n", parts)).append("\n}").toString();
  }

  private String process(Scope scope) {
    if (strains && scope.mayDraw && below(6) == 0) {
      return hoard();
    }
    if (scope.depth <= 0) {
      return below(2) == 0 ? send(pick(scope.channels), scope) : effect(scope);
    }
    return oneOf(
        () -> send(pick(scope.channels), scope),
        () -> send(pick(scope.channels), scope) + " at " + time(),
        () -> effect(scope),
        () -> process(scope.inner()) + " | " + process(scope.inner()),
        () -> process(scope.inner()) + " | " + process(scope.inner()),
        () -> receive(scope),
        () -> receive(scope),
        () -> contract(pick(own(scope)), scope),
        () -> fresh(scope.inner()),
        () -> stash(scope),
        () -> pool(scope.inner()),
        () -> pool(scope.inner()),
        () -> shelve(scope.inner()),
        () -> branch("if (" + number(scope) + " > 3)", scope),
        () -> branch("try", scope),
        () -> split(scope.inner()),
        () -> loop(scope),
        () -> funded(scope));
  }

  /** Asks who is calling, publishes much, and then calls a contract that asks again. */
  private String vet() {
    return "if (caller() == deployer()) { Nil } else { %slog!() }"
        .formatted("emit(x) | ".repeat(1 + below(6)));
  }

  /** Parks copies of a value that is wide, and wrapped many times, and later passes over them. */
  private String hoard() {
    boolean isQuote = below(2) == 0;
    return """
      new %1$swiden, %1$swrap, %1$skeep, %1$sheap in {
        contract %1$swiden(@i, p) = { if (i > 0) { %1$swiden!(i - 1, %2$s) } else { %1$swrap!(%4$d, *p) } } |
        contract %1$swrap(@i, p) = { if (i > 0) { %1$swrap!(i - 1, %3$s) } else { %1$skeep!(%5$d, *p) } } |
        contract %1$skeep(@i, p) = {
          if (i > 0) { %1$sheap!(*p, *p) | %1$skeep!(i - 1, *p) }
          else {
            for (<- never) { Nil } until now() + 100 else {
              for (@%6$s, @seen <- %1$sheap) { out!(seen == *p) } until end else { Nil }
            }
          }
        } |
        %1$swiden!(%7$d, %8$s)
      }"""
        .formatted(
            variable(),
            isQuote ? "{ *p | *p }" : "[*p, *p]",
            isQuote ? oneOf("{ *p | 1 }", "{ *p | 1 }", "{ @1!(*p) }") : "[*p]",
            10 + below(40),
            8 + below(24),
            oneOf("_", "0", "{ 0 | _ }", "[0]"),
            7 + below(3),
            isQuote ? "{ 1 | 2 | 3 | 4 | 5 | 6 | @0!(*bell) }" : "[[[*bell]]]");
  }

  private String effect(Scope scope) {
    return oneOf(
        () -> "deposit(%s, %s)".formatted(stack(scope), address()),
        () -> "deposit(%s, %s)".formatted(stack(scope), address()),
        () -> "emit(%s, %s)".formatted(address(), data(scope)),
        () -> "out!(" + data(scope) + ")",
        () -> "out!(7 / (" + number(scope) + " % 2))",
        () -> below(3) == 0 ? "retire()" : "Nil");
  }

  private String send(Channel channel, Scope scope) {
    return channel.name
        + switch (channel.kind) {
          case BELL -> "!()";
          case CELL -> (below(24) == 0 ? "!!(" : "!(") + data(scope) + ")";
          case BOX -> "!(%s, %s)".formatted(number(scope), stack(scope));
          case PIPE -> "!(*" + pick(ofKind(Kind.BOX, own(scope))).name + ")";
          case JOB -> "!({ " + process(scope.repeated()) + " })";
        };
  }

  private String receive(Scope scope) {
    Scope inner = scope.inner();
    List<String> before = new ArrayList<>(scope.stacks);
    List<String> body = new ArrayList<>();
    Channel first = listened(scope);
    boolean peeks = first.kind == Kind.CELL && below(5) == 0;
    String binds = bind(first, peeks ? "<<-" : "<-", inner, body);
    if (!peeks && below(4) == 0) {
      binds += " & " + bind(listened(scope), "<-", inner, body);
    }
    body.add(process(inner));
    String text = "for (%s) { %s }".formatted(binds, String.join(" | ", body));
    if (below(3) == 0) {
      text += " until %s else { %s }".formatted(time(), process(scope.with(before, false)));
    }
    scope.stacks.clear();
    return text;
  }

  private String contract(Channel channel, Scope scope) {
    Scope inner = scope.repeated();
    inner.channels.remove(channel);
    inner.channels.add(new Channel("@\"board\"", Kind.CELL, false));
    List<String> body = new ArrayList<>();
    String binds = bind(channel, "<=", inner, body);
    if (below(5) == 0) {
      binds += " & " + bind(listened(scope), "<=", inner, body);
    }
    if (strains && channel.name.startsWith("my")) {
      body.addFirst(vet());
    }
    body.add(channel.kind == Kind.BOX && below(2) == 0 ? pool(inner) : process(inner));
    return "for (%s) { %s }".formatted(binds, String.join(" | ", body));
  }

  /** Puts the fields in scope, and adds to a body what uses a name or code at once. */
  private String bind(Channel channel, String arrow, Scope inner, List<String> body) {
    String name = variable();
    String fields =
        switch (channel.kind) {
          case BELL -> "";
          case CELL -> below(6) == 0 ? "@1" : "@" + added(name, inner.data);
          case BOX -> "@%s, @%s: Stack".formatted(name, added(variable(), inner.stacks));
          case PIPE -> {
            body.add(
                send(added(new Channel(name, Kind.BOX, below(3) == 0), inner.channels), inner));
            yield name + ": Name<5000>";
          }
          case JOB -> {
            body.add("*" + name);
            yield name + ": Proc<50000>";
          }
        };
    return fields + " " + arrow + " " + channel.name;
  }

  private Channel listened(Scope scope) {
    return below(8) == 0 ? new Channel("@\"board\"", Kind.CELL, true) : pick(own(scope));
  }

  private String fresh(Scope inner) {
    Channel made =
        added(new Channel(variable(), pick(List.of(Kind.values())), true), inner.channels);
    String first = send(made, inner);
    return "new %s in { %s | %s }".formatted(made.name, first, process(inner));
  }

  /** Puts a stack on a name that stays in reach for a while. */
  private String stash(Scope scope) {
    return "new %1$s in { %1$s!(%2$s) | %3$s!(*%1$s) at %4$s }"
        .formatted(variable(), stack(scope), oneOf("cell", "bin", "bin"), time());
  }

  /** Takes the shared pot, adds to it, and puts it back or loses it. */
  private String pool(Scope inner) {
    String all = variable();
    String added = "join(%s, %s)".formatted(all, stack(inner));
    String text =
        "for (_, @%s: Stack <- pot) { %s }"
            .formatted(
                all,
                below(3) > 0
                    ? "pot!(0, %s) | %s".formatted(added, process(inner))
                    : "let @%s <- %s in { %s }"
                        .formatted(
                            added(variable(), inner.stacks),
                            added,
                            below(2) == 0
                                ? stash(inner)
                                : send(pick(ofKind(Kind.BOX, inner.channels)), inner)));
    inner.stacks.clear();
    return text;
  }

  /** Keeps a name in a map, or forgets it. */
  private String shelve(Scope inner) {
    String map = variable();
    String change =
        oneOf(
            () -> "set(%s, *%s)".formatted(data(inner), pick(inner.channels).name),
            () -> "set(%s, { %s })".formatted(data(inner), process(inner.repeated())),
            () -> "delete(%s)".formatted(data(inner)));
    return "for (@%1$s: Map <- shelf) { shelf!(%1$s.%2$s) }".formatted(map, change);
  }

  private String branch(String head, Scope scope) {
    List<String> other = new ArrayList<>(scope.stacks);
    String first = process(scope.inner());
    String second = process(scope.with(other, scope.mayDraw));
    scope.stacks.retainAll(other);
    return "%s { %s } else { %s }".formatted(head, first, second);
  }

  private String split(Scope inner) {
    String whole = variable();
    String stack = stack(inner);
    List<String> outer = List.copyOf(inner.stacks);
    String text =
        "let @%1$s <- %2$s in split %1$s at %3$s into %4$s, %5$s { %6$s | %7$s } else { Nil }"
            .formatted(
                whole,
                stack,
                number(inner),
                added(variable(), inner.stacks),
                added(variable(), inner.stacks),
                process(inner),
                process(inner));
    inner.stacks.retainAll(outer);
    return text;
  }

  private String funded(Scope scope) {
    return "let @%1$s <- %2$s in {%% %3$s %%}[%1$s] else { Nil }"
        .formatted(variable(), stack(scope), process(scope.repeated()));
  }

  private String loop(Scope scope) {
    Scope inner = scope.repeated();
    String turn = below(2) == 0 ? "Nil" : process(inner.inner());
    return "new %1$s in { contract %1$s(@i) = { if (i > 0) { %2$s | %1$s!(i - 1) } } | %1$s!(%3$s) }"
        .formatted(variable(), turn, turn.equals("Nil") ? "300" : oneOf("3", "n"));
  }

  private String stack(Scope scope) {
    if (!scope.stacks.isEmpty() && below(8) > 0) {
      String held = scope.stacks.removeLast();
      return below(8) == 0 ? "rehome(%s, %s)".formatted(held, address()) : held;
    }
    return scope.mayDraw ? oneOf("draw(wallet, n)", "draw(wallet, 1)", "draw(payer, 200)") : "()";
  }

  private String data(Scope scope) {
    return scope.data.isEmpty() || below(2) == 0
        ? oneOf("1", "x", "n", "[x, x]", "to", "caller()")
        : pick(scope.data);
  }

  private String number(Scope scope) {
    return scope.stacks.isEmpty() || below(2) == 0
        ? oneOf("1", "n", "height()")
        : "count(" + pick(scope.stacks) + ")";
  }

  private String address() {
    return oneOf("to", "caller()", "deployer()", "to.slice(1, 32) ++ to.slice(0, 1)");
  }

  private String time() {
    return oneOf("0", "now() + 50", "now() + 100 * n", "end");
  }

  private static List<Channel> own(Scope scope) {
    return scope.channels.stream().filter(Channel::isOwn).toList();
  }

  private List<Channel> ofKind(Kind kind, List<Channel> channels) {
    List<Channel> found = channels.stream().filter(it -> it.kind == kind).toList();
    return found.isEmpty() ? List.of(new Channel(kind.label(), kind, true)) : found;
  }

  private String variable() {
    return "v" + variables++;
  }

  private static <T> T added(T item, List<T> list) {
    list.add(item);
    return item;
  }

  private String oneOf(String... choices) {
    return pick(List.of(choices));
  }

  @SafeVarargs
  private String oneOf(Supplier<String>... choices) {
    return choices[below(choices.length)].get();
  }

  private <T> T pick(List<T> items) {
    return items.get(below(items.size()));
  }

  private int below(int bound) {
    return random.nextInt(bound);
  }
}
