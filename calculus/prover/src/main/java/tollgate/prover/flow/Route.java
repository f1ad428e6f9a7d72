package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;

/** Sends and receives that may meet, and so must agree on one shape. */
public final class Route {
  public final List<Proc.Send> sends = new ArrayList<>();
  public final List<Flow.Listener> listeners = new ArrayList<>();
  public final Set<Value> channels = new LinkedHashSet<>();
  public final List<Sort> sorts = new ArrayList<>();

  /** For each field, whether it holds Ints and perhaps unknown values, but nothing else. */
  final List<Boolean> mayCount = new ArrayList<>();

  /** For each field, the route that a caller's name in it is answered on, if there is just one. */
  final List<@Nullable Route> replies = new ArrayList<>();

  @Nullable Shape given;
  String name = "a name";
  int padding;
  long allowance;

  Route(int arity) {
    for (int i = 0; i < arity; i++) {
      sorts.add(Sort.Basic.ANY);
      mayCount.add(false);
      replies.add(null);
    }
  }

  /** How the source speaks of its channel. */
  public String name() {
    return name;
  }

  public int arity() {
    return sorts.size();
  }

  /** The further fields, all Nil, that keep it apart from other routes on the same channel. */
  public int padding() {
    return padding;
  }

  /** The toll that its sends assume of another deployment's contract, which they cannot see. */
  public long allowance() {
    return allowance;
  }

  public Sort sort(int field) {
    return sorts.get(field);
  }

  /** Whether a loop may count in a field, which then gets the sort Int. */
  public boolean mayCount(int field) {
    return mayCount.get(field);
  }

  public @Nullable Route reply(int field) {
    return replies.get(field);
  }

  /** The shape that another deployment has settled for it, if any. */
  public @Nullable Shape given() {
    return given;
  }

  /** Its shape, in a finished program. */
  public Shape builtShape() {
    return listeners.isEmpty() ? sends.getFirst().shape() : binds().getFirst().shape();
  }

  public List<Proc.Send> sends() {
    return sends;
  }

  public List<Proc.Receive> receives() {
    return listeners.stream().map(Flow.Listener::receive).toList();
  }

  public List<Proc.Bind> binds() {
    return listeners.stream().map(Flow.Listener::bind).toList();
  }
}
