package tollgate.kernel.check;

import java.util.List;
import tollgate.kernel.Linear;
import tollgate.kernel.Node;
import tollgate.kernel.Proc;

/**
 * A body that is yet to be checked, with all that it starts with.
 *
 * @param site the receive, quote or funding slot that it belongs to, or Nil for the root
 * @param funds what it has in hand besides tolls, over the captures
 * @param binds the messages that it takes
 */
@SuppressWarnings("ArrayRecordComponent") // Activations are never compared.
record Activation(
    Kind kind,
    Node site,
    int at,
    Known[] captures,
    Linear funds,
    List<Proc.Bind> binds,
    Proc proc) {
  enum Kind {
    /** A deployment's root, a quote or a funding slot. */
    DIRECT,
    /** A one-shot continuation, which gives its messages back if it faults. */
    CONTINUATION,
    /** A contract or a deadline's branch. */
    WOKEN
  }

  static Activation direct(Node site, int at, Known[] captures, Linear funds, Proc proc) {
    return new Activation(Kind.DIRECT, site, at, captures, funds, List.of(), proc);
  }
}
