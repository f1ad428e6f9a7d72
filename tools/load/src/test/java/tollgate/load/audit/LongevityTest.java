package tollgate.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.audit.Rehearsed.POPULATION;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.load.Desk;
import tollgate.load.plan.Action;
import tollgate.load.plan.Fill;
import tollgate.load.plan.Longevity;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Schedule;
import tollgate.load.record.Share;
import tollgate.protocol.Amount;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;

/** Fills, long-lived auctions and bids on old ones, as the audit sees them. */
class LongevityTest {
  private static final Plan FILL = fill(3600);
  private static final Longevity OLD =
      new Longevity(false, 0, new Longevity.Old(FILL, Desk.START_MS, 50));

  @Test
  void aFillOpensExactlySoManyAndLeavesThemOpen() throws IOException {
    AuditResult result = audit(Rehearsed.of(FILL));

    assertThat(result.violations()).isEmpty();
    assertThat(result.checked()).containsEntry("answers", 130L).containsEntry("stillOpen", 130L);
  }

  @Test
  void aBriefFillClosesAndGivesEverythingBack() throws IOException {
    Rehearsed network = Rehearsed.of(fill(3));
    AuditResult result = audit(network);

    assertThat(result.violations()).isEmpty();
    assertThat(result.checked()).containsEntry("auctions", 65L).containsEntry("escrows", 65L);
    assertThat(network.cuts().getLast().checkpoint().supply().held()).isZero();
  }

  @Test
  void longLivedAuctionsOutlastTheRunAndHoldTheirBestBids() throws IOException {
    Rehearsed network = Rehearsed.of(workload(1, new Longevity(false, 3600, null)));
    AuditResult result = audit(network);

    assertThat(result.violations()).isEmpty();
    assertThat(result.checked()).containsKey("stillOpen").doesNotContainKey("auctions");
    assertThat(broken(keepingALowBid(network, Action.Bid.class))).contains(Promise.RIGHT_WINNER);
  }

  @Test
  void laterRunsBidOnTheAuctionsOfAFill() throws IOException {
    Rehearsed network = Rehearsed.of(FILL, workload(1, OLD), workload(2, OLD));
    AuditResult result = audit(network);

    assertThat(result.violations()).isEmpty();
    assertThat(result.checked().get("oldAuctions")).isGreaterThan(30);
    assertThat(broken(keepingALowBid(network, Action.OldBid.class))).contains(Promise.RIGHT_WINNER);
  }

  private static Plan fill(int lastsSeconds) {
    return new Plan(9, Fill.schedule(130, 50), POPULATION, new Longevity(true, lastsSeconds, null));
  }

  private static Plan workload(long seed, Longevity longevity) {
    return new Plan(seed, Schedule.steady(150, 6), POPULATION, longevity);
  }

  /** A history in which a bid that was too low got back its fuel, and not its money. */
  private static Rehearsed keepingALowBid(Rehearsed network, Class<? extends Action> kind) {
    Receipt low =
        network
            .receipts()
            .filter(it -> network.planned().containsKey(it.id()))
            .filter(it -> kind.isInstance(network.planned().get(it.id()).action()))
            .filter(it -> it.effects().output().toString().contains("too low"))
            .findFirst()
            .orElseThrow();
    Movements was = low.movements();
    Amount offer = was.debits().getLast();
    List<Amount> credits = was.credits().stream().filter(it -> !it.equals(offer)).toList();
    return network.replacing(low, AuditTest.crediting(low, credits));
  }

  private static List<Promise> broken(Rehearsed network) throws IOException {
    return audit(network).violations().stream().map(AuditResult.Violation::promise).toList();
  }

  private static AuditResult audit(Rehearsed network) throws IOException {
    return new Audit(network.record(Share.ALL), List.of(network), Duration.ZERO, _ -> {}).run();
  }
}
