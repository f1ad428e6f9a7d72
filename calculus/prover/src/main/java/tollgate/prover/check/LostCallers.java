package tollgate.prover.check;

import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.CallerFields;
import tollgate.prover.flow.CallerPaths;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;

/**
 * Objects wherever {@code caller()} cannot be shown to name the party that set the code off. It
 * would then be the deployer or an earlier caller, and a test for that party would pass for anyone.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class LostCallers {
  private static final String CODE = "caller-lost";

  private final CallerPaths paths;
  private final Flow flow;

  /** Whether two imports may be one deployment's. */
  private final BiPredicate<Draft.Import, Draft.Import> mayBeOne;

  private LostCallers(Flow flow, BiPredicate<Draft.Import, Draft.Import> mayBeOne) {
    this.mayBeOne = mayBeOne;
    this.flow = flow;
    this.paths = new CallerPaths(flow);
  }

  /** Checks a program before its {@link CallerFields} are added. */
  static void check(Flow flow) {
    check(flow, (one, other) -> !areApart(one, other));
  }

  /** Checks an upgrade, given the deployment that each of its imports is pinned to. */
  static void checkPins(Flow flow, List<Hash> pins) {
    List<Draft.Import> imports = flow.draft().imports();
    if (!flow.successions().upgraded.isEmpty()) {
      check(
          flow,
          (one, other) -> pins.get(imports.indexOf(one)).equals(pins.get(imports.indexOf(other))));
    }
  }

  private static void check(Flow flow, BiPredicate<Draft.Import, Draft.Import> mayBeOne) {
    if (flow.uses(Op.CALLER) || !flow.successions().upgraded.isEmpty()) {
      new LostCallers(flow, mayBeOne).check();
    }
  }

  /** Checks a finished program, which an earlier release may have built. */
  static void checkBuilt(Flow flow) {
    check(flow, Objects::equals);
    CallerPaths paths = new CallerPaths(flow);
    for (Flow.Listener listener : flow.listeners) {
      Proc.Receive receive = listener.receive();
      if ((paths.isNeeded(receive) && !paths.isPlain(receive))
          || CallerFields.lateBind(receive, flow) > 0) {
        throw new Objection(
            CODE,
            receive.at(),
            "these bytes leave it to the machine to tell who is calling here, and it may be wrong",
            "An earlier release built them. Build the program again from its source. To send it all the same, add --allow-faults.");
      }
    }
  }

  private void check() {
    for (Proc.Receive receive : paths.needed) {
      if (paths.source(receive) instanceof CallerPaths.Unclear(List<Proc.Bind> binds)) {
        throw unclear(receive, binds);
      }
      if (paths.isDeployer(receive)) {
        paths.usesOf(receive).forEach(use -> requireOwn(use, receive));
      }
    }
    for (Route route : paths.carrying) {
      route.sends.stream()
          .filter(send -> paths.isDeployer(paths.anchor(send)))
          .forEach(send -> requireOwn(send, paths.anchor(send)));
    }
    flow.listeners.stream().filter(it -> it.receive().persistent()).forEach(this::checkShared);
    flow.procs.forEach(this::checkTest);
    paths.needed.forEach(this::checkWorker);
    paths.carrying.stream().flatMap(it -> it.sends.stream()).forEach(this::checkQuoted);
    Triggers unchecked = new Triggers(flow, paths.routes, flow.trust::speaksForTheDeployer);
    for (Proc.Send send : Stream.concat(paths.ownCalls.stream(), callsOnPredecessor()).toList()) {
      if (!paths.isRecursion(send) && unchecked.isForOthers(send)) {
        throw new Objection(
            CODE,
            send.at(),
            "anyone can set this send off, and `%s` would take it for a call by the deployer"
                .formatted(paths.routes.of(send).name()),
            "Move the work to a contract on a name that is not published, and call that from both. `caller()` in it is whoever called the published one. Or send only under `if (caller() == who)`, where `who` is `deployer()`, a parameter or a literal. In an upgrade, an import counts as the first version's unless `from` gives the two different sources, and two deployments publish them.");
      }
    }
    paths.needed.stream().filter(paths::asksOffPublishedNames).forEach(this::requireNoOpenName);
  }

  /**
   * Any program, even plain Rholang, may pass a stranger's message on to an open name, and then
   * speaks for its deployer. That sender cannot know who listens, so the rule is on the receiver.
   */
  private void requireNoOpenName(Proc.Receive receive) {
    for (Proc.Bind bind : receive.binds()) {
      if (flow.values(bind.channel()).stream().anyMatch(LostCallers::isData)
          || (!flow.values(bind.channel()).isEmpty()
              && flow.within(List.of(bind.channel())).stream()
                  .allMatch(it -> isData(it) || it instanceof Value.Collection))) {
        throw new Objection(
            CODE,
            receive.at(),
            "`%s` is an open name, where `caller()` may be someone whose program only passed on a stranger's message"
                .formatted(paths.routes.of(bind).name()),
            "Take these calls on a name that you `publish`, and have callers `import` it.");
      }
    }
  }

  private static boolean isData(Value value) {
    return value instanceof Value.Constant || value instanceof Value.Computed;
  }

  /** The deployer is the caller of a process only if no one else's message has come since. */
  private void requireOwn(Proc proc, Proc.@Nullable Receive anchor) {
    Nesting.Step step = paths.triggers.firstByOthers(proc);
    boolean isTheCall =
        step != null
            && anchor != null
            && step.taker() == anchor
            && paths.source(anchor) instanceof CallerPaths.Carried;
    if (step != null && !isTheCall) {
      throw new Objection(
          CODE,
          step.quote() == null ? ((Proc.Receive) step.around()).at() : step.quote().at(),
          step.taker() != null && step.taker() != anchor && anchor != null
              ? "`caller()` in this `for` is that of the contract around it, which is always the deployer, whoever sent the message"
              : "anyone can set this code off, and `caller()` would be the deployer",
          "Take the messages with a contract in place of the `for`, or on a published name. If you mean the deployer, write `deployer()`.");
    }
  }

  /**
   * A contract inside a published one keeps that one's caller, so its name must be that caller's.
   */
  private void checkShared(Flow.Listener listener) {
    Proc.Receive contract = listener.receive();
    Proc.Receive outer = paths.anchor(contract);
    if (outer == null || !paths.isEntry(outer) || paths.isEntry(contract)) {
      return;
    }
    boolean asks =
        flow.draft().variables().hasCallerIn(contract.at())
            || Stream.concat(
                    paths.carrying.stream().flatMap(it -> it.sends.stream()),
                    paths.ownCalls.stream().filter(paths::isRecursion))
                .anyMatch(
                    it ->
                        paths.anchor(it) == outer
                            && flow.nesting().takers(it).stream()
                                .anyMatch(taker -> taker == contract));
    Set<Value> own = madeIn(outer);
    boolean isCall =
        Stream.concat(
                paths.triggers.privateCalls(contract).stream(),
                paths.triggers.outsideCalls(contract).stream())
            .anyMatch(it -> it == listener.bind());
    Set<Value> names = flow.values(listener.bind().channel());
    if (asks
        && isCall
        && names.stream().anyMatch(it -> !own.contains(it) && !(it instanceof Value.Foreign))) {
      throw new Objection(
          CODE,
          contract.at(),
          "`caller()` in this contract is whoever called the published one around it, and others can send on `%s` too"
              .formatted(paths.routes.of(listener.bind()).name()),
          "Move this contract out of the published one. If you mean that one's caller, name it out there: `let @owner <- caller() in contract ...`.");
    }
  }

  /** To its author, the names of the program that an upgrade succeeds are still its own. */
  private Stream<Proc.Send> callsOnPredecessor() {
    Set<Expr> names = new HashSet<>();
    for (Draft.Import upgraded : flow.successions().upgraded) {
      flow.draft().imports().stream()
          .filter(it -> it.equals(upgraded) || mayBeOne.test(it, upgraded))
          .forEach(it -> names.add(new Expr.Var(it.variable())));
    }
    return flow.sends().stream().filter(it -> names.contains(flow.nesting().resolve(it.channel())));
  }

  /** Different sources are taken for different deployments, until the pins are known. */
  private static boolean areApart(Draft.Import one, Draft.Import other) {
    return one.file() != null
        && other.file() != null
        && !Path.of(one.file()).normalize().equals(Path.of(other.file()).normalize());
  }

  /**
   * A test for the owner that stands after another's job has come would seem to be of its sender.
   */
  private void checkTest(Proc proc) {
    for (int branch = 0; branch < Terms.children(proc).size(); branch++) {
      if (flow.trust.checksItsCaller(new Nesting.Step(proc, branch, null))) {
        requireNoJob(proc);
      }
    }
  }

  /** A private contract that calls itself serves job after job for whoever started it. */
  private void checkWorker(Proc.Receive contract) {
    if (paths.source(contract) instanceof CallerPaths.Carried(Proc.Bind bind)
        && paths.routes.of(bind).sends.stream().anyMatch(it -> paths.anchor(it) == contract)) {
      paths.usesOf(contract).forEach(this::requireNoJob);
      paths.carrying.stream()
          .filter(it -> it != paths.routes.of(bind))
          .flatMap(it -> it.sends.stream())
          .filter(it -> paths.anchor(it) == contract)
          .forEach(this::requireNoJob);
    }
  }

  /** A job is another's message that a `for` takes whatever its key, and does not put back. */
  private void requireNoJob(Proc proc) {
    Proc.Receive anchor = paths.anchor(proc);
    for (Proc.Receive wait : flow.nesting().takers(proc)) {
      if (wait == anchor) {
        return;
      }
      for (Proc.Bind bind :
          wait.persistent()
              ? List.<Proc.Bind>of()
              : Stream.concat(
                      paths.triggers.privateCalls(wait).stream(),
                      paths.triggers.outsideCalls(wait).stream())
                  .toList()) {
        Route route = paths.routes.of(bind);
        boolean isPutBack =
            route.sends.stream()
                .anyMatch(
                    it -> flow.nesting().takers(it).stream().anyMatch(taker -> taker == wait));
        boolean isOwnName = anchor != null && madeIn(anchor).containsAll(route.channels);
        if (!isPutBack
            && !isOwnName
            && bind.patterns().stream().noneMatch(Pattern.Same.class::isInstance)) {
          throw new Objection(
              CODE,
              wait.at(),
              "`caller()` in this `for` is that of the contract around it, and not whoever sent the message on `%s`"
                  .formatted(route.name()),
              "Take the messages with a contract in place of the `for`, or send `caller()` as a field. If you mean the outer caller, test it before the `for`, or pass it to the loop as a field.");
        }
      }
    }
  }

  private static Set<Value> madeIn(Proc.Receive receive) {
    Set<Value> names = new HashSet<>();
    Terms.forEachProc(
        receive,
        proc -> {
          if (proc instanceof Proc.New fresh) {
            names.add(new Value.Name(fresh.slot()));
          }
        });
    return names;
  }

  /** Code that one call makes and another runs could be meant to speak for either. */
  private void checkQuoted(Proc.Send send) {
    Proc.Receive anchor = paths.anchor(send);
    Set<Value> own = anchor == null ? Set.of() : madeIn(anchor);
    for (Nesting.Step step :
        anchor == null ? List.<Nesting.Step>of() : flow.nesting().around(send)) {
      if (step.taker() == anchor) {
        return;
      }
      Expr.Quote quote = step.quote();
      if (quote != null
          && flow.running(false).contains(quote.body().proc())
          && flow.sends().stream()
              .anyMatch(
                  it ->
                      !own.containsAll(paths.routes.of(it).channels)
                          && !Collections.disjoint(
                              flow.within(it.arguments()), flow.values(quote)))) {
        throw new Objection(
            CODE,
            send.at(),
            "one call makes this code and another may run it, so `caller()` in `%s` could be either"
                .formatted(paths.routes.of(send).name()),
            "Send the party that you mean as a field.");
      }
    }
  }

  private Objection unclear(Proc.Receive join, List<Proc.Bind> binds) {
    return new Objection(
        CODE,
        join.at(),
        "`caller()` is needed here, and the call may be the message on `%s` or the one on `%s`"
            .formatted(paths.routes.of(binds.get(0)).name(), paths.routes.of(binds.get(1)).name()),
        "Send `caller()` as a field of the message that is the call. Or take that with a contract, and the others with a `for` inside it.");
  }
}
