package tollgate.validator;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tollgate.host.Loop;
import tollgate.state.Dropped;
import tollgate.validator.answer.Subscription;
import tollgate.validator.execution.Certified;
import tollgate.validator.execution.Executed;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;

/** Shows each certified height to subscribers, once and in order, and counts what it held. */
final class Publisher {
  private final Loop loop;
  private final Metrics metrics;

  // Copied on writing, since a subscriber may cancel while it is called.
  private final List<Consumer<CertifiedCut>> subscribers = new CopyOnWriteArrayList<>();

  private BooleanSupplier urgency = () -> false;
  private long publishedHeight;

  Publisher(Loop loop, Metrics metrics) {
    this.loop = loop;
    this.metrics = metrics;
  }

  Subscription subscribe(Consumer<CertifiedCut> subscriber) {
    subscribers.add(subscriber);
    return () -> subscribers.remove(subscriber);
  }

  void setUrgency(BooleanSupplier condition) {
    urgency = condition;
  }

  boolean isUrgent() {
    return urgency.getAsBoolean();
  }

  void publish(Certified certified) {
    for (int i = certified.firstProvable(); i < certified.cuts().size(); i++) {
      Executed executed = certified.cuts().get(i);
      // A repair may replay heights that have been shown.
      if (executed.height() > publishedHeight) {
        publishedHeight = executed.height();
        CertifiedCut cut =
            new CertifiedCut(
                certified.recordOf(i),
                CertifiedCut.lanesOf(executed.blocks()),
                executed.applied().receiptTree(),
                certified.proofOf(i));
        subscribers.forEach(subscriber -> subscriber.accept(cut));
        count(executed, cut);
      }
    }
  }

  private void count(Executed executed, CertifiedCut cut) {
    Executed.Times times = executed.times();
    metrics.time(Stage.RUN, times.doneMicros() - times.finalMicros());
    metrics.time(Stage.CUT_EXECUTION, times.doneMicros() - times.begunMicros());
    metrics.time(Stage.CERTIFY, loop.nowMicros() - times.doneMicros());
    metrics.time(Stage.CUT_AGE, loop.wallMicros() - executed.checkpoint().timeMs() * 1000);
    metrics.count(Count.CUTS);
    metrics.count(Count.RECEIPTS, cut.record().receipts().size());
    for (CertifiedCut.LaneUse lane : cut.lanes()) {
      metrics.count(Count.ENTRIES, lane.entries());
      metrics.count(Count.ENTRY_BYTES, lane.bytes());
    }
    executed
        .blocks()
        .forEach(block -> metrics.count(Count.INVALID_ENTRIES, block.invalidEntries()));
    for (Dropped dropped : executed.applied().dropped()) {
      metrics.count(Count.DUPLICATE_ENTRIES, dropped.reason() == Dropped.Reason.DUPLICATE ? 1 : 0);
    }
  }
}
