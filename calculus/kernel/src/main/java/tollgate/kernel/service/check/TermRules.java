package tollgate.kernel.service.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.check.Refused;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;

/** The walk, and the rules of values, locals, cells and control. */
final class TermRules {
  /** The fewest bytes of any term's encoding, and what one with a position has besides. */
  private static final int TERM_BYTES = 2;

  private static final int PLACED_BYTES = 3;

  private final Declarations declared;
  private final Scope scope;
  private final Tally tally;
  private final Types types = new Types();
  private final PrimitiveRules primitives;
  private final TableRules tables;
  private final CallRules calls;
  private int loops;

  TermRules(Declarations declared, Scope scope, Tally tally) {
    this.declared = declared;
    this.scope = scope;
    this.tally = tally;
    primitives = new PrimitiveRules(this, declared, scope, tally);
    tables = new TableRules(this, declared.members().tables(), scope, tally);
    calls = new CallRules(this, declared, scope, tally);
  }

  CallRules calls() {
    return calls;
  }

  Type join(Type a, Type b) {
    return types.join(a, b);
  }

  /** Checks a term whose value is used. */
  Type value(Term term) {
    return Types.value(check(term));
  }

  Type expect(Kind family, Term term) {
    return Types.expect(family, value(term));
  }

  Type expect(Type shape, Term term) {
    return Types.expect(shape, value(term));
  }

  /** Checks a term whose value, if it has one, is the routine's result. */
  Type result(Term term) {
    Type type = check(term);
    if (!Types.isNever(type)) {
      Types.expect(scope.result(), type);
    }
    return Types.NEVER;
  }

  /** Checks a place that holds a stack. */
  Type stack(Term term) {
    tally.add(0, 0, Prices.TERM_TICKS);
    if (term instanceof Term.Place place) {
      return Types.expect(Kind.STACK, typeOf(place));
    }
    throw new Refused(Cause.LINEARITY, "this needs a local or a cell that holds a stack");
  }

  /** The type of a term that gives this type unless it fails. Both are paid for. */
  Type orElse(Type type, @Nullable Term otherwise) {
    return otherwise == null ? type : types.join(type, check(otherwise));
  }

  private Type check(Term term) {
    scope.descend(1);
    tally.add(0, 0, Prices.TERM_TICKS);
    types.earn(TERM_BYTES);
    int outer = scope.at();
    Type type =
        switch (term) {
          case Term.Local it -> Types.data(scope.local(it.slot()));
          case Term.Cell it -> Types.data(typeOf(it));
          case Term.Input it -> declared.input(it.index());
          case Term.Purse it -> declared.purse(it.index());
          case Term.Block it -> block(it.terms());
          case Term.Blank it -> declared.check(it.type());
          case Term.Select it -> select(it);
          case Term.Literal it -> literal(it.value());
          case Term.Apply it -> primitives.apply(at(it.at(), it));
          case Term.Assign it -> assign(at(it.at(), it));
          case Term.Fit it -> fit(at(it.at(), it));
          case Term.If it -> branch(at(it.at(), it));
          case Term.Each it -> each(at(it.at(), it));
          case Term.Return it -> result(at(it.at(), it).value());
          case Term.Abort it -> abort(at(it.at(), it));
          case Term.Put it -> tables.put(at(it.at(), it));
          case Term.Lookup it -> tables.lookup(at(it.at(), it));
          case Term.Scan it -> tables.scan(at(it.at(), it));
          case Term.Call it -> calls.call(at(it.at(), it));
          case Term.Invoke it -> calls.invoke(at(it.at(), it));
          case Term.Send it -> calls.send(at(it.at(), it));
          case Term.AddressOf it -> calls.address(at(it.at(), it));
          case Term.Schedule it -> calls.schedule(at(it.at(), it));
          case Term.WideLiteral it -> wide(it);
          case Term.Let _ -> throw new Refused(Cause.SCOPE, "a let stands outside a block");
        };
    scope.moveTo(outer);
    scope.ascend(1);
    return type;
  }

  private <T extends Term> T at(int position, T term) {
    scope.moveTo(position);
    types.earn(PLACED_BYTES);
    return term;
  }

  private static Type literal(Data value) {
    return switch (value) {
      case Data.Int _ -> Type.INT;
      case Data.Bool _ -> Type.BOOL;
      case Data.Text it -> Type.text((int) it.weightBytes() - Limits.NODE_BYTES);
      case Data.Blob it -> Type.bytes(it.value().length());
      default -> throw new Refused(Cause.TYPE, "a literal is a Bool, a number, a text or bytes");
    };
  }

