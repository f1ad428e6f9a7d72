package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.service.Node;

/** One call of a table's operation. */
final class Rows {
  private final Body body;
  private final Globals.Table table;
  private final Node.Call call;
  private final Fallback fallback;

  Rows(Body body, Globals.Table table, Node.Call call, Fallback fallback) {
    this.body = body;
    this.table = table;
    this.call = call;
    this.fallback = fallback;
  }

  static boolean isTaking(Term term) {
    return (term instanceof Term.Lookup one && one.mode() == Term.Lookup.Mode.TAKE)
        || (term instanceof Term.Scan first && first.mode() == Term.Scan.Mode.TAKE_FIRST);
  }

  Value compile() {
    if (List.of("put", "remove", "take", "takeFirst").contains(call.name())) {
      body.effects.change(call, "`" + call.name() + "`");
    }
    if (call.name().startsWith("take") && table.row().has(Kind.STACK)) {
      body.frame.moves.take(Moves.Origin.ROW);
    }
    SourceType row = table.row();
    return switch (call.name()) {
      case "put" -> put();
      case "has" -> new Value(lookup(Term.Lookup.Mode.HAS).with(null), SourceType.BOOL);
      case "remove" -> Value.statement(lookup(Term.Lookup.Mode.REMOVE).with(null));
      case "get" -> found(row.counted(), lookup(Term.Lookup.Mode.GET));
      case "take" -> found(row, lookup(Term.Lookup.Mode.TAKE));
      case "first" -> found(pair(row.counted()), scan(Term.Scan.Mode.FIRST, 1, call.arguments()));
      case "takeFirst" -> found(pair(row), scan(Term.Scan.Mode.TAKE_FIRST, 1, call.arguments()));
      case "rows" -> rows();
      default ->
          throw Rejected.invalid(
              call.at(),
              "a table has no `" + call.name() + "`",
              "It has get, has, put, remove, take, first, takeFirst and rows. To know its size, count in a cell.");
    };
  }

  private Value found(SourceType type, Fallback.Operation operation) {
    return fallback.required(call, "there is no such row", type, operation);
  }

  private SourceType pair(SourceType row) {
    return SourceType.tuple(List.of("key", "value"), List.of(table.key(), row));
  }

  private Value put() {
    List<Node> arguments = call.arguments();
    boolean isKeyAlone = arguments.size() == 1 && table.row().isUnit();
    if (arguments.size() != 2 && !isKeyAlone) {
      throw Calls.wrongCount(
          call, "%s.put(%s, %s)".formatted(table.name(), table.key(), table.row()));
    }
    Term key = body.expect(arguments.getFirst(), table.key());
    Term row = isKeyAlone ? Term.UNIT : body.expect(arguments.getLast(), table.row());
    return Value.statement(new Term.Put(Terms.at(call), table.index(), key, row));
  }

  private Fallback.Operation lookup(Term.Lookup.Mode mode) {
    if (call.arguments().size() != 1) {
      throw Calls.wrongCount(call, "%s.%s(%s)".formatted(table.name(), call.name(), table.key()));
    }
    Term key = body.expressions.matching(call.arguments().getFirst(), table.key()).term();
    return otherwise -> new Term.Lookup(Terms.at(call), mode, table.index(), key, otherwise);
  }

  private Value rows() {
    List<Node> arguments = call.arguments();
    if (arguments.isEmpty() || arguments.getFirst() instanceof Node.Bound) {
      throw Rejected.of(
          "unbounded",
          call.at(),
          "`rows` needs the most rows that it may give",
          "Write `rows(50)`, or `rows(50, under prefix, after key)`.");
    }
    Node most = arguments.getFirst();
    int limit = TypeNames.limit(body.value(most).number(), most.at());
    return new Value(
        scan(Term.Scan.Mode.ROWS, limit, arguments.subList(1, arguments.size())).with(null),
        TypeNames.list(pair(table.row().counted()), limit, call.at()));
  }

  private Fallback.Operation scan(Term.Scan.Mode mode, int limit, List<Node> arguments) {
    Map<String, Node> bounds = new HashMap<>();
    for (Node argument : arguments) {
      if (!(argument instanceof Node.Bound bound)
          || bounds.put(bound.word(), bound.key()) != null) {
        throw Rejected.invalid(
            argument.at(),
            "`" + call.name() + "` cannot take this",
            "It may have one `under prefix` and one `after key`.");
      }
    }
    Node prefix = bounds.get("under");
    Node key = bounds.get("after");
    List<Term> under = prefix == null ? List.of() : under(prefix);
    Term after = key == null ? null : body.expect(key, table.key());
    return otherwise ->
        new Term.Scan(Terms.at(call), mode, table.index(), limit, under, after, otherwise);
  }

  private List<Term> under(Node prefix) {
    List<SourceType> columns = table.key().parts();
    List<Node> items = prefix instanceof Node.Tuple tuple ? tuple.items() : List.of(prefix);
    if (items.size() > columns.size()) {
      throw Rejected.type(
          prefix.at(),
          "`under` takes the first columns of a key, and this table's is " + table.key(),
          "Give the table a key such as `(Address, Nat)`.");
    }
    List<Term> terms = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      String label = prefix instanceof Node.Tuple tuple ? tuple.names().get(i) : "";
      SourceType column = ColumnNames.columnFor(table.key(), i, label, items.get(i));
      terms.add(body.expressions.matching(items.get(i), column).term());
    }
    return terms;
  }
}
