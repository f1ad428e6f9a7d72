package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/** Declaring, reading and assigning cells and locals. */
final class Variables {
  private final Body body;

  Variables(Body body) {
    this.body = body;
  }

  /** The variable that a name, or a column of one, is. */
  @Nullable Variable find(Node node) {
    if (node instanceof Node.Column column && find(column.of()) instanceof Variable.Columns row) {
      return row.columns().get(indexOf(column, row.type()));
    }
    return node instanceof Name name ? body.frame.find(name.text()) : null;
  }

  /** Whether the source declares a name. */
  boolean has(Name name) {
    return find(name) != null || body.globals.has(name.text());
  }

  Value read(Name name) {
    Variable variable = find(name);
    Value value = variable != null ? read(variable, name) : body.globals.values.get(name.text());
    if (value != null) {
      Optional.ofNullable(body.globals.constants.get(name.text()))
          .ifPresent(it -> body.effects.includeAborts(name, name.text(), it));
      return value;
    }
    if (name.text().equals("token")) {
      return Value.TOKEN;
    }
    throw unknown(name);
  }

  private Rejected unknown(Name name) {
    String text = name.text();
    if (body.globals.tables.containsKey(text)) {
      return Rejected.invalid(
          name.at(),
          "the table `" + text + "` is no value",
          "Write `%s.get(key) else ...`, `%<s.put(key, row)` or `%<s.rows(10)`.".formatted(text));
    }
    if (body.globals.imports.containsKey(text)) {
      return Rejected.invalid(
          name.at(), "a service is no value", "Call one of its methods or views.");
    }
    boolean isCallable = body.globals.methods.declared.containsKey(text) || Builtins.has(text);
    return text.equals(Globals.PAYER)
        ? Globals.payer(name)
        : body.errors.unknown(
            name.at(),
            "variable",
            text,
            isCallable
                ? "To call it, write `" + text + "(...)`."
                : "Declare it with `let`, `var`, `cell` or `param`.");
  }

  void requireFilled(Variable variable, Position at) {
    if (body.frame.blankCells.contains(variable.name())) {
      throw Rejected.invalid(
          at,
          "`" + variable.name() + "` does not have its first value yet",
          "Declare it before the cell that uses it.");
    }
    if (variable instanceof Variable.Single it && it.isCell()) {
      body.effects.cells.add(it);
    }
  }

  private Value read(Variable variable, Node at) {
    requireFilled(variable, at.at());
    return switch (variable) {
      case Variable.Columns row ->
          new Value(
              Terms.apply(
                  at,
                  Primitive.TUPLE,
                  row.columns().stream().map(it -> read(it, at).term()).toArray(Term[]::new)),
              row.type());
      case Variable.Single stack when stack.type().is(Kind.STACK) -> {
        body.frame.moves.move(stack, at.at());
        if (stack.isCell()) {
          body.effects.change(at, "moving a stack (see `count`)");
        }
        yield new Value(Terms.apply(at, Primitive.MOVE, stack.place()), stack.type());
      }
      case Variable.Single it -> {
        body.frame.unread.remove(it);
        yield new Value(it.place(), it.type()).withFormula(body.frame.formulas.get(it));
      }
    };
  }

  Value column(Node.Column node) {
    Variable variable = find(node);
    if (variable != null) {
      return read(variable, node);
    }
    Optional<Value> named = pathOf(node.of()).flatMap(path -> under(path, node));
    if (named.isPresent()) {
      return named.get();
    }
    Value row = body.value(node.of());
    int index = indexOf(node, row.type());
    if (row.type().has(Kind.STACK)) {
      throw Rejected.stack(
          node.at(),
          "this would drop the rest of a row that has a stack",
          "Name it first: `let row = ...`.");
    }
    return new Value(new Term.Select(row.term(), index), row.type().parts().get(index));
  }

  /** An enumeration's member, or an import's constant. */
  private Optional<Value> under(String path, Node.Column node) {
    SourceType type = body.globals.types.find(path).orElse(SourceType.UNIT);
    if (type.meaning() instanceof Meaning.Enumeration of) {
      of.require(node.name(), node.at());
      return Optional.of(new Value(Value.of(node.name()).term(), type));
    }
    Name whole = new Name(node.at(), path + "." + node.name());
    Value constant = body.globals.values.get(whole.text());
    if (constant == null && body.globals.imports.containsKey(path)) {
      throw SharedNames.unshared(whole, body.errors);
    }
    return Optional.ofNullable(constant);
  }

  private static Optional<String> pathOf(Node node) {
    return switch (node) {
      case Name it -> Optional.of(it.text());
      case Node.Column it -> pathOf(it.of()).map(path -> path + "." + it.name());
      default -> Optional.empty();
    };
  }

