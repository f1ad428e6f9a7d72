package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.prover.flow.Origins.Site;

/** What lies at the end of a path into a term's value, such as a column of a map's entries. */
public record Part(Site whole, List<Step> path) {
  sealed interface Step {}

  /** Of a list, a tuple or a set. A negative index stands for any. */
  private record Item(int index) implements Step {}

  private record Key() implements Step {}

  /** Of a map, under a literal key or under any. */
  private record Under(@Nullable Data key) implements Step {}

  /** The collection that a pattern's items leave. */
  private record Rest() implements Step {}

  private static final Step ANY_ITEM = new Item(-1);

  /** Calls back with each variable inside a pattern's compounds, and the path to it. */
  static void forEachIn(Pattern pattern, List<Step> path, BiConsumer<Integer, List<Step>> found) {
    switch (pattern) {
      case Pattern.Bind bind when !path.isEmpty() -> found.accept(bind.slot(), path);
      case Pattern.And both -> {
        forEachIn(both.left(), path, found);
        forEachIn(both.right(), path, found);
      }
      case Pattern.Compound(Pattern.Form form, List<Pattern> items, Pattern rest) -> {
        for (int i = 0; i < items.size(); i++) {
          Step step =
              switch (form) {
                case LIST, TUPLE -> new Item(i);
                case MAP ->
                    i % 2 == 0
                        ? new Key()
                        : new Under(
                            items.get(i - 1) instanceof Pattern.Literal it ? it.value() : null);
                default -> ANY_ITEM;
              };
          forEachIn(items.get(i), joined(path, List.of(step)), found);
        }
        if (rest != null) {
          forEachIn(rest, joined(path, List.of(new Rest())), found);
        }
      }
      default -> {}
    }
  }

  /** Whether a term takes a part out of a collection. */
  public static boolean isRead(Expr term) {
    return term instanceof Expr.Apply(_, Op op, _)
        && (op == Op.GET || op == Op.GET_OR_ELSE || op == Op.NTH);
  }

  /** The same path, from a part of another value. What a pattern left is in that value too. */
  Part within(Part outer) {
    return outer.path.getLast() instanceof Rest && !path.isEmpty()
        ? new Part(outer.whole, joined(outer.path.subList(0, outer.path.size() - 1), loosely()))
        : new Part(outer.whole, joined(outer.path, path));
  }

  /** Where the part was one term earlier, or null if that cannot be told. */
  @Nullable List<Part> before(Flow flow) {
    if (isRead(whole.expr())) {
      Expr.Apply read = (Expr.Apply) whole.expr();
      Data key = read.operands().get(1) instanceof Expr.Const(Data literal) ? literal : null;
      Step step =
          read.op() != Op.NTH
              ? new Under(key)
              : key instanceof Data.Int(long index) ? new Item((int) index) : ANY_ITEM;
      return flow.mayBe(read.operands().getFirst(), Kind.BYTES) && read.op() == Op.NTH
          ? null
          : joined(
              List.of(operand(0, joined(List.of(step), path))),
              read.op() == Op.GET_OR_ELSE ? List.of(operand(2, path)) : List.of());
    }
    if (path.getFirst() instanceof Rest) {
      return path.size() == 1 ? null : List.of(new Part(whole, new Part(whole, tail()).loosely()));
    }
    return switch (whole.expr()) {
      case Expr.Const(Data literal) ->
          chosen(
              literal.children().stream().<Expr>map(Expr.Const::new).toList(),
              literal instanceof Data.MapOf);
      case Expr.Apply apply -> before(flow, flow.op(apply), apply.operands());
      default -> null;
    };
  }

  private @Nullable List<Part> before(Flow flow, Op op, List<Expr> operands) {
    Step first = path.getFirst();
    return switch (op) {
      case LIST, TUPLE, SET, MAP -> chosen(operands, op == Op.MAP);
      case PUT, INSERT ->
          joined(
              List.of(operand(0, path)),
              chosen(operands.subList(1, operands.size()), op == Op.PUT));
      case CONCAT, UNION -> List.of(operand(0, loosely()), operand(1, loosely()));
      case SLICE, TAKE, DELETE, DIFF -> List.of(operand(0, loosely()));
      case KEYS -> List.of(operand(0, joined(List.of(new Key()), tail())));
      case TO_LIST, TO_SET -> {
        List<Part> all = new ArrayList<>(List.of(operand(0, loosely())));
        if (path.size() == 1 || !(path.get(1) instanceof Item(int column))) {
          // A map's pairs are made here.
          yield flow.mayBe(operands.getFirst(), Kind.MAP) ? null : all;
        }
        List<Step> inside = path.subList(2, path.size());
        all.addAll(
            column == 1 ? List.of() : List.of(operand(0, joined(List.of(new Key()), inside))));
        all.addAll(
            column == 0
                ? List.of()
                : List.of(operand(0, joined(List.of(new Under(null)), inside))));
        yield all;
      }
      case TO_MAP ->
          List.of(
              operand(0, path),
              operand(
                  0, joined(List.of(ANY_ITEM, new Item(first instanceof Key ? 0 : 1)), tail())));
      default -> null;
    };
  }

  /** Those of a collection's parts that the first step may lead to. A map's alternate. */
  private List<Part> chosen(List<Expr> parts, boolean isMap) {
    return IntStream.range(0, parts.size())
        .filter(
            i ->
                switch (path.getFirst()) {
                  case Item(int index) -> !isMap && (index < 0 || index == i);
                  case Under(Data key) ->
                      isMap
                          && i % 2 == 1
                          && (key == null
                              || !(parts.get(i - 1) instanceof Expr.Const(Data other))
                              || other.equals(key));
                  default -> isMap && i % 2 == 0;
                })
        .mapToObj(i -> new Part(new Site(parts.get(i), whole.proc()), tail()))
        .toList();
  }

  private Part operand(int index, List<Step> inside) {
    return new Part(whole.operand(index), inside);
  }

  private List<Step> tail() {
    return path.subList(1, path.size());
  }

  /** The path into a collection whose items may have moved. */
  private List<Step> loosely() {
    return path.getFirst() instanceof Item ? joined(List.of(ANY_ITEM), tail()) : path;
  }

  private static <T> List<T> joined(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
