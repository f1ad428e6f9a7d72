package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.draft.Variables;

/**
 * Writes into a program whom each {@code caller()} names, so that the machine has nothing to infer.
 * A private message whose receiver needs the caller gets that as one more field, and only the
 * receives that other deployments call still ask the machine.
 */
public final class CallerFields {
  private final CallerPaths paths;
  private final Variables variables;
  private final Set<Route> widened;
  private final IdentityHashMap<Proc.Receive, Integer> callers = new IdentityHashMap<>();

  /** The receive that each {@code let} of a caller belongs to. */
  private final IdentityHashMap<Proc, Proc.Receive> reads = new IdentityHashMap<>();

  private CallerFields(CallerPaths paths) {
    this.paths = paths;
    this.variables = paths.flow.draft.variables();
    this.widened = new LinkedHashSet<>(paths.carrying);
    for (Proc.Receive receive : paths.needed) {
      Proc.Match read = CallerPaths.readIn(receive);
      if (read != null) {
        reads.put(read, receive);
      }
    }
  }

  /** The flow of a program that leaves the machine no choice. That may be the same one. */
  public static Flow add(Flow written) {
    if (!written.uses(Op.CALLER)) {
      return written;
    }
    CallerPaths paths = new CallerPaths(written);
    Flow flow = paths.arePlain() ? written : new CallerFields(paths).write();
    return flow.procs.stream().noneMatch(it -> lateBind(it, flow) > 0)
        ? flow
        : Flow.of(
            flow.draft.withBody(
                Terms.rewrite(flow.draft.body(), (was, is) -> publishedFirst(was, is, flow))));
  }

  private Flow write() {
    widenNeighbours();
    Draft draft = paths.flow.draft;
    return Flow.of(draft.withBody(Terms.rewrite(draft.body(), this::rewrite)));
  }

  /** A message with one more field must not meet the receives that already take that many. */
  private void widenNeighbours() {
    for (Deque<Route> due = new ArrayDeque<>(widened); !due.isEmpty(); ) {
      Route route = due.remove();
      if (route.arity() == Limits.ARITY_MAX
          || !paths.routes.isClosed(route)
          || paths.routes.mayPrint(route)) {
        throw new Objection(
            "caller-lost",
            route.sends.isEmpty() ? route.receives().getFirst().at() : route.sends.getFirst().at(),
            "a message on `" + route.name() + "` has no room to say who is calling",
            "Pass `caller()` in one of its fields.");
      }
      route.channels.stream()
          .flatMap(it -> paths.routes.on(it).stream())
          .filter(it -> it.arity() == route.arity() + 1 && widened.add(it))
          .forEach(due::add);
    }
  }

  private Proc rewrite(Proc was, Proc is) {
    if (was instanceof Proc.Send send && is instanceof Proc.Send it) {
      Route route = paths.routes.of(send);
      List<Expr> fields = new ArrayList<>(it.arguments());
      if (widened.contains(route)) {
        fields.add(
            paths.carrying.contains(route)
                ? callerOf(paths.anchor(send), send.at())
                : new Expr.Const(Data.NIL));
      }
      return new Proc.Send(
          it.at(), it.channel(), Shape.plain(fields.size()), fields, it.persistent(), it.timeMs());
    }
    if (was instanceof Proc.Receive receive && is instanceof Proc.Receive it) {
      return rewrite(receive, it);
    }
    Proc.Receive reader = reads.get(was);
    return reader != null && is instanceof Proc.Match let && !asksTheMachine(reader)
        ? new Proc.Match(let.at(), callerOf(reader, let.at()), let.cases())
        : is;
  }

  private Proc rewrite(Proc.Receive was, Proc.Receive is) {
    CallerPaths.Source source = paths.isNeeded(was) ? paths.source(was) : null;
    List<Proc.Bind> binds = new ArrayList<>();
    for (Proc.Bind bind : was.binds()) {
      List<Pattern> fields = new ArrayList<>(bind.patterns());
      if (widened.contains(paths.routes.of(bind))) {
        boolean isCall = source instanceof CallerPaths.Carried it && it.isOn(bind);
        fields.add(isCall ? new Pattern.Bind(variableOf(was)) : Pattern.WILDCARD);
      }
      Expr channel = is.binds().get(binds.size()).channel();
      binds.add(new Proc.Bind(channel, Shape.plain(fields.size()), fields, bind.peek()));
    }
    Proc body = is.body().proc();
    if (source != null && asksTheMachine(was) && CallerPaths.readIn(was) == null) {
      Expr asked = new Expr.Apply(was.at(), Op.CALLER, List.of());
      body = Terms.let(was.at(), asked, variableOf(was), body);
    }
    return Terms.withBinds(is, binds, body);
  }

  /** An unclear caller is left to the machine only where the author has accepted the risk. */
  private boolean asksTheMachine(Proc.Receive receive) {
    return paths.source(receive) instanceof CallerPaths.Asked
        || paths.source(receive) instanceof CallerPaths.Unclear;
  }

  private Expr callerOf(Proc.@Nullable Receive receive, int at) {
    if (receive == null) {
      return new Expr.Apply(at, Op.DEPLOYER, List.of());
    }
    return switch (paths.source(receive)) {
      case CallerPaths.Forwarded(int variable) -> new Expr.Var(variable);
      case CallerPaths.Kept _ -> callerOf(paths.anchor(receive), at);
      default -> new Expr.Var(variableOf(receive));
    };
  }

  private int variableOf(Proc.Receive receive) {
    Proc.Match read = CallerPaths.readIn(receive);
    return read != null && asksTheMachine(receive)
        ? Terms.bound(read).getFirst()
        : callers.computeIfAbsent(receive, _ -> variables.addCaller(receive.at()));
  }

  /**
   * The index of a join's published name, if it uses only an outer receive's caller. Release 0.3.0
   * built such joins by mistake, and the machine corrects them unless that name comes first.
   */
  public static int lateBind(Proc proc, Flow flow) {
    if (!(proc instanceof Proc.Receive join)
        || join.binds().size() == 1
        || CallerPaths.readIn(join) != null) {
      return 0;
    }
    List<Expr> used = new ArrayList<>();
    Terms.forEachUse(join, it -> used.add(flow.nesting().resolve(new Expr.Var(it))));
    return IntStream.range(0, used.stream().anyMatch(Terms::isCaller) ? join.binds().size() : 0)
        .filter(i -> flow.isPublishedName(flow.nesting().resolve(join.binds().get(i).channel())))
        .findFirst()
        .orElse(0);
  }

  private static Proc publishedFirst(Proc was, Proc is, Flow flow) {
    if (!(is instanceof Proc.Receive join)) {
      return is;
    }
    List<Proc.Bind> binds = new ArrayList<>(join.binds());
    binds.addFirst(binds.remove(lateBind(was, flow)));
    return Terms.withBinds(join, binds, join.body().proc());
  }
}
