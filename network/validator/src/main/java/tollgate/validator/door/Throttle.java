package tollgate.validator.door;

import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.host.Host;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.pace.Allowance;

/** Says what enters our lane at once, what waits for its turn, and what has had its share. */
final class Throttle {
  /** For the light deployments of senders in doubt, in all lanes together. */
  static final long DOUBTED_COST_PER_SECOND = 10_000;

  /** What each light deployment adds to that on a calm day: a busy network has more mishaps. */
  static final long DOUBTED_EARNED = 10;

  /**
   * In all lanes together, for each program with no record, during a flood, from sources with none.
   */
  static final long UNTRIED_COST_PER_SECOND = 20_000;

  /** A wide flood's entries come one to a lane, so each costs a block as well. */
  private static final long BLOCK_COST = 150;

  private static final int UNTRIED_MAX = 1024;

  private record Probation(Allowance allowance, Denial denial) {}

  private final Host host;
  private final int lanes;
  private final Reputation reputation;
  private final Metrics metrics;
  private final Lobby lobby;
  private final Probation doubted;
  private final Recent<Hash, Probation> untried = new Recent<>(UNTRIED_MAX);

  /** {@code afterTick} runs whenever guests may have been let in since {@link #admit} returned. */
  Throttle(Host host, int lanes, Reputation reputation, Metrics metrics, Runnable afterTick) {
    this.host = host;
    this.lanes = lanes;
    this.reputation = reputation;
    this.metrics = metrics;
    this.lobby = new Lobby(host, lanes, metrics, reputation, afterTick);
    this.doubted = probation(DOUBTED_COST_PER_SECOND, Denial.DOUBTED);
  }

  /**
   * A first look, before the signatures, which therefore charges only the source. The untried pass,
   * since only the check shows whether they are the long runs that keep a flood's signs up.
   */
  Optional<Denial> screen(Claim claim) {
    double fraction = reputation.fractionFor(claim.payer());
    return fraction == 1 || host.random().nextDouble() < fraction
        ? denialOf(claim).filter(denial -> denial != Denial.UNTRIED)
        : Optional.of(Denial.PAYER_SHARE);
  }

  /** Lets a guest in, now or when its turn comes, or says why not. */
  Optional<Denial> admit(Lobby.Guest guest) {
    Claim claim = guest.claim();
    Optional<Denial> denial = denialOf(claim);
    if (denial.isPresent()) {
      reputation.onPayerDenied(claim);
    } else if (claim.isLight()) {
      admitLight(guest, claim);
    } else {
      admitDear(guest, claim);
    }
    return denial;
  }

  /** Hears of an entry in another lane's block. */
  void onSeen(int lane, long cost) {
    if (cost > Cost.LIGHT_MAX) {
      lobby.onSeen(lane, cost);
    }
  }

  /** Charges for a program's bytes that had to be sent after all. */
  void onAttachedAgain(int bytes) {
    lobby.spend(Cost.ofBytes(bytes));
  }

  private Optional<Denial> denialOf(Claim claim) {
    if (claim.isLight()) {
      return probationOf(claim)
          .filter(probation -> probation.allowance().left(now()) <= 0)
          .map(Probation::denial);
    }
    if (lobby.hasRoomFor(claim)) {
      return Optional.empty();
    }
    reputation.onDearDenied(claim);
    return Optional.of(Denial.DEAR);
  }

  private void admitLight(Lobby.Guest guest, Claim claim) {
    probationOf(claim)
        .ifPresent(
            probation -> {
              long cost =
                  Math.max(claim.cost(), Cost.TYPICAL) + (reputation.isCalm() ? 0 : BLOCK_COST);
              probation.allowance().spend(cost, now());
              metrics.count(Count.ADMITTED_ON_PROBATION);
            });
    if (reputation.isCalm()) {
      doubted.allowance().spend(-DOUBTED_EARNED, now());
    }
    reputation.onLightAdmitted(claim.source());
    guest.letIn();
  }

  /** A middling one costs as much as a few light ones, so a source may earn it with those. */
  private void admitDear(Lobby.Guest guest, Claim claim) {
    metrics.count(Count.ADMITTED_DEAR);
    if (claim.cost() <= Cost.MIDDLING_MAX
        && reputation.standingOf(claim) == Standing.PROVEN
        && lobby.tryPass(claim)) {
      reputation.onFavour(claim.source());
      guest.letIn();
      return;
    }
    if (lobby.isPressedBy(claim)) {
      reputation.onPressing(claim);
    }
    lobby.add(guest, claim);
    if (claim.isLongRun() && !lobby.isEmpty()) {
      reputation.onTrouble();
    }
  }

  private Optional<Probation> probationOf(Claim claim) {
    if (!claim.isCovered() || reputation.standingOf(claim) == Standing.DOUBTED) {
      return Optional.of(doubted);
    }
    return reputation.isUntried(claim)
        ? Optional.of(
            untried.getOrAdd(
                claim.program(), () -> probation(UNTRIED_COST_PER_SECOND, Denial.UNTRIED)))
        : Optional.empty();
  }

  private Probation probation(long networkCostPerSecond, Denial denial) {
    double share = (double) networkCostPerSecond / lanes;
    return new Probation(new Allowance(share, Commons.BURST_SECONDS * share, now()), denial);
  }

  private long now() {
    return host.loop().nowMicros();
  }
}
