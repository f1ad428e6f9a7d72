package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Workers;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Checkpoint;
import tollgate.state.store.ClaimedChanges;
import tollgate.state.store.MemoryLog;
import tollgate.state.store.RecentChanges;
import tollgate.state.store.Storage;

/** A ledger that leaps is the one that ran the cuts, and false changes leave it as it was. */
class LeapTest {
  private static final int SLACK_BYTES = 1 << 20;

  private final List<CheckedCut> cuts = new ArrayList<>();
  private final MemoryLog log = new MemoryLog();
  private Exchange exchange;

  private void open(Edition edition, long cacheBytes) {
    Storage storage = new Storage(log, cacheBytes, SLACK_BYTES);
    Budget starved = new Budget(300, 1200, 0, 4800, 3, 200);
    exchange = new Exchange(edition, starved, 1L << 40, new Tariff(1, 1 << 30), storage);
    exchange.cuts = cuts::add;
    exchange.lifetimeMs = 3_000;
    exchange.cut();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 40000", "3, 100000000"})
  void leapsAndCutsMayTakeTurnsAmongLies(long seed, long cacheBytes) {
    Random random = new Random(seed);
    open(Edition.NEWEST, 100_000_000);
    RandomHistory history = new RandomHistory(exchange, random);
    Storage storage = new Storage(new MemoryLog(), cacheBytes, SLACK_BYTES);
    Ledger behind = exchange.restored(storage);
    behind.save();
    for (int round = 0; round < 24; round++) {
      long from = behind.checkpoint().height();
      cuts.clear();
      // Ids and programs are forgotten in time.
      exchange.nowMs += round % 8 == 7 ? 700_000 : random.nextInt(3) * 4_000;
      for (int left = 1 + random.nextInt(6); left > 0; left--) {
        exchange.cut(
            Stream.generate(() -> random.nextBoolean() ? history.honest() : history.odd())
                .limit(random.nextInt(1, 12))
                .toArray(CheckedCut.Entry[]::new));
      }
      Checkpoint to = exchange.ledger.checkpoint();
      byte[] changes = changesAfter(from);
      tellLies(behind, to, changes, random);

      int runCount = round % 3 == 0 ? cuts.size() : random.nextInt(cuts.size());
      cuts.subList(0, runCount).forEach(behind::apply);
      if (runCount < cuts.size()) {
        assertThat(behind.leap(to, ClaimedChanges.decode(changes), Workers.NONE)).isTrue();
      }
      assertIsCurrent(behind);
      assertIsCurrent(Ledger.open(storage, behind.save(), to, exchange.rulebook));
    }
  }

  /** Each is for a root that no changes lead to, since a changed byte may be overwritten. */
  private static void tellLies(Ledger behind, Checkpoint to, byte[] changes, Random random) {
    Checkpoint before = behind.checkpoint();
    Checkpoint elsewhere =
        new Checkpoint(
            to.height(),
            to.parent(),
            to.cutHash(),
            to.timeMs(),
            Hash.ofText("elsewhere"),
            to.receiptsRoot(),
            to.receiptCount(),
            to.pairingHash(),
            to.supply());
    for (int lie = 0; lie < 30; lie++) {
      byte[] told =
          Arrays.copyOf(
              changes, lie % 8 == 7 ? 1 + random.nextInt(changes.length) : changes.length);
      for (int left = lie % 4; left > 0; left--) {
        told[random.nextInt(told.length)] = (byte) random.nextInt();
      }
      try {
        assertThat(behind.leap(elsewhere, ClaimedChanges.decode(told), Workers.NONE)).isFalse();
      } catch (MalformedException _) {
        assertThat(told).isNotEqualTo(changes);
      }
      assertThat(behind.checkpoint()).isEqualTo(before);
      assertThat(behind.isAtItsCheckpoint()).isTrue();
    }
  }

  private void assertIsCurrent(Ledger other) {
    Ledger ran = exchange.ledger;
    assertThat(other.checkpoint()).isEqualTo(ran.checkpoint());
    assertThat(other.census()).isEqualTo(ran.census());
    assertThat(other.storageUse()).isEqualTo(ran.storageUse());
    assertThat(other.sizes())
        .usingRecursiveComparison()
        .ignoringFields("treeBytes")
        .isEqualTo(ran.sizes());
    assertThat(exchange.receipts).allMatch(it -> other.isJudged(it.id()) == ran.isJudged(it.id()));
  }

  @Test
  void noChangesAreServedAcrossASwitchOfRules() {
    open(Edition.RULES_7, 100_000_000);
    exchange.cut(exchange.transfer(0, 1, 5));
    exchange.switchRulesInNextCut();
    exchange.cut(exchange.transfer(0, 1, 5));
    exchange.cut(exchange.transfer(0, 1, 5));

    assertThat(exchange.ledger.recentChanges().sizeBytes(2, 4)).isEmpty();
    assertThat(exchange.ledger.recentChanges().sizeBytes(3, 4)).isPresent();
  }

  @Test
  void changesThatHaveLeftMemoryComeFromTheLogForAsLongAsItHasThem() {
    open(Edition.NEWEST, 1 << 20);
    Ledger behind = exchange.restored();
    RecentChanges recent = exchange.ledger.recentChanges();
    RandomHistory history = new RandomHistory(exchange, new Random(1));
    List<Checkpoint> way = new ArrayList<>();
    while (recent.oldestInMemory() < 60) {
      way.add(exchange.cut(history.odd(), history.odd(), history.odd()).checkpoint());
    }

    int leaps = 0;
    for (Checkpoint to : way) {
      Optional<byte[]> changes =
          recent.merged(behind.checkpoint().height(), to.height(), Integer.MAX_VALUE);
      if (changes.isPresent()) {
        assertThat(behind.leap(to, ClaimedChanges.decode(changes.get()), Workers.NONE)).isTrue();
        leaps += to.height() < recent.oldestInMemory() ? 1 : 0;
      }
    }
    assertThat(leaps).isGreaterThan(2);
    assertIsCurrent(behind);

    long logged =
        way.stream().map(Checkpoint::height).filter(recent::isLogged).findFirst().orElseThrow();
    log.forgetBelow(log.end());
    assertThat(recent.merged(1, logged, Integer.MAX_VALUE)).isEmpty();
  }

  @Test
  void whatLaterRunsOfTheLogReplaceIsLeftOut() {
    open(Edition.NEWEST, 1 << 20);
    Ledger behind = exchange.restored();
    long from = behind.checkpoint().height();
    for (int run = 0; run < 40; run++) {
      exchange.cut(exchange.transfer(0, 1, 5), exchange.transfer(2, 3, 5));
      exchange.ledger.save();
    }
    Checkpoint to = exchange.ledger.checkpoint();
    RecentChanges recent = exchange.ledger.recentChanges();
    int half = (int) recent.sizeBytes(from, to.height()).orElseThrow() / 2;
    byte[] changes = recent.merged(from, to.height(), half).orElseThrow();

    assertThat(recent.merged(from, to.height(), changes.length - 1)).isEmpty();
    assertThat(behind.leap(to, ClaimedChanges.decode(changes), Workers.NONE)).isTrue();
    assertIsCurrent(behind);
  }

  private byte[] changesAfter(long height) {
    Ledger ran = exchange.ledger;
    return ran.recentChanges()
        .merged(height, ran.checkpoint().height(), Integer.MAX_VALUE)
        .orElseThrow();
  }
}
