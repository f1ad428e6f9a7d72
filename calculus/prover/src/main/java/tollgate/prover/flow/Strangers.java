package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Notation;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Prices the names and code that come from other deployments with no type to tell what they cost.
 *
 * <p>What this program <b>asked</b> for comes back on a name that it sent in a request. It is
 * priced by the {@link Handouts} of the programs that it imports from, and refused if they do not
 * tell. A name that a caller <b>brought</b> is answered for what its field states, and that caller
 * is refused if its name needs more.
 */
public final class Strangers {
  /** The other programs, which are read only if a price is wanted. */
  public interface Others {
    /** That of an import's variable. */
    Optional<Handouts> publisher(int variable);

    /** Those of all imports, and of their imports in turn as far as they are known. */
    List<Handouts> publishers();

    /** Every program on the ledger, where they are known. */
    Optional<List<Handouts>> all();
  }

  private final Flow flow;
  private final Routes routes;
  private final Others others;

  /** The names that are sent in requests: to imports, and to anyone. */
  private final Set<Value> toImports;

  private final Set<Value> toAnyone;
  private final List<Proc> unpriced = new ArrayList<>();

  Strangers(Flow flow, Routes routes, Others others) {
    this.flow = flow;
    this.routes = routes;
    this.others = others;
    Set<Value> imports =
        flow.draft.imports().stream()
            .map(it -> new Value.Name(it.variable()))
            .collect(Collectors.toSet());
    this.toImports = returnChannels(imports::contains);
    this.toAnyone =
        returnChannels(
            it ->
                imports.contains(it)
                    || !(it instanceof Value.Name
                        || it instanceof Value.Foreign
                        || it == Value.Given.PRINTER));
  }

  /** What is sent on some channels, and on the names that come back on that in turn. */
  private Set<Value> returnChannels(Predicate<Value> takesRequests) {
    Set<Value> sent = new HashSet<>();
    for (int before = -1; before < sent.size(); ) {
      before = sent.size();
      for (Proc.Send send : flow.sends) {
        if (flow.values(send.channel()).stream()
            .anyMatch(it -> takesRequests.test(it) || cameOn(sent, it))) {
          sent.addAll(flow.within(send.arguments()));
        }
      }
    }
    return sent;
  }

  private boolean cameOn(Set<Value> names, Value value) {
    Flow.Listener listener = flow.listenerOf(value);
    return listener != null
        && flow.values(listener.bind().channel()).stream()
            .anyMatch(it -> it instanceof Value.Name && names.contains(it));
  }

  private boolean isAskedFor(Value value) {
    return cameOn(toAnyone, value) || value.equals(new Value.Registered(null));
  }

  /**
   * Whether it came to a single {@code for}, or from the registry, and not in a call on a contract.
   */
  private boolean isAwaited(Value value) {
    Flow.Listener listener = flow.listenerOf(value);
    return listener == null ? value instanceof Value.Registered : !listener.receive().persistent();
  }

  /** The programs that some values may come from. */
  private List<Handouts> sources(Set<Value> values, Predicate<Handouts> hasOne) {
    List<Handouts> near =
        values.stream().anyMatch(it -> cameOn(toImports, it)) ? others.publishers() : List.of();
    boolean isEnough = near.stream().anyMatch(hasOne) && near.stream().noneMatch(it -> it.relays);
    return isEnough || values.stream().noneMatch(this::isAwaited)
        ? near
        : others.all().orElse(near);
  }

  /** Whether no program that is known could have given these values, and another one may have. */
  private boolean isUnknown(Set<Value> values, List<Handouts> sources, Predicate<Handouts> hasOne) {
    return values.stream().anyMatch(it -> isAskedFor(it) && isAwaited(it))
        && others.all().isEmpty()
        && sources.stream().noneMatch(hasOne)
        && (sources.isEmpty() || sources.stream().anyMatch(it -> it.relays));
  }

  /** A dry run shows whether an offer is enough, unless it is made later or for a caller. */
  private boolean dryRunTells() {
    return flow.published.isEmpty() && !flow.hasTimers();
  }

