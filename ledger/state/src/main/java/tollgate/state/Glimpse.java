package tollgate.state;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Parties;

/**
 * What a door can learn of a ledger from any thread, while later cuts run. It speaks only for
 * ordinary deployments in ordinary times, and for the rest the ledger must be asked between two
 * cuts. What it says is of the cut after which it was made, or of a later one.
 */
public final class Glimpse {
  private final Commons commons;
  private final Rules rules;
  private final long wideFormulasFromMs;

  /** They are few. Those in the queue count as judged. */
  private final Set<Hash> delayed;

  /** Present if any address has owners. */
  private final Optional<SignerRoll> roll;

  private Glimpse(Commons commons, Rules rules, Books books) {
    this.commons = commons;
    this.rules = rules;
    this.wideFormulasFromMs = books.wideFormulasFromMs();
    this.delayed = books.delayedIds();
    this.roll =
        Optional.of(books.signerRoll())
            .filter(it -> books.has(Signers.CAN_CHANGE) && it.follow(commons.store()));
  }

  /** Between two cuts. There is none while the ledger's queue or its ids could shut anyone out. */
  static Optional<Glimpse> of(Commons commons, Rules rules, Engine engine) {
    return engine instanceof Books books
            && !commons.judged().areTooMany()
            && books.delayedCount() < FinalQueue.PAYER_COUNT_MAX
            && books.queuedBytes().values().stream().mapToLong(it -> it).sum()
                < FinalQueue.PAYER_BYTES_MAX
        ? Optional.of(new Glimpse(commons, rules, books))
        : Optional.empty();
  }

  public Rules rules() {
    return rules;
  }

  /** For {@link WideFormulas#bar}. */
  public long wideFormulasFromMs() {
    return wideFormulasFromMs;
  }

  /** Whether {@link #isNew} could hold. It costs next to nothing. */
  public static boolean isOrdinary(Intent intent) {
    return !intent.window().isLong() && !intent.concernsOwners();
  }

  /**
   * Whether it is ordinary, has been neither judged nor delayed, takes no deposit, and is signed by
   * those who may. A later cut may have delayed it, which the door knows from having followed that
   * cut.
   */
  public boolean isNew(Deployment deployment) {
    return isOrdinary(deployment.intent())
        && !delayed.contains(deployment.id())
        && !commons.judged().mayContain(deployment.id(), deployment.window().untilMs())
        && (roll.isEmpty() || !roll.get().mayHaveAny(Parties.of(deployment.intent()).signers()));
  }

  /** Each is 0 also if it is not in memory. */
  public long[] balances(List<Hash> addresses) {
    return commons.store().glanceAtBalances(addresses);
  }
}
