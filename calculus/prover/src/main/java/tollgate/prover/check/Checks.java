package tollgate.prover.check;

import static tollgate.prover.check.Subject.Stage.ARGUMENTS;
import static tollgate.prover.check.Subject.Stage.BUILT;
import static tollgate.prover.check.Subject.Stage.PINS;
import static tollgate.prover.check.Subject.Stage.SOURCE;
import static tollgate.prover.check.Subject.Stage.TRIAL;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tollgate.prover.flow.Declines;

/** All the checks on plain contracts, in the order in which they object. */
public final class Checks {
  /** No ledger has more tokens. */
  public static final long SUPPLY_MAX = Long.MAX_VALUE / 2;

  private record Check(Set<Subject.Stage> stages, Consumer<Subject> test) {}

  private static final Set<Subject.Stage> CODE = Set.of(SOURCE, BUILT);

  private static final List<Check> ALL =
      List.of(
          new Check(Set.of(SOURCE), it -> LostCallers.check(it.written)),
          new Check(Set.of(BUILT), it -> LostCallers.checkBuilt(it.flow)),
          new Check(CODE, it -> ViewReads.check(it.flow.draft().body())),
          new Check(CODE, it -> PooledRefunds.check(it.flow, it.routes, it.publishers)),
          // A source gets this one with its proof, even if it allows faults.
          new Check(Set.of(BUILT), it -> Declines.check(it.flow, it.routes, false)),
          new Check(Set.of(SOURCE), it -> TakenItems.check(it.flow, it.routes)),
          new Check(CODE, it -> CertainFaults.check(it.flow, it.routes, it.shapes, it.imports)),
          new Check(
              CODE,
              it -> CallerFaults.check(it.flow, it.routes, it.shapes, it.imports, it.publishers)),
          new Check(CODE, it -> Absences.check(it.flow, it.routes, it.publishers)),
          new Check(
              CODE,
              it -> Handovers.check(it.flow, it.routes, it.shapes, it.imports, it.publishers)),
          new Check(CODE, it -> Deputies.check(it.flow, it.routes, it.imports, it.publishers)),
          new Check(CODE, Offers::check),
          new Check(Set.of(PINS), it -> LostCallers.checkPins(it.flow, it.pins)),
          new Check(
              Set.of(ARGUMENTS),
              it ->
                  TimeArguments.check(
                      it.flow, it.routes, it.given().deployment(), it.given().nowMs())),
          new Check(Set.of(ARGUMENTS, TRIAL), ArgumentFaults::check));

  private Checks() {}

  /** Throws the first {@link tollgate.prover.draft.Objection}, if there is one. */
  public static void apply(Subject subject) {
    ALL.stream()
        .filter(it -> it.stages().contains(subject.stage))
        .forEach(it -> it.test().accept(subject));
  }
}
