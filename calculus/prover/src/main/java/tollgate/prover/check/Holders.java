package tollgate.prover.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;

/**
 * The code that runs while a message is in hand, or has been found missing and is not yet added.
 */
final class Holders {
  /** A body that has taken a message, or an {@code else} that has found none. */
  record Holder(Flow.Listener listener, boolean hasTaken, List<Proc> owing) {}

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Sequels sequels;
  private final Origins origins;

  Holders(Flow flow, Routes routes, Custody custody, Sequels sequels) {
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
    this.sequels = sequels;
    this.origins = new Origins(flow, routes);
  }

  List<Holder> of(Route route) {
    List<Holder> holders = new ArrayList<>();
    for (Flow.Listener it : route.listeners) {
      List<Proc> branches = Terms.children(it.receive());
      for (int i = it.bind().peek() ? 1 : 0; i < branches.size(); i++) {
        List<Proc> owing =
            sequels.of(
                branches.subList(i, i + 1),
                next -> asksAgain(next, it) || returns(next, it.bind()));
        holders.add(
            new Holder(it, i == 0, owing.stream().filter(each -> !asksAgain(each, it)).toList()));
      }
    }
    return holders;
  }

  /** The single messages with no key that stay in hand beyond a process, and keep calls out. */
  List<Route> turnsAt(Proc proc) {
    return custody.at(proc).stillHeld().stream()
        .filter(it -> custody.isState(it) && it.binds().stream().noneMatch(Absences::isKeyed))
        .filter(it -> !custody.isAnswer(it) && isOneMessage(it))
        .toList();
  }

  /** Whether all its sends follow a taking, but for one that runs once for each such name. */
  private boolean isOneMessage(Route route) {
    Set<Proc> after = Collections.newSetFromMap(new IdentityHashMap<>());
    after.addAll(
        sequels.of(route.receives().stream().map(it -> it.body().proc()).toList(), _ -> false));
    List<Proc.Send> first = route.sends.stream().filter(it -> !after.contains(it)).toList();
    return first.isEmpty() || (first.size() == 1 && runsOnce(first.getFirst()));
  }

  private boolean runsOnce(Proc.Send send) {
    return !send.persistent()
        && (custody.at(send).local().containsAll(flow.values(send.channel()))
            || flow.nesting().takers(send).stream().noneMatch(Proc.Receive::persistent));
  }

  /** What follows a process, up to where the holder takes the message anew. */
  List<Proc> restOf(Holder holder, Proc proc) {
    return sequels.of(List.of(proc), it -> asksAgain(it, holder.listener()));
  }

  /** Whether a process is a receive that asks for the same message once more. */
  boolean asksAgain(Proc proc, Flow.Listener first) {
    return proc instanceof Proc.Receive again
        && again.binds().stream().anyMatch(it -> asksAgain(it, again, first));
  }

  /** Beside a key, a literal is taken for a phase of the one entry. */
  boolean asksAgain(Proc.Bind bind, Proc.Receive again, Flow.Listener first) {
    List<Expr> keys = Absences.keysOf(bind);
    return routes.of(bind) == routes.of(first.bind())
        && keys.size() == Absences.keysOf(first.bind()).size()
        && (keys.isEmpty()
            ? routes.of(bind).sends.stream()
                .anyMatch(it -> isFor(it, first) && flow.reaches(it, bind))
            : keys.stream().allMatch(it -> isAKeyOf(first.bind(), it, again)));
  }

  /** It may have gone through private calls. */
  boolean isAKeyOf(Proc.Bind bind, Expr key, Proc where) {
    List<Site> made = origins.of(new Site(key, where));
    return Absences.keysOf(bind).stream()
        .flatMap(it -> origins.of(new Site(it, where)).stream())
        .anyMatch(
            one -> made.stream().anyMatch(it -> flow.nesting().isSame(one.expr(), it.expr())));
  }

  /** Whether a process at once sends a bind's message, under its key and by no timer. */
  private boolean returns(Proc proc, Proc.Bind bind) {
    return custody.sentBy(proc).stream()
        .filter(it -> routes.of(it) == routes.of(bind) && it.timeMs() == null)
        .anyMatch(it -> !custody.differ(bind.patterns(), it.arguments(), false));
  }

  boolean isFor(Proc.Send send, Flow.Listener asker) {
    return routes.of(send) == routes.of(asker.bind()) && flow.reaches(send, asker.bind());
  }
}
