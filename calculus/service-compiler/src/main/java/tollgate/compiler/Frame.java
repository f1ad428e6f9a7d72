package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Formula;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node.Name;

/** A routine's locals, block by block, and their slots. */
final class Frame {
  private record Local(Variable variable, int depth) {}

  final Moves moves = new Moves();

  /** The locals that hold a stack whose home is the service. */
  final Set<Variable> ownStacks = new HashSet<>();

  /** The locals that hold a hash which no caller can choose. */
  final Set<Variable> digests = new HashSet<>();

  /** Of the locals whose values follow from the deployment's arguments. */
  final Map<Variable, Formula> formulas = new HashMap<>();

  /** Columns that have been assigned, and not read since. */
  final Map<Variable.Single, Position> unread = new LinkedHashMap<>();

  /** While a service starts: the cells whose first values are yet to come. */
  final Set<String> blankCells = new HashSet<>();

  private final Globals globals;
  private final Map<String, Local> locals = new HashMap<>();
  private final List<Variable.Single> stacks = new ArrayList<>();
  private int depth;
  private int slots;

  Frame(Globals globals, int firstSlot) {
    this.globals = globals;
    this.slots = firstSlot;
  }

  @Nullable Variable find(String name) {
    Local local = locals.get(name);
    return local == null ? globals.cells.get(name) : local.variable();
  }

  Term.Local newSlot(Position at) {
    if (slots >= Limits.SLOTS_MAX) {
      throw Rejected.tooLarge(
          at,
          "over " + Limits.SLOTS_MAX + " locals are in scope",
          "Move a part to a private method.");
    }
    return new Term.Local(slots++);
  }

  Variable.Single newLocal(String name, SourceType type, Position at, Variable.Access access) {
    Variable.Single local = new Variable.Single(name, type, at, newSlot(at), access);
    if (type.is(Kind.STACK)) {
      stacks.add(local);
      globals.payments.name(local);
    }
    return local;
  }

  /** An operand's stack, which was worked out after so many takings. */
  Variable.Single unnamed(SourceType type, Position at, Term.Local slot, int takingsBefore) {
    Variable.Single stack = new Variable.Single("", type, at, slot, Variable.Access.CONSTANT);
    moves.receive(stack, takingsBefore);
    return stack;
  }

  void declare(Name name, Variable variable) {
    globals.refuseSecondToken(name, variable.type());
    Local outer = locals.get(name.text());
    if (globals.has(name.text()) || (outer != null && outer.depth() < depth)) {
      globals.errors.excuse(name.text());
      globals.errors.report(
          Rejected.invalid(
              name.at(),
              "this would hide the `" + name.text() + "` that is declared outside",
              "Choose another name, or to change that one, write `" + name.text() + " = ...`."));
    }
    locals.put(name.text(), new Local(variable, depth));
  }

  /** Compiles code whose locals end with it. */
  <T> T scoped(Supplier<T> code) {
    int firstSlot = slots;
    int firstStack = stacks.size();
    int rejections = globals.errors.rejections();
    depth++;
    try {
      T result = code.get();
      if (globals.errors.rejections() == rejections) {
        stacks.subList(firstStack, stacks.size()).forEach(this::requireUsed);
        requireRead(firstSlot);
      }
      return result;
    } finally {
      depth--;
      if (slots > firstSlot) {
        locals.values().removeIf(it -> it.depth() > depth);
        unread.keySet().removeIf(it -> it.slot() >= firstSlot);
      }
      slots = firstSlot;
      while (stacks.size() > firstStack) {
        moves.forget(stacks.removeLast());
      }
    }
  }

  /** The stacks in scope, oldest first. */
  List<Variable.Single> stacks() {
    return List.copyOf(stacks);
  }

  private void requireRead(int firstSlot) {
    unread.forEach(
        (column, at) -> {
          if (column.slot() >= firstSlot) {
            globals.errors.report(
                Rejected.invalid(
                    at,
                    "this changes only a copy: `" + column.name() + "` is never used again",
                    "Write the row back with `table.put(key, row)`."));
          }
        });
  }

  private void requireUsed(Variable.Single stack) {
    if (!moves.isUsed(stack)) {
      globals.errors.report(
          Rejected.stack(
              stack.at(),
              "`"
                  + stack.name()
                  + "` is never paid or kept, so all of it would go back to its home",
              "Write `deposit(%s, address)`, keep it in a cell or a row, or say so with `refund(%<s)`."
                  .formatted(stack.name())));
    } else {
      globals.errors.passes(() -> moves.requireSettled(stack, stack.at()));
    }
  }
}
