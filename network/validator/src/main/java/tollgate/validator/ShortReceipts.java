package tollgate.validator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Finality;
import tollgate.protocol.Receipt;
import tollgate.validator.execution.Certifier;
import tollgate.validator.execution.Executed;

/**
 * Answers those who take a receipt in the short form, from cuts that have run here and await their
 * full certificate. {@link Finality} has the argument. Only votes for our own result are ever asked
 * for, and only for a cut that someone waits on.
 */
final class ShortReceipts {
  /**
   * How far past the last full certificate we serve. If a bug splits the validators so that no
   * quorum agrees, this many cuts are all that can be answered two ways.
   */
  static final int LEAD_CUTS_MAX = 16;

  private static final int FINALIZATIONS_MAX = 256;

  private final Certifier certifier;
  private final Receipts receipts;
  private final Function<Ballot, Optional<Votes>> shortCertificate;
  private final Consumer<Votes> onServed;
  private final SequencedMap<Hash, Votes> finalizations = new LinkedHashMap<>();

  /** {@code onServed} hears of each short certificate before any client does. */
  ShortReceipts(
      Certifier certifier,
      Receipts receipts,
      Function<Ballot, Optional<Votes>> shortCertificate,
      Consumer<Votes> onServed) {
    this.certifier = certifier;
    this.receipts = receipts;
    this.shortCertificate = shortCertificate;
    this.onServed = onServed;
  }

  void onFinalization(Votes votes) {
    finalizations.put(votes.ballot().digest(), votes);
    if (finalizations.size() > FINALIZATIONS_MAX) {
      finalizations.pollFirstEntry();
    }
  }

  /** A cut with no finalization or votes of its own is proved by a later one's. */
  void serve() {
    if (!receipts.hasShortWaiters()) {
      return;
    }
    List<Executed> unproved = new ArrayList<>();
    for (Executed cut : certifier.oldestUncertified(LEAD_CUTS_MAX)) {
      if (!unproved.isEmpty() || awaitedIn(cut).findAny().isPresent()) {
        unproved.add(cut);
        if (tryToProve(unproved)) {
          unproved.clear();
        }
      }
    }
  }

  private boolean tryToProve(List<Executed> cuts) {
    Executed last = cuts.getLast();
    Votes finalization =
        last.checkpoint().rules() < Finality.RULES_MIN
            ? null
            : finalizations.get(last.checkpoint().cutHash());
    Optional<Votes> votes =
        finalization == null
            ? Optional.empty()
            : shortCertificate.apply(last.checkpoint().ballot());
    if (finalization == null || votes.isEmpty()) {
      return false;
    }
    onServed.accept(votes.get());
    Finality finality = new Finality(Bytes.wrap(last.anchor().cut().toBytes()), finalization);
    for (int i = 0; i < cuts.size(); i++) {
      var chain = cuts.subList(i, cuts.size()).stream().map(Executed::checkpoint).toList();
      deliver(cuts.get(i), new CertifiedCheckpoint(chain, votes.get()), finality);
    }
    return true;
  }

  private void deliver(Executed cut, CertifiedCheckpoint certified, Finality finality) {
    for (int index : awaitedIn(cut).toArray()) {
      receipts.deliverIfFinal(
          new CertifiedReceipt(
              cut.applied().receipts().get(index),
              cut.applied().receiptTree().path(index),
              certified,
              finality));
    }
  }

  private IntStream awaitedIn(Executed cut) {
    List<Receipt> all = cut.applied().receipts();
    return IntStream.range(0, all.size()).filter(i -> receipts.isAwaitedShort(all.get(i)));
  }
}