  private static Type wide(Term.WideLiteral literal) {
    int bits = literal.value().bitLength() + 1;
    Refuse.unless(bits > Long.SIZE, Cause.MALFORMED, "a wide literal fits an Int");
    Refuse.atMost(bits, ServiceLimits.NUMBER_BITS, "bits of a number");
    return Type.WIDE;
  }

  private Type typeOf(Term.Place place) {
    return switch (place) {
      case Term.Local it -> scope.local(it.slot());
      case Term.Cell it -> Declarations.member(declared.members().cells(), it.index()).type();
    };
  }

  private Type block(List<Term> terms) {
    Refuse.atMost(terms.size(), Limits.OPERANDS_MAX, "statements of a block");
    int firstSlot = scope.slots();
    Type last = Type.UNIT;
    boolean ends = true;
    for (int i = 0; i < terms.size(); i++) {
      Term term = terms.get(i);
      last = term instanceof Term.Let let ? let(let) : check(term);
      ends &= !Types.isNever(last);
    }
    scope.unbindFrom(firstSlot);
    return ends ? last : Types.NEVER;
  }

  private Type let(Term.Let let) {
    scope.descend(1);
    tally.add(0, 0, Prices.TERM_TICKS);
    bind(let.binder(), value(let.value()));
    scope.ascend(1);
    return Type.UNIT;
  }

  private void bind(Binder binder, Type type) {
    tally.add(0, 0, Prices.TERM_TICKS);
    if (binder instanceof Binder.Bind(int slot)) {
      scope.bind(slot, type);
    } else if (binder instanceof Binder.Fields(List<Binder> fields)) {
      List<Type> parts = Types.expect(Kind.TUPLE, type).parts();
      Refuse.unless(
          parts.size() == fields.size(), Cause.TYPE, "a pattern and its tuple differ in length");
      scope.descend(1);
      for (int i = 0; i < fields.size(); i++) {
        bind(fields.get(i), parts.get(i));
      }
      scope.ascend(1);
    }
  }

  private Type select(Term.Select select) {
    return Declarations.member(
        Types.data(expect(Kind.TUPLE, select.tuple())).parts(), select.index());
  }

  private Type assign(Term.Assign assign) {
    Type place = typeOf(assign.place());
    Type value = expect(place, assign.value());
    tally.add(Prices.ASSIGN, 0, 0);
    if (assign.place() instanceof Term.Cell) {
      scope.change();
      tally.addValue(value);
    } else {
      Refuse.unless(
          types.covers(place, value), Cause.TYPE, "this may be larger than its local's type");
    }
    return Type.UNIT;
  }

  private Type fit(Term.Fit fit) {
    Type type = declared.check(fit.type());
    tally.addValue(expect(type, fit.value()));
    return fit.otherwise() == null ? type : orElse(Types.data(type), fit.otherwise());
  }

  private Type branch(Term.If branch) {
    expect(Kind.BOOL, branch.condition());
    tally.add(Prices.BRANCH, 0, 0);
    Cost before = tally.total();
    Type then = check(branch.then());
    Cost afterThen = tally.restart(before);
    Type otherwise = check(branch.otherwise());
    tally.restart(afterThen.max(tally.total()));
    return types.join(then, otherwise);
  }

  private Type each(Term.Each each) {
    Refuse.atMost(each.limit(), Limits.ITEMS_MAX, "turns of a loop");
    Type item = expect(Kind.LIST, each.list()).item();
    Cost before = tally.restart(Cost.ZERO);
    int firstSlot = scope.slots();
    loops++;
    tally.add(Prices.TURN, 0, 0);
    bind(each.binder(), item);
    Type body = check(each.body());
    loops--;
    scope.unbindFrom(firstSlot);
    Cost turn = Tally.limited(tally.restart(before));
    boolean isByLength =
        scope.isEntry()
            && loops == 0
            && each.list() instanceof Term.Input(int parameter)
            && tally.addPerItem(parameter, turn);
    if (!isByLength) {
      tally.add(Tally.limited(turn.times(each.limit())));
    }
    return each.collects() ? Types.list(Types.value(body), each.limit()) : Type.UNIT;
  }

  private Type abort(Term.Abort abort) {
    Type text = expect(Kind.TEXT, abort.text());
    Refuse.atMost(text.bytesMax(), ServiceLimits.ABORT_BYTES_MAX, "bytes of an abort's text");
    tally.addValue(text);
    return Types.NEVER;
  }
}
