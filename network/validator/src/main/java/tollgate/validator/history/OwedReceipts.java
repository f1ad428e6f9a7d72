package tollgate.validator.history;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import tollgate.host.Loop;

/**
 * Keeps the rule that <b>no one skips the last copy of a receipt</b>, within one epoch.
 *
 * <p>Receipts are given out before they are synced, because those who signed their checkpoint can
 * make them again from a saved state and its cuts. A leap or a fetched snapshot ends that. So a
 * validator <i>owes</i> the receipts of each height that it may have signed, and skips none until
 * its own history has them. They come from a peer or from running the cuts, whichever is first, and
 * history is synced before any later state is saved. It takes no one's word for a copy.
 *
 * <p>After a start it owes up to the highest cut on its disk. Later it owes each height that it ran
 * before it knew of a certificate.
 */
public final class OwedReceipts {
  private static final System.Logger LOG = System.getLogger(OwedReceipts.class.getName());

  /** Whoever waits to skip asks again at every tick. */
  private static final long WISH_MICROS = 500_000;

  private static final long NOTICE_MICROS = 2_000_000;

  /**
   * Receipts that are past their time may have been pruned. They are given up once a quorum has
   * brought neither receipts, cuts nor a certificate for so long.
   */
  private static final long PRUNED_MICROS = 5_000_000;

  /**
   * Any quorum holds an honest signer of younger ones, so its silence shows only that someone is
   * slow. They can be gone only after a disaster, which must not hold a validator up for good.
   */
  private static final long LOST_MICROS = 300_000_000;

  private final Loop loop;
  private final History history;
  private long owedHeight;

  /** Nothing up to here is owed. */
  private long keptHeight;

  private long wishedHeight;
  private long wishedMicros = Long.MIN_VALUE;
  private long unwishedMicros;
  private long movedMicros;
  private long ranHeight;
  private boolean hasSaid;

  public OwedReceipts(Loop loop, History history) {
    this.loop = loop;
    this.history = history;
    this.unwishedMicros = loop.nowMicros();
    this.movedMicros = unwishedMicros;
  }

  public void owe(long height) {
    owedHeight = Math.max(owedHeight, height);
  }

  /**
   * Says that the ledger has got to a height without running it, or has given history all to it.
   */
  public void goOnFrom(long height) {
    keptHeight = height;
  }

  /** If not, the receipts are {@link #sought} for as long as this is asked. */
  public boolean allowSkipTo(long height) {
    wishedHeight = Math.min(owedHeight, height);
    wishedMicros = loop.nowMicros();
    return sought().isEmpty();
  }

  /** The heights that a skip is waiting for. History may have some of the higher ones. */
  public Optional<Gap> sought() {
    Optional<Span> next = history.coverage().spanAt(keptHeight + 1);
    if (next.isPresent()) {
      keptHeight = next.get().high();
      movedMicros = loop.nowMicros();
    }
    return keptHeight < wishedHeight && loop.nowMicros() - WISH_MICROS < wishedMicros
        ? Optional.of(new Gap(keptHeight + 1, wishedHeight))
        : Optional.empty();
  }

  /**
   * Call it often.
   *
   * @param executedTimeMs that of the last cut that has run, which the owed ones follow
   * @param mayYetMove whether it has cuts to run, or too few peers to conclude anything
   */
  public void tick(long executedHeight, long executedTimeMs, BooleanSupplier mayYetMove) {
    long now = loop.nowMicros();
    Gap gap = sought().orElse(null);
    if (gap == null || mayYetMove.getAsBoolean() || executedHeight != ranHeight) {
      ranHeight = executedHeight;
      movedMicros = now;
    }
    boolean mayBePruned =
        loop.wallMicros() / 1000 - executedTimeMs > history.retention().keepMsMin();
    if (gap == null) {
      unwishedMicros = now;
      hasSaid = false;
    } else if (now - movedMicros > (mayBePruned ? PRUNED_MICROS : LOST_MICROS)) {
      LOG.log(WARNING, "no peer can bring back " + nameOf(gap) + ", so they are skipped");
      keptHeight = gap.toHeight();
    } else if (!hasSaid && now - unwishedMicros > NOTICE_MICROS) {
      hasSaid = true;
      LOG.log(INFO, "waiting to fetch or remake " + nameOf(gap) + " before it skips any cut");
    }
  }

  private static String nameOf(Gap gap) {
    return "the receipts of heights %d to %d".formatted(gap.fromHeight(), gap.toHeight());
  }
}
