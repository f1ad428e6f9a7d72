package tollgate.compiler;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.KeptNames;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.syntax.Position;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;

/** A service's terms of upgrading, and the costs that it publishes to leave room for that. */
final class Upgradability {
  /** A deployment has room for this beside its block and its signatures. */
  private static final int CODE_BYTES_MAX = 48 * 1024;

  private static final int FACTOR_DEFAULT = 2;
  private static final int FACTOR_MAX = 16;

  /** For each multiple past the first, so that the smallest method can gain a row or a payment. */
  private static final Cost SLACK = new Cost(16, 2, 4000);

  private final Globals globals;
  private final @Nullable Service last;
  private Position at = Position.START;
  private int factor = 1;

  /** {@code last} is the code that this one is to replace, if any. */
  Upgradability(Globals globals, @Nullable Service last) {
    this.globals = globals;
    this.last = last;
  }

  Service.Upgrading terms(Declaration.Upgradable written, Lifecycle lifecycle) {
    at = written.at();
    // Earlier code may have kept any Wide, and later code cannot know.
    globals.keepsAnyWideAt = at;
    factor = written.factor() == null ? FACTOR_DEFAULT : globals.types.limit(written.factor());
    if (factor > FACTOR_MAX) {
      throw Rejected.tooLarge(
          at, "costs can grow at most " + FACTOR_MAX + " times", "Write a smaller number.");
    }
    globals.methods.supply(
        Service.UPGRADE,
        List.of(new Field("code", Type.bytes(CODE_BYTES_MAX))),
        at,
        new Term.Apply(Terms.at(at), Primitive.UPGRADE, List.of(new Term.Local(0)), null));
    Variable.Single cell =
        written.admin() instanceof Node.Name name ? globals.cells.get(name.text()) : null;
    if (cell != null) {
      Expressions.requireMatch(cell.type(), SourceType.ADDRESS, written.admin().at());
    }
    return new Service.Upgrading(
        cell != null ? cell.place() : lifecycle.given(written.admin(), SourceType.ADDRESS),
        lifecycle.given(written.notice(), SourceType.NAT));
  }

  /** Stored values and callers know a column by its place, so its name must stay there. */
  void requireNames(Globals before) {
    Map<String, SourceType> now = namedTypes(globals);
    before.tables.forEach(
        (name, was) -> {
          Globals.Table table = globals.tables.getOrDefault(name, was);
          now.put(name, entryOf(table.key(), table.row().firstColumns(was.row().parts().size())));
        });
    namedTypes(before)
        .forEach(
            (name, was) ->
                requireNames(name, globals.placeOf(name), was, now.getOrDefault(name, was)));
    before.methods.compiled.forEach(
        (name, was) -> {
          Declaration.Method method = globals.methods.declared.get(name);
          if (method != null) {
            requireNames(
                name,
                method.name().at(),
                was.type().asTuple(),
                globals.methods.compiled.getOrDefault(name, was).type().asTuple());
          }
        });
  }

  /** The rows that are stored keep their types, and have none of a table's new columns. */
  void requireStoredRows(Globals before) {
    for (Service.Table was : last == null ? List.<Service.Table>of() : last.tables()) {
      Globals.Table table = globals.tables.get(was.name());
      if (table == null) {
        continue;
      }
      int width = was.value().parts().size();
      if (!table.key().erased().equals(was.key())
          || !table.row().firstColumns(width).erased().equals(was.value())) {
        Globals.Table written = before.tables.getOrDefault(was.name(), table);
        globals.errors.report(
            Rejected.of(
                "unfit-upgrade",
                globals.placeOf(was.name()),
                "the table `%s` must keep its type, %s -> %s"
                    .formatted(
                        was.name(),
                        SourceType.of(was.key(), written.key()),
                        SourceType.of(was.value(), written.row())),
                "A row that is a tuple may gain last columns. For any other change, add a new table."));
        continue;
      }
      table.row().parts().stream()
          .skip(width)
          .filter(it -> it.has(Type.Kind.STACK) || it.partWithNoBlank().isPresent())
          .forEach(it -> globals.errors.report(noBlank(table, it)));
    }
  }

  private Rejected noBlank(Globals.Table table, SourceType column) {
    return Rejected.of(
        "unfit-upgrade",
        globals.placeOf(table.name()),
        "the rows that `%s` has already would have no %s in a new column"
            .formatted(table.name(), column),
        column.has(Type.Kind.STACK)
            ? "Keep new stacks in a new table."
            : "Declare it as `Option<" + column + ">`.");
  }

