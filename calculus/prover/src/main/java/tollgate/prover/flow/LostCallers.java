package tollgate.prover.flow;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects to {@code caller()} in a private contract that a published one calls. The program's own
 * send speaks for its deployer, so a test that the deployer is calling would pass for anyone.
 */
public final class LostCallers {
  private LostCallers() {}

  public static void check(Flow flow) {
    Set<Proc> forCallers = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Flow.Listener listener : flow.listeners) {
      if (flow.values(listener.bind().channel()).stream().anyMatch(flow.published::contains)) {
        Terms.forEachProc(listener.receive().body().proc(), forCallers::add);
      }
    }
    for (Flow.Listener listener : flow.listeners) {
      Proc.Receive receive = listener.receive();
      if (receive.persistent()
          && receive.binds().stream().allMatch(bind -> isPrivate(bind, flow))
          && Boxes.asksForCaller(receive.body().proc())
          && flow.senders(listener.bind()).stream().anyMatch(forCallers::contains)) {
        throw new Objection(
            "caller-lost",
            receive.at(),
            "only this program calls this contract, so `caller()` in it is always the deployer,"
                + " whoever called the published one",
            "Pass the caller on as a field, as in `inner!(caller(), ...)`, or write `deployer()`.");
      }
    }
  }

  private static boolean isPrivate(Proc.Bind bind, Flow flow) {
    return flow.values(bind.channel()).stream()
        .allMatch(it -> !flow.isShared(it) && !flow.published.contains(it));
  }
}