  static int indexOf(Node.Column column, SourceType row) {
    for (int i = 0; row.is(Kind.TUPLE) && i < row.parts().size(); i++) {
      if (column.name().equals(row.names().get(i)) || column.name().equals(String.valueOf(i))) {
        return i;
      }
    }
    throw Rejected.type(
        column.at(),
        row.described() + " has no column `" + column.name() + "`",
        Builtins.has(column.name())
            ? "To call it, write `." + column.name() + "()`."
            : "Columns count from `.0`, and a type may name them: `(owner: Address, price: Nat)`.");
  }

  Value let(Node.Let let) {
    try {
      return Value.statement(bound(let));
    } catch (Rejected rejected) {
      excuse(let.pattern());
      throw rejected;
    }
  }

  private Term bound(Node.Let let) {
    int takings = body.frame.moves.takings();
    SourceType stated = let.type() == null ? null : body.globals.types.resolve(let.type());
    Value value =
        stated == null ? body.value(let.value()) : body.expressions.expect(let.value(), stated);
    SourceType type = stated == null ? value.type() : stated;
    if (type.isUnit() && let.pattern() instanceof Name name && !name.text().equals("_")) {
      throw Rejected.type(
          let.value().at(),
          "this gives no value",
          "Leave out the `let`. For an empty stack, write `let name: Stack = ()`.");
    }
    boolean isRow =
        type.is(Kind.TUPLE)
            && !(let.value() instanceof Node.Tuple || let.value() instanceof Node.If);
    Variable.Access access =
        !let.isVariable()
            ? Variable.Access.CONSTANT
            : stated == null && !isRow ? Variable.Access.INFERRED : Variable.Access.DECLARED;
    if (let.isVariable()) {
      body.globals.keep(type.widened(), value.type(), let.value().at());
    }
    int older = body.frame.stacks().size();
    Binder binder = bind(let.pattern(), type, access);
    body.frame.stacks().stream().skip(older).forEach(it -> body.frame.moves.receive(it, takings));
    Variable variable = find(let.pattern());
    if (!let.isVariable() && variable != null && value.formula() != null) {
      body.frame.formulas.put(variable, value.formula());
    }
    if (!let.isVariable()
        && variable instanceof Variable.Single it
        && Builtins.isDigest(body, let.value(), value)) {
      body.frame.digests.add(it);
    }
    if (variable != null && Pools.isOwn(value.term())) {
      body.frame.ownStacks.add(variable);
    }
    boolean isTested = stated != null || (let.isVariable() && !type.isNumber());
    return new Term.Let(
        binder,
        isTested ? new Term.Fit(Terms.at(let), type.erased(), value.term(), null) : value.term());
  }

  void excuse(Node pattern) {
    namesIn(pattern).forEach(body.errors::excuse);
  }

  private static Stream<String> namesIn(Node pattern) {
    return switch (pattern) {
      case Node.Tuple tuple -> tuple.items().stream().flatMap(Variables::namesIn);
      case Name name when !name.text().equals("_") -> Stream.of(name.text());
      default -> Stream.empty();
    };
  }

  Binder bind(Node pattern, SourceType type, Variable.Access access) {
    if (pattern instanceof Node.Tuple tuple) {
      int size = tuple.items().size();
      TypeNames.requireDistinct(namesIn(tuple).toList(), tuple.at());
      if (!type.is(Kind.TUPLE) || type.parts().size() != size) {
        throw Rejected.type(
            tuple.at(),
            "this pattern has " + size + " parts, but its value is " + type.described(),
            "Write a name, or `_`, for each column.");
      }
      for (int i = 0; i < size; i++) {
        if (tuple.items().get(i) instanceof Name it
            && ColumnNames.isElsewhere(type, it.text(), i)) {
          throw Rejected.type(
              it.at(),
              "`%s` is another column of %s".formatted(it.text(), type),
              "Name the columns in the declared order.");
        }
      }
      return new Binder.Fields(
          IntStream.range(0, size)
              .mapToObj(i -> bind(tuple.items().get(i), type.parts().get(i), access))
              .toList());
    }
    if (!(pattern instanceof Name name) || name.text().equals("_")) {
      return Binder.SKIP;
    }
    Variable variable = newVariable(name.text(), type, name.at(), access);
    body.frame.declare(name, variable);
    return binderOf(variable);
  }

  private Variable newVariable(String name, SourceType type, Position at, Variable.Access access) {
    if (!type.is(Kind.TUPLE) || (access == Variable.Access.CONSTANT && !type.has(Kind.STACK))) {
      SourceType held = access == Variable.Access.CONSTANT ? type : type.widened();
      return body.frame.newLocal(
          name,
          access == Variable.Access.INFERRED && type.isNumber() ? SourceType.WIDE.widened() : held,
          at,
          access);
    }
    List<Variable> columns = new ArrayList<>();
    for (int i = 0; i < type.parts().size(); i++) {
      String column = type.names().get(i);
      columns.add(
          newVariable(
              name + "." + (column.isEmpty() ? i : column), type.parts().get(i), at, access));
    }
    return new Variable.Columns(
        name,
        SourceType.tuple(type.names(), columns.stream().map(Variable::type).toList()),
        columns);
  }

