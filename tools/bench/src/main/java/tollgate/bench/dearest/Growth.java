package tollgate.bench.dearest;

import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Programs whose work lies outside their steps: in the merge, in loading and in setting timers.
 *
 * @param grown those that are ten times as large as usual
 */
public record Growth(boolean isService, Set<Dimension> grown) {
  /** Grown, most are near a limit. */
  public enum Dimension {
    CALLS(100),
    PROGRAMS(3),
    ARGUMENT_BYTES(2_000),
    OPEN_NAMES(3),
    NAME_NODES(40),
    LISTENERS(3),
    IMPORTS(3),
    SENDS(200),
    LITERAL_ITEMS(500),
    TIMERS(90),
    ELSE_TERMS(30),
    ELSE_DEPTH(3),
    METHODS(6);

    private final int usual;

    Dimension(int usual) {
      this.usual = usual;
    }

    boolean concerns(boolean isService) {
      return compareTo(OPEN_NAMES) < 0 || isService == (compareTo(TIMERS) >= 0);
    }
  }

  /** None grown, each alone, and each pair. */
  public static List<Growth> all(boolean isService) {
    List<Dimension> own =
        List.of(Dimension.values()).stream().filter(it -> it.concerns(isService)).toList();
    return IntStream.range(0, 1 << own.size())
        .filter(bits -> Integer.bitCount(bits) <= 2)
        .mapToObj(
            bits ->
                own.stream()
                    .filter(it -> (bits >> own.indexOf(it) & 1) != 0)
                    .collect(Collectors.toUnmodifiableSet()))
        .map(grown -> new Growth(isService, grown))
        .toList();
  }

  int of(Dimension dimension) {
    return grown.contains(dimension) ? 10 * dimension.usual : dimension.usual;
  }

  /** It passes calls on from the hub to each open name. */
  String listener(int number) {
    return "contract @\"hub\"(@x) = { %s }"
        .formatted(joined(of(Dimension.OPEN_NAMES), " | ", i -> openName(i) + "!(" + number + ")"));
  }

  /** A long loop, so the merge must search for deadlines. The rest never runs. */
  String plainCall(int number) {
    String list = "[" + joined(of(Dimension.LITERAL_ITEMS), ",", _ -> "Nil") + "]";
    String name = "(%s, height())".formatted(list);
    String sends =
        joined(of(Dimension.SENDS) / 100, " | ", _ -> "{" + joined(100, "|", _ -> "@n!()") + "}");
    return """
        param x, tag: String, turns: Nat
        %s
        new loop in {
          contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { @"hub"!(%d) } } | loop!(turns) |
          if (height() < 0) { let @n = %s in { %s } | for (<- @%3$s) { Nil } | %s | %s }
        }"""
        .formatted(
            joined(of(Dimension.IMPORTS), "\n", i -> "import c" + i + " = \"call/\" ++ tag"),
            number,
            name,
            sends,
            joined(of(Dimension.IMPORTS), " | ", i -> "c" + i + "!(())"),
            joined(of(Dimension.OPEN_NAMES), " | ", i -> openName(i) + "!(0)"));
  }

  /** Its method sets timers whose {@code else} never runs, and aborts. */
  String service(int number) {
    int depth = of(Dimension.ELSE_DEPTH);
    return """
        param k: Nat
        purse owner
        service "timers%d" ends by 9000000000000 to owner {
          private method tick() {}
          %s
          method go(b: Bool, x: Bytes<20000>, turns: List<Bool, 30>) {
            each _ in [%s] { each _ in turns { tick() at 8000000000000 else { %s } } }
            require b else "undone"
          }
          method deep(b: Bool) { %s%s%s }
        }"""
        .formatted(
            number,
            joined(
                of(Dimension.METHODS),
                "\n",
                i -> "method m" + i + "() { tick() at k else emit(k) }"),
            joined(of(Dimension.TIMERS) / 30, ",", _ -> "1"),
            tree(of(Dimension.ELSE_TERMS)),
            "tick() at k else { ".repeat(depth),
            tree(of(Dimension.ELSE_TERMS)),
            " }".repeat(depth));
  }

  String serviceCall(int number) {
    return """
        param x: Bytes<20000>
        purse wallet
        import service timers = "timers%d" from "timers.rho"
        atomic as wallet { timers.go(false, x, [%s]) }"""
        .formatted(number, joined(30, ",", _ -> "true"));
  }

  private String openName(int number) {
    String nested = "[".repeat(10) + "]".repeat(10);
    return "@[%d,%s]".formatted(number, joined(of(Dimension.NAME_NODES) / 10, ",", _ -> nested));
  }

  private static String tree(int leaves) {
    return leaves == 1
        ? "emit(k+k+k+k+k+k+k+k)"
        : "if(b){%s}else{%s}".formatted(tree(leaves / 2), tree(leaves - leaves / 2));
  }

  private static String joined(int count, String between, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(between));
  }

  @Override
  public String toString() {
    return (isService ? "service " : "plain ") + grown.stream().sorted().toList();
  }
}
