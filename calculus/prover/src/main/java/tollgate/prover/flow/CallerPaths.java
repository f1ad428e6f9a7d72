package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;

/**
 * Works out whom each {@code caller()} names. A message on a private name is from whoever {@code
 * caller()} names where it is sent, so a need for the caller is followed back, send by send, to the
 * receives that other deployments call.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class CallerPaths {
  /** Where a receive gets its caller. */
  sealed interface Source {}

  /** From the machine, which knows who sent another deployment's message. */
  record Asked() implements Source {}

  /** In a field, from the contract that it has succeeded. */
  record Forwarded(int variable) implements Source {}

  /** With the message on one of its private names. */
  public record Carried(Proc.Bind bind) implements Source {
    boolean isOn(Proc.Bind other) {
      return bind == other;
    }
  }

  /** It takes no call, and so has the caller of the code around it. */
  record Kept() implements Source {}

  /** Several of its messages may be calls. */
  public record Unclear(List<Proc.Bind> binds) implements Source {}

  final Flow flow;
  public final Routes routes;
  final Nesting nesting;
  public final Triggers triggers;

  /** The receives whose callers are needed, in the order in which they were found. */
  public final List<Proc.Receive> needed = new ArrayList<>();

  /** The routes whose messages must say whom they are from. */
  public final Set<Route> carrying = new LinkedHashSet<>();

  /** The program's own sends to receives that ask the machine. */
  public final List<Proc.Send> ownCalls = new ArrayList<>();

  private final IdentityHashMap<Proc.Receive, Source> sources = new IdentityHashMap<>();

  public CallerPaths(Flow flow) {
    this.flow = flow;
    this.routes = Routes.of(flow, false);
    this.nesting = flow.nesting();
    this.triggers = new Triggers(flow, routes, _ -> false);
    flow.listeners.stream()
        .map(Flow.Listener::receive)
        .filter(it -> readIn(it) != null)
        .forEach(this::need);
    for (int next = 0; next < needed.size(); next++) {
      follow(needed.get(next));
    }
  }

  /** The {@code let} at the top of a body that names its caller, if it has one. */
  static Proc.@Nullable Match readIn(Proc.Receive receive) {
    List<Proc.Match> found = new ArrayList<>();
    Terms.forEachInActivation(
        receive.body().proc(),
        proc -> {
          if (proc instanceof Proc.Match match && Terms.isCaller(match.target())) {
            found.add(match);
          }
        });
    return found.isEmpty() ? null : found.getFirst();
  }

  public boolean isNeeded(Proc.Receive receive) {
    return sources.containsKey(receive);
  }

  public Source source(Proc.Receive receive) {
    return Objects.requireNonNull(sources.get(receive));
  }

  /** The nearest receive on a published name, or else the nearest contract, or else {@code for}. */
  public Proc.@Nullable Receive anchor(Proc proc) {
    List<Proc.Receive> takers = nesting.takers(proc);
    return takers.stream()
        .filter(this::isEntry)
        .findFirst()
        .or(() -> takers.stream().filter(Proc.Receive::persistent).findFirst())
        .or(() -> takers.stream().findFirst())
        .orElse(null);
  }

  /** Whether it is on a published name, or succeeds a contract that is. */
  public boolean isEntry(Proc.Receive receive) {
    return isPublished(receive) || flow.successions().callerOf(receive) != null;
  }

  /** Whether it gets its caller from the machine, on names that are not published. */
  public boolean asksOffPublishedNames(Proc.Receive receive) {
    return source(receive) instanceof Asked && !isPublished(receive);
  }

  private boolean isPublished(Proc.Receive receive) {
    return receive.binds().stream().anyMatch(it -> flow.isPublishedName(it.channel()));
  }

  /** The machine keeps the caller of a receive that asks for it, and sends on its own name. */
  public boolean isRecursion(Proc.Send send) {
    Proc.Receive anchor = anchor(send);
    return anchor != null
        && flow.isPublishedName(send.channel())
        && anchor.binds().stream().anyMatch(it -> it.channel().equals(send.channel()))
        && nesting.around(send).stream()
            .takeWhile(it -> it.taker() != anchor)
            .allMatch(it -> it.quote() == null);
  }

  private void need(Proc.@Nullable Receive receive) {
    if (receive != null && !sources.containsKey(receive)) {
      sources.put(receive, find(receive));
      needed.add(receive);
    }
  }

  private void follow(Proc.Receive receive) {
    switch (source(receive)) {
      case Carried(Proc.Bind bind) -> {
        if (carrying.add(routes.of(bind))) {
          routes.of(bind).sends.forEach(send -> need(anchor(send)));
        }
      }
      case Kept _ -> need(anchor(receive));
      case Asked _ -> {
        for (Proc.Bind bind : receive.binds()) {
          boolean isCalling =
              isPublished(receive)
                  ? flow.isPublishedName(bind.channel())
                  : !routes.isClosed(routes.of(bind));
          for (Proc.Send send : isCalling ? routes.of(bind).sends : List.<Proc.Send>of()) {
            ownCalls.add(send);
            need(isRecursion(send) ? anchor(send) : null);
          }
        }
      }
      case Forwarded _, Unclear _ -> {}
    }
  }

  private Source find(Proc.Receive receive) {
    Integer forwarded = flow.successions().callerOf(receive);
    if (forwarded != null) {
      return new Forwarded(forwarded);
    }
    if (isPublished(receive)) {
      return new Asked();
    }
    List<Proc.Bind> calls = triggers.privateCalls(receive);
    List<Proc.Bind> outside =
        receive.binds().stream().filter(it -> !routes.isClosed(routes.of(it))).toList();
    // No send on a name that was handed over is from anyone. Only its own `caller()` refuses one.
    if (!outside.isEmpty()
        && (receive.persistent()
            || readIn(receive) != null
            || outside.stream().anyMatch(this::canBeChosen))) {
      return calls.isEmpty()
          ? new Asked()
          : new Unclear(List.of(outside.getFirst(), calls.getFirst()));
    }
    if (receive.persistent() && receive.binds().size() == 1) {
      return new Carried(receive.binds().getFirst());
    }
    List<Proc.Bind> usedUp =
        calls.stream().filter(it -> !alwaysSends(receive.body().proc(), it.channel())).toList();
    List<Proc.Bind> best = usedUp.isEmpty() ? calls : usedUp;
    return switch (best.size()) {
      case 0 -> new Kept();
      case 1 -> new Carried(best.getFirst());
      default -> new Unclear(best);
    };
  }

  private boolean canBeChosen(Proc.Bind bind) {
    return flow.values(bind.channel()).stream()
        .anyMatch(
            it ->
                !(it instanceof Value.Name)
                    || flow.published.contains(it)
                    || flow.registered().contains(it));
  }

  /** Whether every path sends on a name, as code does that only looks at an entry. */
  private static boolean alwaysSends(Proc proc, Expr channel) {
    List<Proc> children = Terms.children(proc);
    return proc instanceof Proc.Send send
        ? send.channel().equals(channel)
        : proc instanceof Proc.Par
            ? children.stream().anyMatch(it -> alwaysSends(it, channel))
            : !children.isEmpty() && children.stream().allMatch(it -> alwaysSends(it, channel));
  }

  /** Whether a receive's caller, or with none the root's, can only be the deployer. */
  public boolean isDeployer(Proc.@Nullable Receive receive) {
    return isDeployer(receive, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  private boolean isDeployer(Proc.@Nullable Receive receive, Set<Proc> seen) {
    return receive == null
        || !seen.add(receive)
        || switch (source(receive)) {
          case Carried(Proc.Bind bind) ->
              routes.of(bind).sends.stream().allMatch(it -> isDeployer(anchor(it), seen));
          case Kept _ -> isDeployer(anchor(receive), seen);
          case Asked _, Forwarded _, Unclear _ -> false;
        };
  }

  /** The processes that use the caller which a receive has read. */
  public List<Proc> usesOf(Proc.Receive receive) {
    Proc.Match read = readIn(receive);
    List<Proc> uses = new ArrayList<>();
    if (read != null) {
      List<Integer> variables = Terms.bound(read);
      Terms.forEachProc(
          read,
          proc ->
              uses.addAll(
                  Collections.disjoint(Terms.uses(proc), variables) ? List.of() : List.of(proc)));
    }
    return uses;
  }

  /**
   * Whether the machine is sure to follow every call by itself. It is where calls go from contract
   * to contract, each on one name that is used for nothing else.
   */
  boolean arePlain() {
    return needed.stream().allMatch(this::isPlain);
  }

  public boolean isPlain(Proc.Receive receive) {
    return switch (source(receive)) {
      case Asked _ ->
          readIn(receive) != null
              ? isPublished(receive) || receive.binds().size() == 1 || carrying.isEmpty()
              : (isPublished(receive) || (receive.persistent() && receive.binds().size() == 1))
                  && ownCalls.stream().noneMatch(it -> isRecursion(it) && anchor(it) == receive);
      case Carried(Proc.Bind bind) ->
          receive.persistent()
              && receive.binds().size() == 1
              && anchor(receive) == null
              && isNewName(bind.channel())
              && routes.of(bind).sends.stream().allMatch(it -> isPlain(it, bind.channel()))
              && !(isDeployer(receive)
                  && usesOf(receive).stream().anyMatch(it -> nesting.takers(it).size() > 1));
      case Forwarded _, Kept _, Unclear _ -> false;
    };
  }

  private boolean isPlain(Proc.Send send, Expr channel) {
    return send.channel().equals(channel)
        && nesting.around(send).stream().allMatch(it -> it.quote() == null);
  }

  private boolean isNewName(Expr channel) {
    return channel instanceof Expr.Var(int variable)
        && flow.values(channel).equals(Set.of(new Value.Name(variable)));
  }
}
