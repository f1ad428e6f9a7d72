package tollgate.kernel.service.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tollgate.kernel.Header;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.check.Refused;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;

/** Finds what each routine of a program needs, and holds the program to what it states. */
public final class DirectChecker {
  private final Direct direct;
  private final Declarations declared;
  private final Scope scope = new Scope();
  private final Tally tally = new Tally();
  private final TermRules terms;

  private DirectChecker(Header header, Direct direct) {
    this.direct = direct;
    declared = new Declarations(header, direct);
    terms = new TermRules(declared, scope, tally);
  }

  /** Throws {@link Refused} unless the code keeps every rule, and states enough. */
  public static void check(Header header, Direct direct) {
    DirectChecker checker = new DirectChecker(header, direct);
    List<Direct.PerItem> needed = checker.eachRoutine(checker::verified).loops();
    for (Direct.PerItem need : needed) {
      Refuse.unless(
          direct.loops().stream()
              .anyMatch(it -> it.parameter() == need.parameter() && it.cost().covers(need.cost())),
          Cause.UNDERFUNDED,
          "a loop over a parameter needs more for each item than the program states");
    }
  }

  /**
   * The same code with its costs and its frames' sizes.
   *
   * @param stated the cost to state for a method or {@code on end}, given its signature with the
   *     least that {@link #check} accepts
   */
  public static Direct price(Header header, Direct direct, Function<Signature, Cost> stated) {
    DirectChecker checker = new DirectChecker(header, direct);
    return checker.eachRoutine(it -> checker.priced(it, stated));
  }

  private Direct eachRoutine(Function<Routine, Routine> walk) {
    try {
      Service service = direct.service() == null ? null : eachRoutine(direct.service(), walk);
      scope.enterEntry(direct.entry(), direct.draws());
      Routine entry = walk.apply(direct.entry());
      terms.calls().finish();
      return new Direct(
          direct.parameters(), direct.draws(), direct.imports(), service, entry, tally.loops());
    } catch (Refused e) {
      throw e.placedAt(scope.at());
    }
  }

  private Service eachRoutine(Service service, Function<Routine, Routine> walk) {
    List<Routine> methods = new ArrayList<>(service.methods().size());
    for (Routine method : service.methods()) {
      scope.enterMethod(method);
      methods.add(walk.apply(method));
      terms.calls().define(methods.getLast().signature(), tally.total());
    }
    Service.Ending ending = service.ending();
    if (ending != null) {
      scope.enterEnd(ending.onEnd());
      terms.expect(Kind.WIDE, ending.latestMs());
      terms.expect(Kind.BYTES, ending.heir());
      ending = new Service.Ending(ending.latestMs(), ending.heir(), walk.apply(ending.onEnd()));
    }
    Service.Upgrading upgrading = service.upgrading();
    if (upgrading != null) {
      Term admin = upgrading.admin();
      Refuse.unless(
          admin instanceof Term.Given
              || (admin instanceof Term.Cell(int cell)
                  && Declarations.member(service.cells(), cell).type().equals(Type.ADDRESS)),
          Cause.TYPE,
          "an admin is fixed by the deployment, or is a cell that holds an address");
      terms.expect(Kind.BYTES, admin);
      terms.expect(Kind.WIDE, upgrading.noticeMs());
    }
    return new Service(
        service.assets(), service.cells(), service.tables(), methods, ending, service.upgrading());
  }

  private Routine verified(Routine routine) {
    Refuse.unless(
        routine.cost().covers(need(routine)),
        Cause.UNDERFUNDED,
        "this needs more steps, room or work than it states");
    Refuse.unless(
        routine.slots() == scope.slotsMax(), Cause.SCOPE, "this states the wrong size of frame");
    return routine;
  }

  private Routine priced(Routine routine, Function<Signature, Cost> stated) {
    Signature least = routine.signature().withCost(need(routine));
    Signature signature = scope.isEntry() ? least : least.withCost(stated.apply(least));
    return new Routine(routine.at(), signature, scope.slotsMax(), routine.body());
  }

  private Cost need(Routine routine) {
    Signature signature = routine.signature();
    declared.check(signature);
    tally.restart(Cost.ZERO);
    tally.add(Prices.CALL, 0, Prices.valueTicks(signature.result().bytesMax()));
    for (Field parameter : signature.parameters()) {
      tally.addValue(parameter.type());
    }
    terms.result(routine.body());
    scope.moveTo(routine.at());
    return Tally.limited(tally.total());
  }
}
