package tollgate.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.OwedElse;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.machine.value.Fault;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/**
 * One frame of a routine, which walks its checked terms.
 *
 * <p>A term's value is null once the routine has returned, and every term above passes that on. An
 * exception would cost more than a whole call. So an {@code abort} passes up likewise, through
 * every frame. Only the rarer faults are thrown.
 */
final class Evaluator {
  private static final Value[] NO_VALUES = {};

  private final Transaction transaction;
  private final Scope scope;
  private final Primitives primitives;
  private final Value[] slots;
  private Value returned = Value.Items.UNIT;

  private Evaluator(Transaction transaction, Scope scope, @Nullable Hash caller, Value[] slots) {
    this.transaction = transaction;
    this.scope = scope;
    this.primitives = new Primitives(transaction, scope, caller);
    this.slots = slots;
  }

  /** Runs a routine whose frame starts with these values: its arguments, or an entry's draws. */
  static Value call(
      Transaction transaction, Scope scope, Routine routine, Value[] given, @Nullable Hash caller) {
    Value result = enter(transaction, scope, routine, given, caller);
    if (result == null) {
      throw Objects.requireNonNull(transaction.abort);
    }
    return result;
  }

  /** Runs a timer's {@code else} by itself. */
  static void callElse(Transaction transaction, Scope scope, OwedElse place, Outliving.Frame kept) {
    Evaluator frame = new Evaluator(transaction, scope, kept.caller(), kept.slots());
    frame.step(place.timer().at(), 0);
    frame.evaluate(place.otherwise());
    if (transaction.abort != null) {
      throw transaction.abort;
    }
  }

  /** Null if it has aborted. */
  private static @Nullable Value enter(
      Transaction transaction, Scope scope, Routine routine, Value[] given, @Nullable Hash caller) {
    Signature signature = routine.signature();
    Evaluator frame =
        new Evaluator(transaction, scope, caller, Arrays.copyOf(given, routine.slots()));
    frame.step(routine.at(), Prices.CALL);
    scope.requireArguments(signature, given);
    for (int i = 0; i < signature.parameters().size(); i++) {
      transaction.work(Prices.valueTicks(given[i].size()));
    }
    Value last = frame.evaluate(routine.body());
    if (transaction.abort != null) {
      return null;
    }
    Value result = last == null ? frame.returned : last;
    if (!frame.test(signature.result(), result)) {
      throw Scope.misfit("the result", signature.result(), result);
    }
    return result;
  }

  private @Nullable Value evaluate(Term term) {
    transaction.work(Prices.TERM_TICKS);
    return term instanceof Term.Local local ? slots[local.slot()] : evaluateNested(term);
  }

  /** It is apart so that the optimiser can inline the commonest case. */
  private @Nullable Value evaluateNested(Term term) {
    transaction.nesting++;
    Value value =
        switch (term) {
          case Term.Local local -> slots[local.slot()];
          case Term.Apply apply -> apply(apply);
          case Term.Block block -> block(block.terms());
          case Term.Literal literal -> scope.literal(literal);
          case Term.Cell cell -> scope.state().cell(cell.index(), scope);
          case Term.Input input -> scope.bindings.valueOf(input);
          case Term.If branch -> branch(branch);
          case Term.Let let -> bind(let.binder(), evaluate(let.value()));
          case Term.Assign assign -> assign(assign);
          case Term.Invoke invoke -> invoke(invoke);
          case Term.Put put -> put(put);
          case Term.Lookup lookup -> lookUp(lookup);
          case Term.Scan scan -> scan(scan);
          case Term.Fit fit -> fit(fit);
          case Term.Select select ->
              evaluate(select.tuple()) instanceof Value.Items tuple
                  ? tuple.items()[select.index()]
                  : null;
          case Term.Return exit -> exit(exit);
          case Term.Call call -> callOwn(call);
          case Term.Each loop -> each(loop);
          case Term.Purse purse -> scope.bindings.valueOf(purse);
          case Term.Blank blank -> scope.blank(blank);
          case Term.WideLiteral wide -> Value.of(wide.value());
          case Term.AddressOf imported -> addressOf(imported);
          case Term.Schedule schedule -> schedule(schedule);
          case Term.Send send -> send(send);
          case Term.Abort abort -> abort(abort);
        };
    transaction.nesting--;
    return value;
  }

  /** Leaves the values before {@code from} unset. */
  private Value @Nullable [] evaluateAll(List<Term> terms, int from) {
    Value[] values = terms.isEmpty() ? NO_VALUES : new Value[terms.size()];
    for (int i = from; i < values.length; i++) {
      Value value = evaluate(terms.get(i));
      if (value == null) {
        return null;
      }
      values[i] = value;
    }
    return values;
  }

  private @Nullable Value block(List<Term> terms) {
    Value last = Value.Items.UNIT;
    for (int i = 0; last != null && i < terms.size(); i++) {
      last = evaluate(terms.get(i));
    }
    return last;
  }