  private void requireNames(String name, Position place, SourceType was, SourceType now) {
    ColumnNames.change(was, now)
        .ifPresent(
            how ->
                globals.errors.report(
                    Rejected.of(
                        "unfit-upgrade",
                        place,
                        "in `" + name + "`, " + how,
                        "Keep each column's name, type and place, and every member of an enumeration.")));
  }

  /** Puts those names in the program, for the ledger to compare, and in case it has no source. */
  void keepNames() {
    Map<String, SourceType> types = namedTypes(globals);
    globals.methods.compiled.forEach((name, it) -> types.put(name + "()", it.type().asTuple()));
    List<String> lines = new ArrayList<>(narrowerRows());
    types.forEach((name, type) -> addNames(name, type, lines));
    types.values().stream()
        .flatMap(SourceType::enumerations)
        .distinct()
        .forEach(
            of -> of.members().forEach(it -> lines.add(KeptNames.line(of.name(), List.of(it)))));
    if (!lines.isEmpty()) {
      globals.methods.supply(KeptNames.view(Terms.at(at), lines), at);
    }
  }

  private static void addNames(String path, SourceType type, List<String> lines) {
    // A signature has its parameters' names.
    if (!path.endsWith("()") && type.names().stream().anyMatch(it -> !it.isEmpty())) {
      lines.add(KeptNames.line(path, type.names()));
    }
    if (type.meaning() instanceof Meaning.Enumeration it) {
      lines.add(KeptNames.line(path, List.of("enum", it.name())));
    }
    for (int i = 0; i < type.parts().size(); i++) {
      addNames(path + "." + i, type.parts().get(i), lines);
    }
  }

  private static Map<String, SourceType> namedTypes(Globals of) {
    Map<String, SourceType> types = new LinkedHashMap<>(of.parameters);
    of.cells.forEach((name, it) -> types.put(name, it.type()));
    of.tables.forEach((name, it) -> types.put(name, entryOf(it.key(), it.row())));
    return types;
  }

  private static SourceType entryOf(SourceType key, SourceType row) {
    return SourceType.tuple(List.of("", ""), List.of(key, row));
  }

  /** Earlier code's lines for the rows that have gained columns, if their names are still there. */
  private List<String> narrowerRows() {
    Set<String> kept = Set.copyOf(last == null ? List.of() : KeptNames.in(last));
    return globals.tables.values().stream()
        .flatMap(
            it ->
                IntStream.range(1, it.row().names().size())
                    .mapToObj(
                        n -> KeptNames.line(it.name() + ".1", it.row().names().subList(0, n))))
        .filter(kept::contains)
        .toList();
  }

  /** What to publish for a method or {@code on end}, whose signature has the cost that it needs. */
  Cost stated(Signature least) {
    Cost need = least.cost();
    Routine before = before(least.name());
    if (before != null) {
      if (!before.cost().covers(need)) {
        throw outgrown(least, before.cost());
      }
      return before.cost();
    }
    if (factor == 1 || least.name().equals(Service.UPGRADE)) {
      return need;
    }
    Cost grown = need.times(factor).plus(SLACK.times(factor - 1L));
    return new Cost(
        Math.min(grown.steps(), ServiceLimits.COUNT_MAX),
        least.isView() ? 0 : Math.min(grown.room(), ServiceLimits.COUNT_MAX),
        // A caller adds work of its own, which must still fit one call.
        Math.max(need.work(), Math.min(grown.work(), ServiceLimits.WORK_MAX / 2)));
  }

  private @Nullable Routine before(String name) {
    if (last == null) {
      return null;
    }
    Service.Ending ending = last.ending();
    return name.isEmpty() && ending != null ? ending.onEnd() : last.method(name);
  }

  private Rejected outgrown(Signature least, Cost published) {
    Declaration.Method method = globals.methods.declared.get(least.name());
    return Rejected.of(
        "unfit-upgrade",
        method == null ? at : method.name().at(),
        "`%s` needs %s, and has published %s"
            .formatted(
                least.name().isEmpty() ? "on end" : least.name(),
                shown(least.cost()),
                shown(published)),
        "Callers' proofs rest on that. Put the dearer work in a new method.");
  }

  private static String shown(Cost cost) {
    return "%d steps, room %d and work %d".formatted(cost.steps(), cost.room(), cost.work());
  }
}
