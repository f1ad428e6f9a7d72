package tollgate.state;

import java.util.List;
import tollgate.codec.Prefetch;
import tollgate.kernel.check.Instance;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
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

  /** What tells whether they are authorized. */
  void clauses(List<CheckedCut.Entry> entries, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += intentOf(entries.get(i)).nonce();
    }
    loaded = sum;
  }

  /** What it takes to weigh them. */
  void weights(List<CheckedCut.Entry> entries, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      Intent intent = intentOf(entries.get(i));
      sum += intent.program().w3() + intent.arguments().length();
    }
    for (int i = from; i < to; i++) {
      List<Import> imports = intentOf(entries.get(i)).imports();
      if (!imports.isEmpty()) {
        Name first = imports.get(0).name();
        sum += first.publisher().w3() + first.label().length();
      }
    }
    loaded = sum;
  }

  /** What it takes to make their calls. */
  void calls(List<CheckedCut.Entry> entries, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      Intent intent = intentOf(entries.get(i));
      sum += intent.window().fromMs() + intent.program().w3() + intent.arguments().length();
    }
    for (int i = from; i < to; i++) {
      sum += entries.get(i).authorized().parties().payer().w3();
    }
    loaded = sum;
  }

  private static Intent intentOf(CheckedCut.Entry entry) {
    return entry.authorized().deployment().intent();
  }

  /** What the merge asks of them. */
  void claims(List<Candidate> order, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      Candidate candidate = order.get(i);
      sum += candidate.untilMs() + candidate.deposit().units() + candidate.demand().size();
    }
    for (int i = from; i < to; i++) {
      Call call = order.get(i).call();
      sum += call.id().w3() + call.payer().w3();
    }
    loaded = sum;
  }

  /** What it takes to mark them as judged. It acts at each batch's first position. */
  void verdicts(List<Candidate> order, int position, JudgedIds judged) {
    if (position % BATCH == 0) {
      int to = Math.min(order.size(), position + BATCH);
      long sum = 0;
      for (int i = position; i < to; i++) {
        sum += order.get(i).id().w3() + order.get(i).deposit().units();
      }
      loaded = sum;
      Prefetch cells = new Prefetch(BATCH);
      for (int i = position; i < to; i++) {
        judged.prefetch(order.get(i).id(), order.get(i).call().untilMs(), cells);
      }
      cells.flush();
    }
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