  private @Nullable Value bind(Binder binder, @Nullable Value value) {
    if (value == null) {
      return null;
    }
    transaction.work(Prices.TERM_TICKS);
    if (binder instanceof Binder.Bind(int slot)) {
      slots[slot] = value;
    } else if (binder instanceof Binder.Fields(List<Binder> fields)) {
      for (int i = 0; i < fields.size(); i++) {
        bind(fields.get(i), ((Value.Items) value).items()[i]);
      }
    }
    return Value.Items.UNIT;
  }

  private @Nullable Value assign(Term.Assign term) {
    Value value = evaluate(term.value());
    if (value == null) {
      return null;
    }
    step(term.at(), Prices.ASSIGN);
    switch (term.place()) {
      case Term.Local(int slot) -> slots[slot] = value;
      case Term.Cell(int index) -> {
        Field cell = scope.service().cells().get(index);
        if (!test(cell.type(), value)) {
          throw Scope.misfit(cell.name(), cell.type(), value);
        }
        scope.state().assign(index, value, scope);
      }
    }
    return Value.Items.UNIT;
  }

  private @Nullable Value fit(Term.Fit term) {
    Value value = evaluate(term.value());
    if (value == null || test(term.type(), value)) {
      return value;
    }
    step(term.at(), 0);
    return fallBack(term.otherwise(), () -> Scope.misfit("the value", term.type(), value));
  }

  private @Nullable Value branch(Term.If term) {
    Value condition = evaluate(term.condition());
    if (condition == null) {
      return null;
    }
    step(term.at(), Prices.BRANCH);
    return evaluate(condition == Value.Bool.TRUE ? term.then() : term.otherwise());
  }

  private @Nullable Value each(Term.Each term) {
    if (!(evaluate(term.list()) instanceof Value.Items(boolean _, Value[] items, long _))) {
      return null;
    }
    step(term.at(), 0);
    if (items.length > term.limit()) {
      throw new Fault(
          Fault.Reason.SIZE_LIMIT,
          "the list has " + items.length + " items, and the loop takes " + term.limit());
    }
    Value[] results = term.collects() ? new Value[items.length] : NO_VALUES;
    for (int i = 0; i < items.length; i++) {
      step(term.at(), Prices.TURN);
      bind(term.binder(), items[i]);
      Value result = evaluate(term.body());
      if (result == null) {
        return null;
      } else if (term.collects()) {
        results[i] = result;
      }
    }
    return term.collects() ? Value.Items.of(true, results) : Value.Items.UNIT;
  }

  private @Nullable Value exit(Term.Return term) {
    Value result = evaluate(term.value());
    if (result != null) {
      step(term.at(), 0);
      returned = result;
    }
    return null;
  }

  private @Nullable Value abort(Term.Abort term) {
    if (!(evaluate(term.text()) instanceof Value.Octets text)) {
      return null;
    }
    step(term.at(), 0);
    transaction.work(Prices.valueTicks(text.size()));
    transaction.abort = new Fault(Fault.Reason.ABORTED, text.text());
    return null;
  }

  private @Nullable Value apply(Term.Apply term) {
    Primitive op = term.op();
    Value[] operands = evaluateAll(term.operands(), op.places());
    if (operands == null) {
      return null;
    }
    long bytes = 0;
    for (int i = op.places(); Prices.ticksPerWord(op) > 0 && i < operands.length; i++) {
      bytes += operands[i].size();
    }
    for (int i = 0; i < op.places(); i++) {
      operands[i] = stackAt((Term.Place) term.operands().get(i));
    }
    step(term.at(), Prices.steps(op, bytes));
    transaction.work(Prices.ticks(op, bytes));
    Value result = primitives.apply(op, operands);
    return result != null
        ? result
        : fallBack(term.otherwise(), () -> primitives.failure(op, operands));
  }

  private @Nullable Value put(Term.Put term) {
    Value key = evaluate(term.key());
    Value value = key == null ? null : evaluate(term.value());
    if (key == null || value == null) {
      return null;
    }
    step(term.at(), Prices.ROW);
    tables().put(term, key, value);
    return Value.Items.UNIT;
  }

  private @Nullable Value lookUp(Term.Lookup term) {
    Value key = evaluate(term.key());
    if (key == null) {
      return null;
    }
    step(term.at(), Prices.ROW);
    Value found = tables().lookUp(term, key);
    return found != null ? found : fallBack(term.otherwise(), () -> tables().missing(term.table()));
  }

  private @Nullable Value scan(Term.Scan term) {
    Value[] under = evaluateAll(term.under(), 0);
    Value after = under == null || term.after() == null ? null : evaluate(term.after());
    if (under == null || (term.after() != null && after == null)) {
      return null;
    }
    step(term.at(), Prices.ROW);
    Value found = tables().scan(term, under, after);
    return found != null ? found : fallBack(term.otherwise(), () -> tables().missing(term.table()));
  }

