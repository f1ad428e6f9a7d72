package tollgate.runtime;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.OwedElse;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.machine.edition.Gate;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/**
 * What becomes of a timer that its service's end comes before, if its {@link OwedElse else is
 * owed}. It takes that {@code else} at the end if it only tells, or if the timer renews itself, so
 * that no period is charged after a cancellation. Any other {@code else} was written for the moment
 * of setting, and could pay what has been paid since. Its timer keeps its turn instead.
 *
 * @param late the {@code else} to run, if there is one
 * @param keepsItsTurn whether the timer runs at its own time, unless that {@code else} has run.
 *     None does for the sake of an event, since the turn could move money
 */
record Outliving(@Nullable OwedElse late, Frame frame, boolean keepsItsTurn) {
  /**
   * What an {@code else} sees of the routine that it stands in.
   *
   * @param slots null where a value is not known
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Frame(Value[] slots, @Nullable Hash caller) {
    static final Frame NONE = new Frame(new Value[0], null);
  }

  /** Before, every such timer was dropped. */
  static final Gate IS_OWED_A_TURN = Gate.since(8);

  /** A stack that pays for a timer also pays for keeping large locals. */
  static final Gate KEEPS_LARGE_LOCALS = Gate.since(9);

  /** If no deposit covers them, they may weigh no more than the timer's least one. */
  private static final int LOCALS_BYTES_MAX = 256;

  /**
   * What a timer keeps of the place that sets it. That is nothing if its {@code else} is not owed,
   * and otherwise the program's hash, the place's index, its locals if they can be kept, its caller
   * if it has one, and whether the else only tells.
   */
  static Value originOf(
      Deployed service, List<OwedElse> all, int index, Frame frame, long paidUnits) {
    if (index < 0) {
      return Value.Items.UNIT;
    }
    Value kept = localsOf(all.get(index), frame);
    return Value.Items.tuple(
        Value.of(service.program().hash()),
        new Value.Int(index),
        unitsOf(kept) <= paidUnits ? kept : Value.Items.UNIT,
        frame.caller == null ? Value.of("") : Value.of(frame.caller),
        Value.of(all.get(index).onlyTells()));
  }

  /** The deposit that it takes to keep the locals of a place, beside the timer's own. */
  static long unitsToKeep(OwedElse place, Frame frame) {
    return unitsOf(localsOf(place, frame));
  }

  private static long unitsOf(Value locals) {
    return Tariff.units(Math.max(0, locals.size() - LOCALS_BYTES_MAX));
  }

  /** None if a stack is among them. */
  private static Value localsOf(OwedElse place, Frame frame) {
    Value[] locals = place.locals().stream().map(it -> frame.slots[it]).toArray(Value[]::new);
    return Stream.of(locals).anyMatch(Stack.class::isInstance)
        ? Value.Items.UNIT
        : Value.Items.tuple(locals);
  }

  static Outliving of(Layout.Timer timer, Deployed service, ServiceCut cut) {
    List<OwedElse> all = cut.owedElses(service);
    Value[] origin = timer.origin() == null ? null : ((Value.Items) timer.origin()).items();
    if (origin == null) {
      return service.upgrade() == null ? inferred(timer, service, cut) : withNoElse(false);
    }
    if (origin.length == 0) {
      return withNoElse(false);
    }
    if (service.program().hash().equals(Scope.addressOf(origin[0]))) {
      OwedElse place = all.get((int) ((Value.Int) origin[1]).value());
      Value[] slots = new Value[place.setter().slots()];
      Value[] locals = ((Value.Items) origin[2]).items();
      List<Integer> used = place.locals();
      for (int i = 0; i < locals.length; i++) {
        slots[used.get(i)] = locals[i];
      }
      return of(place, new Frame(slots, Scope.addressOf(origin[3])));
    }
    return withNoElse(origin[4] == Value.Bool.FALSE);
  }

  /**
   * For one that earlier rules set. Nothing runs on a guess: an {@code else} only if no other place
   * can have set it, and its turn only if each that can owes more than an event.
   */
  private static Outliving inferred(Layout.Timer timer, Deployed service, ServiceCut cut) {
    long places =
        cut.timerPlaces(service).stream().filter(it -> mayHaveSet(it, timer, service)).count();
    List<OwedElse> owed =
        cut.owedElses(service).stream()
            .filter(it -> mayHaveSet(it.timer(), timer, service))
            .toList();
    if (owed.isEmpty() || owed.size() < places) {
      return withNoElse(false);
    }
    return places == 1
        ? of(owed.getFirst(), frameIn(timer, owed.getFirst()))
        : withNoElse(owed.stream().noneMatch(OwedElse::onlyTells));
  }

  /** A timer for {@code now()} is never past the end, and one for a given time has that time. */
  private static boolean mayHaveSet(Term.Schedule place, Layout.Timer timer, Deployed service) {
    return place.method() == timer.method()
        && switch (place.timeMs()) {
          case Term.Apply it -> it.op() != Primitive.NOW;
          case Term.Given it ->
              service.charter().bindings().valueOf(it).equals(new Value.Int(timer.dueMs()));
          default -> true;
        };
  }

  private static Outliving of(OwedElse place, Frame frame) {
    boolean hasLocals = place.locals().stream().allMatch(it -> frame.slots[it] != null);
    return hasLocals && (place.onlyTells() || (place.renews() && !place.skipsCode()))
        ? new Outliving(place, frame, !place.onlyTells())
        : withNoElse(!place.onlyTells());
  }

  private static Outliving withNoElse(boolean keepsItsTurn) {
    return new Outliving(null, Frame.NONE, keepsItsTurn);
  }

  /** It has the locals that were passed to the timer as they were, or were its time. */
  private static Frame frameIn(Layout.Timer timer, OwedElse place) {
    Term.Schedule term = place.timer();
    Value[] given = ((Value.Items) timer.arguments()).items();
    Value[] slots = new Value[place.setter().slots()];
    if (term.timeMs() instanceof Term.Local(int slot)) {
      slots[slot] = new Value.Int(timer.dueMs());
    }
    for (int i = 0; i < given.length; i++) {
      if (term.arguments().get(i) instanceof Term.Local(int slot)) {
        slots[slot] = given[i];
      }
    }
    return new Frame(slots, null);
  }
}
