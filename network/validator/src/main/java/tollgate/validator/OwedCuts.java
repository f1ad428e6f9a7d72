package tollgate.validator;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tollgate.codec.Hash;
import tollgate.consensus.Cut;
import tollgate.consensus.Ordering;
import tollgate.host.Loop;
import tollgate.protocol.Checkpoint;

/**
 * Keeps the rule that <b>no one skips the last copy of a cut</b>, within one epoch.
 *
 * <p>A cut is run before its archive is synced, since its voters have it in their vote logs. Over a
 * third of the members both voted for it and signed its result. After a power cut they may have it
 * only there, and a skip lets that log forget. So the cuts that a start found there are archived,
 * and synced, before a state above them is saved. Certified checkpoints show which are final.
 */
final class OwedCuts {
  private final Loop loop;
  private final Ordering ordering;
  private final Predicate<Cut> isCertified;
  private long owedHeight;
  private long keptHeight;
  private boolean isBusy;

  /** {@code isCertified} is asked on the bulk worker. */
  OwedCuts(Loop loop, Ordering ordering, Predicate<Cut> isCertified) {
    this.loop = loop;
    this.ordering = ordering;
    this.isCertified = isCertified;
  }

  void owe(long height) {
    owedHeight = height;
  }

  /** Call it before the landing is saved, which syncs the archive first. */
  void onLeap(List<Checkpoint> way) {
    if (way.getFirst().height() < owedHeight) {
      Set<Hash> certified = way.stream().map(Checkpoint::cutHash).collect(toSet());
      ordering.promisedCuts().stream()
          .filter(it -> certified.contains(it.hash()))
          .forEach(ordering::keep);
    }
  }

  /** For a snapshot. Ask it once history has the owed receipts, and again until it allows. */
  boolean allowSkipTo(long height) {
    long wished = Math.min(owedHeight, height);
    if (keptHeight < wished && !isBusy) {
      isBusy = true;
      List<Cut> held = ordering.promisedCuts();
      loop.work(
          Loop.Worker.BULK,
          () -> held.stream().filter(it -> it.height() <= wished).filter(isCertified).toList(),
          certified -> keep(certified, wished));
    }
    return keptHeight >= wished;
  }

  private void keep(List<Cut> certified, long height) {
    certified.forEach(ordering::keep);
    ordering.syncCuts(
        () -> {
          isBusy = false;
          keptHeight = height;
        });
  }
}