  private static Binder binderOf(Variable variable) {
    return switch (variable) {
      case Variable.Columns row ->
          new Binder.Fields(row.columns().stream().map(Variables::binderOf).toList());
      case Variable.Single it -> new Binder.Bind(it.slot());
    };
  }

  Value assign(Node.Assign node) {
    SourceType type = typeOfTarget(node.target());
    int takings = body.frame.moves.takings();
    Term term = store(node.target(), body.expressions.expect(node.value(), type));
    Variable target = find(node.target());
    if (target != null) {
      body.frame.moves.receive(target, takings);
    }
    return Value.statement(term);
  }

  private SourceType typeOfTarget(Node target) {
    Variable variable = find(target);
    if (variable != null) {
      return variable.type();
    }
    if (target instanceof Node.Column column) {
      SourceType row = typeOfTarget(column.of());
      return row.parts().get(indexOf(column, row));
    }
    if (target instanceof Name name) {
      throw body.globals.values.containsKey(name.text())
          ? Rejected.invalid(
              name.at(),
              "`" + name.text() + "` is fixed when the program is deployed",
              "To change it later, copy it to a `cell`.")
          : unknown(name);
    }
    throw Rejected.invalid(
        target.at(),
        "only a cell, a `var` or a column of one can be assigned",
        "To change a row, write `table.put(key, row)`.");
  }

  private Term store(Node target, Value value) {
    Variable variable = find(target);
    if (variable instanceof Variable.Single column
        && target instanceof Node.Column
        && !column.type().is(Kind.STACK)) {
      Term term = store(column, value, target);
      body.frame.unread.put(column, target.at());
      return term;
    }
    return variable != null
        ? store(variable, value, target)
        : storeColumn((Node.Column) target, value);
  }

  /** Makes the tuple again, once the new column has been worked out. */
  private Term storeColumn(Node.Column target, Value value) {
    return body.frame.scoped(
        () -> {
          Term.Local held = body.frame.newSlot(target.at());
          Value row = body.value(target.of());
          int index = indexOf(target, row.type());
          Term[] columns =
              IntStream.range(0, row.type().parts().size())
                  .mapToObj(i -> i == index ? held : new Term.Select(row.term(), i))
                  .toArray(Term[]::new);
          return Terms.sequence(
              List.of(new Term.Let(new Binder.Bind(held.slot()), value.term())),
              store(
                  target.of(),
                  new Value(Terms.apply(target, Primitive.TUPLE, columns), row.type())));
        });
  }

  private Term store(Variable variable, Value value, Node at) {
    return switch (variable) {
      case Variable.Single it -> new Term.Assign(Terms.at(at), it.place(), fitted(it, value, at));
      case Variable.Columns row -> body.frame.scoped(() -> storeEach(row, value, at));
    };
  }

  private Term storeEach(Variable.Columns row, Value value, Node at) {
    var held =
        (Variable.Columns) newVariable(row.name(), value.type(), at.at(), Variable.Access.DECLARED);
    List<Term> terms = new ArrayList<>(List.of(new Term.Let(binderOf(held), value.term())));
    for (int i = 0; i < row.columns().size(); i++) {
      terms.add(store(row.columns().get(i), read(held.columns().get(i), at), at));
    }
    return new Term.Block(terms);
  }

  private Term fitted(Variable.Single variable, Value value, Node at) {
    SourceType type = variable.type();
    body.frame.moves.fill(variable);
    body.frame.ownStacks.remove(variable);
    if (variable.isCell()) {
      body.effects.change(at, "assigning a cell");
      body.frame.blankCells.remove(variable.name());
      body.effects.cells.add(variable);
      return value.term();
    }
    if (variable.access() == Variable.Access.CONSTANT && !type.is(Kind.STACK)) {
      throw Rejected.invalid(
          at.at(),
          "`" + variable.name() + "` cannot be assigned",
          "Declare it, or a copy of it, with `var`.");
    }
    if (variable.access() == Variable.Access.INFERRED && !type.hasRoomFor(value.type())) {
      throw Rejected.type(
          at.at(),
          "`%s` has its first value's type, %s, and this is %s"
              .formatted(variable.name(), type, value.type()),
          "State a type with room for both, as in `var name: String<64> = ...`.");
    }
    return type.is(Kind.WIDE)
        ? value.term()
        : new Term.Fit(Terms.at(at), type.erased(), value.term(), null);
  }
}
