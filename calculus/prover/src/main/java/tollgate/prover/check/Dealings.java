package tollgate.prover.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.check.Hazards.Hazard;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Part;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Store;
import tollgate.prover.flow.Value;

/**
 * The faults that a stranger can cause with what a program only passes on: a name that comes back
 * in an answer, a value among a collection's stacks, or a payment that another's pool will not
 * take.
 */
final class Dealings {
  static final String ADVICE =
      "Put it under `try { ... } else { ... }`, or do it before taking the state. Give a payment that is passed on one home, with `rehome(stack, address)`.";

  static final String ITEMS_ADVICE =
      "Keep callers' values and stacks in different collections, or in different columns of a tuple.";

  private final Flow flow;
  private final Routes routes;
  private final Entries entries;
  private final Publishers publishers;
  private final Origins origins;
  private final Homes homes;

  /** Whether only the imports can answer, and each only with what it has made itself. */
  private final boolean trustsAnswers;

  Dealings(Flow flow, Routes routes, Entries entries, Origins origins, Publishers publishers) {
    this.origins = origins;
    this.flow = flow;
    this.routes = routes;
    this.entries = entries;
    this.publishers = publishers;
    this.homes = new Homes(flow, routes, publishers);
    this.trustsAnswers =
        flow.sends().stream()
            .filter(
                send ->
                    flow.within(send.arguments()).stream().anyMatch(Value.Name.class::isInstance))
            .flatMap(it -> flow.values(it.channel()).stream())
            .noneMatch(this::mayLetStrangersAnswer);
  }

  private boolean mayLetStrangersAnswer(Value asked) {
    return asked instanceof Value.Name(int variable)
        ? flow.isImport(variable) && publishers.mayBe(variable, it -> it.passesOn)
        : asked instanceof Value.Registered || entries.isCallers(asked);
  }

  /** An import that is trusted with the name to send on may also hand it back inside a value. */
  boolean picksATrustedName(Hazard hazard, Proc proc) {
    List<Expr> name = new ArrayList<>();
    if (proc instanceof Proc.Send send) {
      Terms.forEachPart(send.channel(), name::add);
    }
    return trustsAnswers
        && flow.values(hazard.cause()).stream().noneMatch(entries::isCallers)
        && name.stream()
            .anyMatch(
                it ->
                    Part.isRead(it)
                        && ((Expr.Apply) it).operands().getFirst().equals(hazard.cause()));
  }

  Stream<Hazard> of(Proc proc) {
    return switch (proc) {
      case Proc.Send send -> Stream.concat(ofName(send.at(), send.channel()), ofPayments(send));
      case Proc.Receive receive ->
          receive.binds().stream().flatMap(it -> ofName(receive.at(), it.channel()));
      case Proc.Eval eval -> ofName(eval.at(), eval.code());
      default -> Stream.empty();
    };
  }

  /** An item is a name, on which a stranger's own would keep the program waiting for ever. */
  Stream<Hazard> ofItems(Proc proc) {
    return proc instanceof Proc.Match opening
            && Terms.bound(opening).stream().anyMatch(flow.draft().variables()::isBox)
            && origins.behind(new Site(opening.target(), proc)).stream()
                .flatMap(it -> flow.valuesOrLiteral(it.expr()).stream())
                .anyMatch(entries::isOthers)
        ? Stream.of(
            new Hazard(
                opening.at(), opening.target(), "this item may be a caller's value, and no stack"))
        : Stream.empty();
  }

  private Stream<Hazard> ofName(int at, Expr name) {
    return trustsAnswers || flow.values(name).stream().noneMatch(this::isUntestedAnswer)
        ? Stream.empty()
        : Stream.of(
            new Hazard(
                at,
                name,
                "a stranger may have chosen the answer that this uses as a name, and it may be of another type"));
  }

  private boolean isUntestedAnswer(Value value) {
    return value instanceof Value.Foreign
        && Store.mayBeAnyName(value)
        && entries.sortOf(value) instanceof Sort.Basic
        && flow.successions().keeperOf(value) == null;
  }

  private Stream<Hazard> ofPayments(Proc.Send send) {
    return IntStream.range(0, send.arguments().size())
        .filter(i -> routes.of(send).sort(i) == Sort.Basic.STACK)
        .mapToObj(send.arguments()::get)
        .filter(homes::mayHaveManyHomes)
        .filter(_ -> flow.values(send.channel()).stream().anyMatch(this::mayHavePools))
        .map(
            it ->
                new Hazard(
                    send.at(),
                    it,
                    "this stack may have more homes than another program's pool takes"));
  }

  private boolean mayHavePools(Value channel) {
    Integer keeper = flow.successions().keeperOf(channel);
    if (keeper != null) {
      return publishers.mayBe(keeper, Publisher::hasPools);
    }
    return channel instanceof Value.Name(int variable)
        ? flow.isImport(variable) && publishers.mayBe(variable, Publisher::hasPools)
        : Store.mayBeAnyName(channel);
  }
}