  /** The shape that pays for any name which a route's channel may be, if its own does not. */
  @Nullable Shape price(Route route) {
    route.sends.forEach(
        send -> route.allowance = Math.max(route.allowance, flow.offer(send.channel())));
    Set<Value> foreign = strangersIn(route.channels);
    if (route.given != null || route.sends.isEmpty() || foreign.isEmpty()) {
      return null;
    }
    Predicate<Handouts> hasOne = it -> it.shapes.stream().anyMatch(shape -> fits(route, shape));
    List<Handouts> sources = sources(foreign, hasOne);
    List<Shape> shapes =
        sources.stream()
            .flatMap(it -> it.shapes.stream())
            .filter(it -> fits(route, it))
            .distinct()
            .toList();
    boolean isMixed = !foreign.equals(Flow.present(route.channels));
    Shape own = new Shape(route.sorts, Linear.of(route.allowance));
    if (route.binds().stream().anyMatch(it -> !strangersIn(flow.values(it.channel())).isEmpty())) {
      // A receive may assume no more than a name brings, so only the very shape will do.
      return isMixed || shapes.size() != 1 || shapes.getFirst().allowsSend(own)
          ? null
          : shapes.getFirst();
    }
    if (isMixed) {
      // It may be one of this program's own names too, whose shape is not another's to settle.
      shapes.forEach(it -> route.allowance = Math.max(route.allowance, it.toll().constant()));
      return null;
    }
    if (isUnknown(foreign, sources, hasOne) && (route.allowance == 0 || !dryRunTells())) {
      unpriced.addAll(route.sends);
    }
    if (route.allowance == 0
        && shapes.isEmpty()
        && others.all().isEmpty()
        && foreign.stream().anyMatch(it -> it instanceof Value.Foreign && isAwaited(it))) {
      route.sends.stream().filter(this::isPartOfADeal).forEach(unpriced::add);
    }
    return shapes.stream().allMatch(it -> it.allowsSend(own))
        ? null
        : shapes.stream()
            .reduce(Strangers::either)
            .map(it -> either(it, new Shape(it.fields(), own.toll())))
            .orElse(null);
  }

  /** Whether its activation also pays, tells or retires, which would go on if it were left out. */
  private boolean isPartOfADeal(Proc.Send send) {
    List<Proc> beside = new ArrayList<>();
    for (Nesting.Step step : flow.nesting().around(send)) {
      if (step.quote() != null || step.around() instanceof Proc.Receive) {
        break;
      }
      if (step.around() instanceof Proc.Par par) {
        Terms.forEachInActivation(par, beside::add);
      }
    }
    return beside.stream()
        .anyMatch(
            it ->
                it instanceof Proc.Deposit || it instanceof Proc.Emit || it instanceof Proc.Retire);
  }

  private boolean fits(Route route, Shape shape) {
    boolean fits = shape.arity() == route.arity();
    for (int i = 0; i < route.arity() && fits; i++) {
      Sort sort = shape.fields().get(i);
      int field = i;
      fits =
          (sort == Sort.Basic.STACK) == (route.sort(i) == Sort.Basic.STACK)
              && route.sends.stream()
                  .anyMatch(send -> flow.mayBe(send.arguments().get(field), Kind.of(sort)));
    }
    return fits;
  }

  private static Shape either(Shape one, Shape other) {
    List<Sort> fields =
        IntStream.range(0, one.arity())
            .mapToObj(
                i ->
                    one.fields().get(i).equals(other.fields().get(i))
                        ? one.fields().get(i)
                        : Sort.Basic.ANY)
            .toList();
    Map<Measure, Long> rates = new LinkedHashMap<>();
    Stream.of(one, other)
        .flatMap(it -> it.toll().terms().stream())
        .forEach(it -> rates.merge(it.measure(), it.coefficient(), Math::max));
    List<Linear.Term> terms =
        rates.entrySet().stream().map(it -> new Linear.Term(it.getValue(), it.getKey())).toList();
    return new Shape(
        fields, new Linear(Math.max(one.toll().constant(), other.toll().constant()), terms));
  }

