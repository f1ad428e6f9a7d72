package tollgate.compiler;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/**
 * Which of a routine's addresses are {@code caller()}, or a stack's home, which is as a rule its
 * giver's. It follows them in the order of the text: through locals, collections and results, and
 * through the cells and tables that the same call has written.
 */
final class Callers {
  /**
   * What a value has of the caller's address.
   *
   * @param fields a tuple's, if they are known one by one
   */
  record Whose(boolean isCaller, boolean mayBeCaller, List<Whose> fields) {
    static final Whose OTHER = new Whose(false, false, List.of());
    static final Whose CALLER = new Whose(true, true, List.of());
    static final Whose EITHER = new Whose(false, true, List.of());

    static Whose amongst(List<Whose> parts) {
      return parts.stream().anyMatch(Whose::mayBeCaller) ? EITHER : OTHER;
    }

    static Whose tuple(List<Whose> fields) {
      return amongst(fields).mayBeCaller ? new Whose(false, true, fields) : OTHER;
    }

    Whose field(int index) {
      return index < fields.size() ? fields.get(index) : amongst(List.of(this));
    }

    Whose or(Whose other) {
      int size = Math.max(fields.size(), other.fields.size());
      if (size > 0) {
        return tuple(IntStream.range(0, size).mapToObj(i -> field(i).or(other.field(i))).toList());
      }
      return equals(other) ? this : amongst(List.of(this, other));
    }
  }

  /** Its rows, or for the complement of its index its keys. */
  private record Table(int index) {}

  private final Function<Step.Callee, Callers> callees;
  private final IdentityHashMap<Term, List<Whose>> operands = new IdentityHashMap<>();
  private final Map<Integer, Whose> locals = new HashMap<>();

  /** By cell or {@link Table}. */
  private final Map<Object, Whose> written = new HashMap<>();

  private Whose result = Whose.OTHER;

  Callers(Term routine, List<Whose> parameters, Function<Step.Callee, Callers> callees) {
    this.callees = callees;
    for (int slot = 0; slot < parameters.size(); slot++) {
      locals.put(slot, parameters.get(slot));
    }
    Whose last = visit(routine);
    result = result.or(last);
  }

  /** The address that a deposit, a join or a rehoming names last. */
  Whose namedBy(Term.Apply place) {
    List<Whose> all = operands.getOrDefault(place, List.of());
    return all.isEmpty() ? Whose.OTHER : all.getLast();
  }

  /** The arguments of a call or a timer. */
  List<Whose> passedBy(Term call) {
    return operands.getOrDefault(call, List.of());
  }

  private Whose visit(Term term) {
    if (term instanceof Term.Each loop) {
      bind(loop.binder(), Whose.amongst(List.of(visit(loop.list()))));
      return Whose.amongst(List.of(visit(loop.body())));
    }
    IdentityHashMap<Term, Whose> parts = new IdentityHashMap<>();
    Subterms.parts(term).forEach(it -> parts.put(it, visit(it)));
    Function<Term, Whose> of = it -> parts.getOrDefault(it, Whose.OTHER);
    Function<List<Term>, List<Whose>> noted =
        all -> operands.computeIfAbsent(term, _ -> all.stream().map(of).toList());
    return switch (term) {
      case Term.Local(int slot) -> locals.getOrDefault(slot, Whose.OTHER);
      case Term.Cell it -> stored(it);
      case Term.Let it -> bind(it.binder(), of.apply(it.value()));
      case Term.Assign(_, Term.Local(int slot), Term value) -> {
        // The assignment may stand in a branch.
        locals.put(slot, locals.getOrDefault(slot, Whose.OTHER).or(of.apply(value)));
        yield Whose.OTHER;
      }
      case Term.Assign it -> write(it.place(), of.apply(it.value()));
      case Term.Put it -> {
        write(new Table(~it.table()), of.apply(it.key()));
        yield write(new Table(it.table()), of.apply(it.value()));
      }
      case Term.Lookup it -> stored(new Table(it.table())).or(of.apply(it.otherwise()));
      case Term.Scan it ->
          Whose.amongst(
              List.of(
                  stored(new Table(it.table())),
                  stored(new Table(~it.table())),
                  of.apply(it.otherwise())));
      case Term.Select it -> of.apply(it.tuple()).field(it.index());
      case Term.Block it -> it.terms().isEmpty() ? Whose.OTHER : of.apply(it.terms().getLast());
      case Term.If it -> of.apply(it.then()).or(of.apply(it.otherwise()));
      case Term.Return it -> {
        result = result.or(of.apply(it.value()));
        yield Whose.OTHER;
      }
      case Term.Call it -> {
        Callers callee = callees.apply(new Step.Callee(it.method(), noted.apply(it.arguments())));
        callee.written.forEach(this::write);
        yield callee.result;
      }
      case Term.Schedule it -> {
        var _ = noted.apply(it.arguments());
        yield of.apply(it.otherwise());
      }
      case Term.Apply it -> applied(it.op(), noted.apply(it.operands()), of.apply(it.otherwise()));
      default -> Whose.amongst(List.copyOf(parts.values()));
    };
  }

  private static Whose applied(Primitive op, List<Whose> operands, Whose otherwise) {
    return switch (op) {
      case CALLER, HOME -> Whose.CALLER;
      case TUPLE -> Whose.tuple(operands);
      // Stacks and truths hold no address, whatever they were made of.
      case JOIN, REHOME, EQUAL, NOT_EQUAL -> Whose.OTHER;
      default -> Whose.amongst(operands).or(otherwise);
    };
  }

  private Whose bind(Binder binder, Whose value) {
    if (binder instanceof Binder.Bind(int slot)) {
      locals.put(slot, value);
    } else if (binder instanceof Binder.Fields(List<Binder> fields)) {
      IntStream.range(0, fields.size()).forEach(i -> bind(fields.get(i), value.field(i)));
    }
    return Whose.OTHER;
  }

  private Whose stored(Object place) {
    return written.getOrDefault(place, Whose.OTHER);
  }

  private Whose write(Object place, Whose value) {
    written.put(place, stored(place).or(value));
    return Whose.OTHER;
  }
}
