package tollgate.state;

import java.util.List;
import tollgate.kernel.check.Instance;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.runtime.DirectCall;

/**
 * Warms this thread's cache for the next few deployments, and decides nothing. Each was decoded
 * into dozens of objects, perhaps on another thread. The loops are short, so that many of their
 * loads are in flight at once.
 */
final class Lookahead {
  static final int BATCH = 32;

  // Written so that the compiler keeps the loads.
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  void intents(List<CheckedCut.Entry> entries, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      Authorized authorized = entries.get(i).authorized();
      sum += authorized.id().w3() + authorized.deployment().intent().nonce();
    }
    for (int i = from; i < to; i++) {
      Intent intent = entries.get(i).authorized().deployment().intent();
      sum += intent.window().fromMs() + intent.program().w3() + intent.arguments().length();
    }
    for (int i = from; i < to; i++) {
      List<Import> imports = entries.get(i).authorized().deployment().intent().imports();
      if (!imports.isEmpty()) {
        Import first = imports.getFirst();
        sum += first.pin().w3() + first.name().publisher().w3() + first.name().label().length();
      }
    }
    loaded = sum;
  }

  /** What the merge asks of them. */
  void claims(List<Candidate> candidates) {
    long sum = 0;
    for (int from = 0; from < candidates.size(); from += BATCH) {
      int to = Math.min(candidates.size(), from + BATCH);
      for (int i = from; i < to; i++) {
        Candidate candidate = candidates.get(i);
        sum += candidate.untilMs() + candidate.deposit().units() + candidate.demand().size();
      }
      for (int i = from; i < to; i++) {
        Call call = candidates.get(i).call();
        sum += call.id().w3() + call.payer().w3() + call.intent().window().fromMs();
      }
    }
    loaded = sum;
  }

  /** What it takes to start them. */
  void starts(List<Candidate> order, int from, int to) {
    Call[] calls = new Call[to - from];
    int count = 0;
    long sum = 0;
    for (int i = from; i < to; i++) {
      DirectCall ready = order.get(i).ready();
      if (ready != null) {
        calls[count++] = order.get(i).call();
        sum += ready.inputs().size() + ready.imports().size();
      }
    }
    instances(calls, count);
    loaded += sum;
  }

  private void instances(Call[] calls, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += calls[i].instance().fuel() + calls[i].payer().w3();
    }
    for (int i = 0; i < count; i++) {
      Instance instance = calls[i].instance();
      sum += instance.directCost().work() + instance.arguments().size() + instance.purses().size();
    }
    for (int i = 0; i < count; i++) {
      sum += calls[i].instance().demand().getLast().purse().w3();
    }
    loaded = sum;
  }
}