  /** The most that another deployment's code may cost where this runs it. */
  public long price(Proc.Eval eval) {
    Set<Value> values = flow.values(eval.code());
    long stated = flow.statedCost(eval.code());
    if (stated >= 0) {
      return stated;
    }
    Set<Value> foreign = strangersIn(values);
    Predicate<Handouts> hasOne = it -> it.codeCost >= 0;
    List<Handouts> sources = sources(foreign, hasOne);
    boolean isOffered = Flow.areStrangers(values);
    if (values.stream().anyMatch(it -> Store.mayBeAnyName(it) && Flow.isFromCaller(it))
        || (foreign.equals(Flow.present(values))
            && isUnknown(foreign, sources, hasOne)
            && !(isOffered && dryRunTells()))) {
      unpriced.add(eval);
    }
    return sources.stream()
        .mapToLong(it -> it.codeCost)
        .reduce(isOffered ? Flow.ALLOWANCE : 0, Math::max);
  }

  private static Set<Value> strangersIn(Set<Value> values) {
    Set<Value> foreign = new LinkedHashSet<>(values);
    foreign.removeIf(it -> !Flow.areStrangers(Set.of(it)));
    return foreign;
  }

  /** Objects to whatever could fault because one side pays less than the other needs. */
  public void check(Function<Route, Shape> shapes, ToLongFunction<Expr.Quote> costs) {
    Set<Proc> running = flow.running(true);
    for (Proc proc : unpriced) {
      if (running.contains(proc) && !flow.isTried(proc)) {
        throw proc instanceof Proc.Send send ? unknownToll(send) : unknownCost((Proc.Eval) proc);
      }
    }
    for (Proc.Send send : flow.sends) {
      Shape given = routes.of(send).given;
      for (int i = 0; given != null && i < send.arguments().size(); i++) {
        checkCode(send, i, given.fields().get(i), costs);
        checkNames(send, i, shapes);
      }
    }
  }

  private void checkCode(Proc.Send send, int field, Sort sort, ToLongFunction<Expr.Quote> costs) {
    for (Expr.Quote quote : flow.quotes(send.arguments().get(field))) {
      if (sort instanceof Sort.Code(long most)
          && costs.applyAsLong(quote) > most
          && !flow.isTried(send)) {
        throw new Objection(
            "toll-settled",
            send.at(),
            "this code costs %s, but `%s` runs code of at most %s"
                .formatted(costs.applyAsLong(quote), routes.of(send).name, most),
            "Send code that only wakes a `for` of your own, and do the work there.");
      }
    }
  }

  private void checkNames(Proc.Send send, int field, Function<Route, Shape> shapes) {
    List<Shape> tolled =
        flow.within(List.of(send.arguments().get(field))).stream()
            .filter(Value.Name.class::isInstance)
            .flatMap(name -> routes.on(name).stream())
            .map(shapes)
            .filter(it -> !it.toll().isZero())
            .toList();
    for (Draft.Import each : tolled.isEmpty() ? List.<Draft.Import>of() : flow.draft.imports()) {
      if (!flow.values(send.channel()).contains(new Value.Name(each.variable()))) {
        continue;
      }
      for (Handouts.Answer answer :
          others.publisher(each.variable()).map(it -> it.answers).orElse(List.of())) {
        boolean isToThis =
            answer.label().names(each.label().text())
                && answer.arity() == send.arguments().size()
                && answer.field() == field;
        if (isToThis
            && tolled.stream()
                .anyMatch(
                    it ->
                        it.arity() == answer.offered().arity()
                            && !answer.offered().toll().covers(it.toll()))) {
          throw new Objection(
              "toll-settled",
              send.at(),
              "`%s` answers on field %s with a toll of %s, which is too little for what listens there"
                  .formatted(routes.of(send).name, field + 1, Notation.tollOf(answer.offered())),
              "Listen for the answer with a `for`, which brings its own tokens.");
        }
      }
    }
  }

  private Objection unknownToll(Proc.Send send) {
    return new Objection(
        "toll-unknown",
        send.at(),
        "`"
            + routes.of(send).name
            + "` comes from another deployment, and nothing here tells its toll",
        "Import from the program that makes it, naming its source. Or state what you offer, and what to do if that is too little: `for (till: Name<200> <- ret) { try { till!(...) } else { ... } }`.");
  }

  private static Objection unknownCost(Proc.Eval eval) {
    return new Objection(
        "toll-unknown",
        eval.at(),
        "this runs another deployment's code, and nothing here tells its cost",
        "State the most that it may cost where it is received, as in `@job: Proc<200>`. Dearer code is then turned away in its sender.");
  }
}
