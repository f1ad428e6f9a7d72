package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * The cuts that are ordered and have yet to run. They decide which blocks may follow, so that every
 * final block does run: only as many as the {@link Allowance}, and none after an epoch's last cut.
 *
 * <p><b>No block follows the last cut.</b> That is the first to hold a valid change of committee.
 * We vote for a cut with blocks only if we know of each ancestor that it is not the last: because
 * we have run it and the epoch went on, or a later height of this epoch is certified, or we hold
 * its blocks and none {@linkplain Application#mayEndEpoch may end the epoch}. Every notarized cut
 * has an honest voter, so all final cuts after the last are empty.
 *
 * <p>Both rules only put votes off, so agreement is as safe as without them. Neither applies to an
 * empty cut, which an honest leader proposes in their place. So a doubtful ancestor becomes final
 * and is run, and the doubt ends.
 */
final class Unrun {
  private final Context context;
  private final Application application;
  private final Order order;
  private final Deque<FinalCut> delivered = new ArrayDeque<>();

  Unrun(Context context, Application application, Order order) {
    this.context = context;
    this.application = application;
    this.order = order;
  }

  /** After a repair of drift, cuts are delivered again. */
  void onFinal(FinalCut cut) {
    long executed = application.executedHeight();
    delivered.removeIf(
        it -> it.cut().height() <= executed || it.cut().height() >= cut.cut().height());
    delivered.add(cut);
  }

  /** Whether we may vote for a cut, as far as its blocks go. */
  boolean allows(Cut cut, Cut parent) {
    if (cut.blocks().isEmpty()) {
      return true;
    }
    Allowance left =
        order
            .chain()
            .pathTo(parent)
            .map(path -> after(path, Allowance::ofVoter))
            .orElseGet(Allowance::none);
    return cut.blocks().stream().allMatch(id -> left.take(id.lane(), id.sizeBytes()));
  }

  /** What we may propose after some open cuts. */
  Allowance toPropose(List<Cut> openPath) {
    return after(openPath, Allowance::ofLeader);
  }

  /** Whether an honest leader may have to leave our next block out. */
  boolean mayHoldBack(long blockBytes) {
    return !after(List.of(), Allowance::ofLane).take(context.self(), blockBytes);
  }

  private interface Rule {
    Allowance of(int capacity, int lanes, Map<Integer, Long> queued);
  }

  private Allowance after(List<Cut> openPath, Rule rule) {
    if (application.hasEpochEnded()) {
      return Allowance.none();
    }
    long certified = order.certificates().certifiedHeight();
    List<Cut> ahead = new ArrayList<>(order.chain().decidedFrom(certified));
    ahead.addAll(openPath);
    for (Cut cut : ahead) {
      if (cut.height() >= certified
          && order.blocks().getAll(cut.blocks()).map(this::mayBeLast).orElse(true)) {
        return Allowance.none();
      }
    }
    for (FinalCut each : delivered) {
      if (each.cut().height() > application.executedHeight() && each.cut().height() >= certified) {
        if (mayBeLast(each.blocks())) {
          return Allowance.none();
        }
        ahead.add(each.cut());
      }
    }
    Allowance left =
        rule.of(application.capacity(), context.committee().size(), application.queuedBytes());
    ahead.stream()
        .filter(cut -> cut.height() > certified)
        .forEach(cut -> cut.blocks().forEach(id -> left.count(id.lane(), id.sizeBytes())));
    return left;
  }

  private boolean mayBeLast(List<Block> blocks) {
    return blocks.stream().anyMatch(application::mayEndEpoch);
  }
}
