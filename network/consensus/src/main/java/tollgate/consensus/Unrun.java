package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tollgate.codec.Hash;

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
 *
 * <p><b>Doubt excuses no leader.</b> An honest one proposes a block that may end the epoch only
 * once it has found that it will: see {@link Application#prospectOf}. So false changes empty only a
 * liar's cuts, and the first of its successor. If a true one costs a term, the epoch ends anyway.
 *
 * <p><b>Beside release 0.7.0,</b> whose voters have neither rule, "an honest voter" must be one
 * that has them. Every quorum holds one once more than a third are both honest and upgraded. Until
 * then a handover can strand final blocks, as it could in that release.
 */
final class Unrun {
  private static final int UNCERTIFIED_CUTS_MAX = 256;

  /** Counting is dear, and a leader's pool is twice a lane's, so a fit is believed for a moment. */
  private static final long FIT_MICROS = 100_000;

  private final Context context;
  private final Application application;
  private final Order order;
  private final Deque<FinalCut> delivered = new ArrayDeque<>();

  /** Recent cuts in which we have found no block that may end the epoch. That never changes. */
  private final NavigableMap<Long, Hash> clearedByView = new TreeMap<>();

  private long fittedMicros = Peers.LONG_AGO;

  Unrun(Context context, Application application, Order order) {
    this.context = context;
    this.application = application;
    this.order = order;
  }

  /** After a repair of drift, cuts are delivered again. */
  void onFinal(FinalCut cut) {
    long executed = application.executedHeight();
    long certified = order.certificates().certifiedHeight();
    long spent = Math.min(executed, Math.max(certified, executed - UNCERTIFIED_CUTS_MAX));
    delivered.removeIf(it -> it.cut().height() <= spent || it.cut().height() >= cut.cut().height());
    delivered.add(cut);
  }

  /** Whether we may vote for a cut, as far as its blocks go. */
  boolean allows(Cut cut, List<Block> blocks, Cut parent) {
    if (cut.blocks().isEmpty()) {
      return true;
    }
    Allowance left =
        order
            .chain()
            .pathTo(parent)
            .map(path -> after(path, Allowance.POOL_BYTES, application.executedHeight()))
            .orElseGet(Allowance::none);
    return left.surelyFits(cut.sizeBytes()) || blocks.stream().allMatch(left::take);
  }

  /**
   * What we may propose after some open cuts. What we have run counts until a quorum has, or a
   * quick leader would bury its voters.
   */
  Allowance toPropose(List<Cut> openPath) {
    return after(openPath, Allowance.LEADERS_POOL_BYTES, 0);
  }

  /** Whether an honest leader may have to leave our next block out. */
  boolean mayHoldBack(Block ours) {
    if (application.hasEpochEnded()) {
      return true;
    }
    if (context.microsSince(fittedMicros) < FIT_MICROS) {
      return false;
    }
    Allowance left = owing(List.of(), Allowance.LANES_POOL_BYTES, 0);
    boolean fits = left.surelyFits(ours.sizeBytes()) || left.take(ours);
    fittedMicros = fits ? context.nowMicros() : fittedMicros;
    return !fits;
  }

  private Allowance after(List<Cut> openPath, long poolBytes, long paidHeight) {
    return mayFollowLast(openPath) ? Allowance.none() : owing(openPath, poolBytes, paidHeight);
  }

  private boolean mayFollowLast(List<Cut> openPath) {
    if (application.hasEpochEnded()) {
      return true;
    }
    long certified = order.certificates().certifiedHeight();
    for (Cut cut : undelivered(openPath)) {
      if (cut.height() >= certified && mayBeLast(cut, () -> order.blocks().getAll(cut.blocks()))) {
        return true;
      }
    }
    long lowest = Math.max(certified, application.executedHeight() + 1);
    for (FinalCut it : delivered) {
      if (it.cut().height() >= lowest && mayBeLast(it.cut(), () -> Optional.of(it.blocks()))) {
        return true;
      }
    }
    return false;
  }

  /** Counts the cuts that are not certified, and above {@code paidHeight}. */
  private Allowance owing(List<Cut> openPath, long poolBytes, long paidHeight) {
    long certified = order.certificates().certifiedHeight();
    Allowance left =
        new Allowance(
            poolBytes * application.capacity(),
            context.committee().size(),
            application.queuedBytes(),
            application::costOf);
    for (Cut cut : undelivered(openPath)) {
      if (cut.height() > certified) {
        left.count(cut, () -> heldOf(cut));
      }
    }
    for (FinalCut it : delivered) {
      if (it.cut().height() > Math.max(certified, paidHeight)) {
        left.count(it.cut(), it::blocks);
      }
    }
    return left;
  }

  /** If any is missing we neither vote nor propose, since it may end the epoch. */
  private List<Block> heldOf(Cut cut) {
    return cut.blocks().stream().map(order.blocks()::get).filter(Objects::nonNull).toList();
  }

  private List<Cut> undelivered(List<Cut> openPath) {
    List<Cut> decided = order.chain().decidedFrom(order.certificates().certifiedHeight());
    return decided.isEmpty()
        ? openPath
        : Stream.concat(decided.stream(), openPath.stream()).toList();
  }

  private boolean mayBeLast(Cut cut, Supplier<Optional<List<Block>>> blocks) {
    if (cut.hash().equals(clearedByView.get(cut.view()))) {
      return false;
    }
    if (blocks.get().filter(it -> it.stream().noneMatch(application::mayEndEpoch)).isEmpty()) {
      return true;
    }
    clearedByView.put(cut.view(), cut.hash());
    if (clearedByView.size() > Chain.LOOKAHEAD_CUTS) {
      clearedByView.pollFirstEntry();
    }
    return false;
  }
}
