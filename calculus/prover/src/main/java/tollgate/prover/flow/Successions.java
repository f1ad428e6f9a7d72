package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Terms;

/**
 * The contracts by which a program succeeds others' upgradable ones. Each is on a name that it
 * offers in the widest message to an import, and gets each call with the caller as a first field.
 */
public final class Successions {
  /** The send by which it asks to succeed an import's contract. */
  public record Request(Proc.Send send, int imported) {}

  public final List<Request> requests = new ArrayList<>();

  /** The imports that are upgraded. */
  public final List<Draft.Import> upgraded = new ArrayList<>();

  private final IdentityHashMap<Proc.Receive, Integer> callers = new IdentityHashMap<>();

  private final IdentityHashMap<Proc.Receive, Integer> imports = new IdentityHashMap<>();

  /** The names that are handed over, with the import that each is kept by. */
  private final Map<Value, Integer> kept = new HashMap<>();

  /** The sends by which its own upgradable contracts hand their names over. */
  public final List<Proc.Send> handovers = new ArrayList<>();

  private final Set<Value> offered = new HashSet<>();

  Successions(Flow flow) {
    for (Proc.Send send : flow.sends) {
      if (flow.values(send.channel()).stream()
          .map(flow::listenerOf)
          .anyMatch(it -> it != null && it.bind().patterns().size() == Limits.ARITY_MAX)) {
        handovers.add(send);
        offered.addAll(flow.within(send.arguments()));
      }
      for (Draft.Import each : flow.draft.imports()) {
        if (send.arguments().size() == Limits.ARITY_MAX
            && send.channel().equals(new Expr.Var(each.variable()))) {
          requests.add(new Request(send, each.variable()));
          flow.listeners.stream()
              .filter(it -> it.bind().channel().equals(send.arguments().getFirst()))
              .forEach(it -> note(it, each));
          flow.listeners.stream()
              .filter(it -> it.bind().channel().equals(send.arguments().get(1)))
              .flatMap(it -> Terms.bound(it.receive()).stream())
              .flatMap(it -> flow.values(new Expr.Var(it)).stream())
              .forEach(it -> kept.put(it, each.variable()));
        }
      }
    }
  }

  private void note(Flow.Listener listener, Draft.Import imported) {
    List<Pattern> fields = listener.bind().patterns();
    if (listener.receive().persistent()
        && !fields.isEmpty()
        && fields.getFirst() instanceof Pattern.Bind(int caller)) {
      upgraded.add(imported);
      imports.put(listener.receive(), imported.variable());
      callers.put(listener.receive(), caller);
    }
  }

  /** The variable that holds a successor's caller, if the receive is one. */
  public @Nullable Integer callerOf(Proc.Receive receive) {
    return callers.get(receive);
  }

  /** Whether its name stands after `keeps`, in a first version or in an upgrade. */
  public boolean isKept(Route route) {
    return route.channels.stream().anyMatch(it -> kept.containsKey(it) || offered.contains(it));
  }

  /** The import whose publisher handed over a route's name, if one did. */
  public @Nullable Integer keeperOf(Route route) {
    return route.channels.stream().map(kept::get).filter(Objects::nonNull).findFirst().orElse(null);
  }

  public @Nullable Integer keeperOf(Value name) {
    return kept.get(name);
  }

  /** The variable of the import that a successor takes the calls of. */
  public int succeeded(Proc.Receive successor) {
    return Objects.requireNonNull(imports.get(successor));
  }

  boolean isCaller(int variable) {
    return callers.containsValue(variable);
  }
}