  private @Nullable Value callOwn(Term.Call term) {
    Value[] arguments = evaluateAll(term.arguments(), 0);
    Routine method = scope.service().methods().get(term.method());
    return arguments == null
        ? null
        : enter(transaction, scope, method, arguments, primitives.caller());
  }

  private @Nullable Value invoke(Term.Invoke term) {
    Value[] arguments = evaluateAll(term.arguments(), 0);
    Value estate = arguments == null || term.estate() == null ? null : evaluate(term.estate());
    if (arguments == null || (term.estate() != null && estate == null)) {
      return null;
    }
    step(term.at(), 0);
    transaction.work(Prices.INVOKE_TICKS);
    if (transaction.nesting > ServiceLimits.INVOKE_NESTING_MAX) {
      throw new Fault(Fault.Reason.SIZE_LIMIT, "the code is nested too deep, through all services");
    }
    Signature assumed = scope.direct.imports().get(term.service()).get(term.method());
    Scope callee = transaction.reach(scope.bindings.imports().get(term.service()));
    callee.state().requireLiving();
    primitives.requireUnfrozen(arguments);
    Routine method = callee.service().methods().get(callee.service().indexOf(assumed.name()));
    Hash caller = scope.speaker(term.purse());
    Value result =
        enter(
            transaction,
            callee,
            method,
            arguments,
            estate == null ? caller : Scope.addressOf(estate));
    if (result == null) {
      return null;
    }
    step(term.at(), 0);
    if (!scope.fits(assumed.result(), result)) {
      throw Scope.misfit("the result of " + assumed.name(), assumed.result(), result);
    }
    return assumed.result().hasStack() ? handTo(Objects.requireNonNull(caller), result) : result;
  }

  private Value addressOf(Term.AddressOf term) {
    step(term.at(), 0);
    transaction.work(Prices.INVOKE_TICKS);
    return Value.of(
        scope.direct.service() == null
            ? transaction
                .reach(scope.bindings.imports().get(term.service()))
                .state()
                .deployed
                .address()
            : scope.state().deployed.charter().importAddresses().get(term.service()));
  }

  private Value handTo(Hash home, Value value) {
    if (value instanceof Value.Items tuple && !tuple.isList()) {
      Value[] fields = new Value[tuple.items().length];
      Arrays.setAll(fields, i -> handTo(home, tuple.items()[i]));
      return Value.Items.tuple(fields);
    }
    return value instanceof Stack stack ? primitives.handTo(home, stack) : value;
  }

  private @Nullable Value schedule(Term.Schedule term) {
    Value[] arguments = evaluateAll(term.arguments(), 0);
    Value time = arguments == null ? null : evaluate(term.timeMs());
    if (arguments == null || time == null) {
      return null;
    }
    step(term.at(), Prices.SCHEDULE);
    Stack fuel = term.fuel() == null ? null : stackAt(term.fuel());
    Outliving.Frame frame = new Outliving.Frame(slots, primitives.caller());
    String whyNot = new Timers(transaction, scope).set(term, arguments, time, fuel, frame);
    return whyNot == null
        ? Value.Items.UNIT
        : fallBack(term.otherwise(), () -> new Fault(Fault.Reason.OUT_OF_RANGE, whyNot));
  }

  private @Nullable Value send(Term.Send term) {
    Value[] fields = new Value[term.fields().size()];
    Shape shape =
        scope.program.program().header().imports().get(term.name()).type().shape(fields.length);
    for (int i = 0; i < fields.length; i++) {
      if (shape.fields().get(i) != Sort.Basic.STACK) {
        Value value = evaluate(term.fields().get(i));
        if (value == null) {
          return null;
        }
        fields[i] = value;
      }
    }
    for (int i = 0; i < fields.length; i++) {
      if (shape.fields().get(i) == Sort.Basic.STACK) {
        fields[i] = stackAt((Term.Place) term.fields().get(i));
      }
    }
    step(term.at(), Prices.SEND);
    Fault whyNot = new Letters(transaction, scope, primitives).send(term.name(), shape, fields);
    return whyNot == null ? Value.Items.UNIT : fallBack(term.otherwise(), () -> whyNot);
  }

  private @Nullable Value fallBack(@Nullable Term otherwise, Supplier<Fault> fault) {
    if (otherwise == null) {
      throw fault.get();
    }
    return evaluate(otherwise);
  }

  private Stack stackAt(Term.Place place) {
    return (Stack)
        switch (place) {
          case Term.Local(int slot) -> slots[slot];
          case Term.Cell(int index) -> scope.state().cell(index, scope);
        };
  }

  /** Pays for testing whether a value fits, which looks no further than the type's size. */
  private boolean test(Type type, Value value) {
    transaction.work(Prices.valueTicks(Math.min(value.size(), type.bytesMax())));
    return scope.fits(type, value);
  }

  private Tables tables() {
    return new Tables(transaction, scope);
  }

  private void step(int at, long steps) {
    transaction.moveTo(scope.program.hash(), at);
    transaction.step(steps);
  }
}
