package tollgate.state;

import java.util.List;
import tollgate.codec.Prefetch;
import tollgate.protocol.Authorized;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Parties;

/**
 * Warms the cache for a cut's entries, a batch at a time, and decides nothing. Each was decoded on
 * another thread, long ago, into a dozen objects.
 */
final class EntryLookahead {
  private static final int BATCH = 128;

  private final Prefetch prefetch = new Prefetch();

  void warm(List<CheckedCut.Entry> entries) {
    for (int at = 0; at < entries.size(); at += BATCH) {
      warmBatch(entries.subList(at, Math.min(at + BATCH, entries.size())));
    }
  }

  /** The loops are short, so that many of their loads are in flight at once. */
  private void warmBatch(List<CheckedCut.Entry> batch) {
    long sum = 0;
    for (CheckedCut.Entry entry : batch) {
      Authorized authorized = entry.authorized();
      sum += authorized.id().w3() + authorized.deployment().intent().nonce();
    }
    for (CheckedCut.Entry entry : batch) {
      Intent intent = entry.authorized().deployment().intent();
      sum += intent.window().fromMs() + intent.program().w3() + intent.arguments().length();
    }
    for (CheckedCut.Entry entry : batch) {
      Parties parties = entry.authorized().parties();
      sum += parties.caller().w3() + parties.payer().w3() + parties.purses().getLast().w3();
    }
    for (CheckedCut.Entry entry : batch) {
      List<Import> imports = entry.authorized().deployment().intent().imports();
      if (!imports.isEmpty()) {
        Import first = imports.getFirst();
        sum += first.pin().w3() + first.name().publisher().w3() + first.name().label().length();
      }
    }
    prefetch.keep(sum);
  }
}
