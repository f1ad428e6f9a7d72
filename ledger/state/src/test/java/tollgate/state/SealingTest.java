package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Workers;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Checkpoint;
import tollgate.state.store.ClaimedChanges;
import tollgate.state.store.MemoryLog;
import tollgate.state.store.SavedRoot;
import tollgate.state.store.Storage;

/** Cuts that run before the last one is sealed have the results of cuts that run one by one. */
class SealingTest {
  private static final String NOTES =
      """
      ends never {
        cell last: Nat
        table notes: Nat -> Nat
        method add() { last += 1; notes.put(last, (notes.get(last / 2) else 0) + 1) }
      }""";

  private static final List<CheckedCut> CUTS = new ArrayList<>();
  private static final List<Applied> ALONE = new ArrayList<>();
  private static final Exchange EXCHANGE = newExchange();

  private static Exchange newExchange() {
    return new Exchange(new Budget(300, 1200, 0, 4800, 3, 200), 1L << 40, new Tariff(1, 1 << 30));
  }

  /** Plain contracts with timers and carried runs, new purses, and a service. */
  @BeforeAll
  static void runOneByOne() {
    Random random = new Random(1);
    EXCHANGE.cuts = CUTS::add;
    ServiceStory story = new ServiceStory(EXCHANGE);
    ServiceStory.Published notes = story.deploy("notes", NOTES);
    RandomHistory history = new RandomHistory(EXCHANGE.withoutChecks(), random);
    for (int cut = 0; cut < 120; cut++) {
      EXCHANGE.cut(
          IntStream.range(0, random.nextInt(40))
              .mapToObj(
                  i ->
                      switch (i % 4) {
                        case 0 -> story.block(random.nextInt(Exchange.USERS), "notes.add()", notes);
                        case 1 -> history.odd();
                        default -> history.honest();
                      })
              .toArray(CheckedCut.Entry[]::new));
    }
    Ledger again = newExchange().ledger;
    CUTS.forEach(cut -> ALONE.add(again.apply(cut)));
  }

  @ParameterizedTest
  @CsvSource({"0, 100000000", "1, 100000000", "2, 100000000", "0, 0", "3, 0", "4, 200000"})
  void eachCutCanBeProvedSavedAndLeaptToAsItIsSealed(long seed, long cacheBytes) {
    Storage storage = new Storage(new MemoryLog(), cacheBytes, 64 << 20);
    Ledger ledger = newExchange().restored(storage);
    ledger.save();
    Ledger leaper = newExchange().ledger;
    leaper.apply(CUTS.getFirst());
    Workers workers = seed == 0 ? Workers.NONE : Schedules.any(seed);
    Random random = new Random(seed);
    for (int from = 0, to; from < CUTS.size(); from = to) {
      to = Math.min(CUTS.size(), from + 1 + random.nextInt(12));
      List<LedgerView> views = new ArrayList<>();
      List<SavedRoot> saves = new ArrayList<>();
      ledger.applyAll(
          CUTS.subList(from, to),
          workers,
          applied -> {
            assertThatItIsAsAlone(applied);
            if (applied.checkpoint().height() % 5 == 0) {
              saves.add(ledger.save());
              views.add(ledger.view());
            }
          });
      for (int i = 0; i < views.size(); i++) {
        try (LedgerView view = views.get(i)) {
          Checkpoint then = view.checkpoint();
          assertThat(view.prove(Exchange.main(1).address()).stateRoot())
              .isEqualTo(then.stateRoot());
          Storage reading = new Storage(storage.log(), Long.MAX_VALUE, 64 << 20);
          assertThat(Ledger.open(reading, saves.get(i), then, EXCHANGE.rulebook).checkpoint())
              .isEqualTo(then);
        }
      }
      if (cacheBytes > 1 << 20 && to > 2) {
        long after = leaper.checkpoint().height();
        byte[] changes = ledger.recentChanges().merged(after, to, Integer.MAX_VALUE).orElseThrow();
        assertThat(leaper.leap(ledger.checkpoint(), ClaimedChanges.decode(changes), workers))
            .isTrue();
      }
    }
    assertThat(ledger.census()).isEqualTo(EXCHANGE.ledger.census());
    assertThat(ledger.storageUse()).isEqualTo(EXCHANGE.ledger.storageUse());
  }

  @ParameterizedTest
  @CsvSource({"0, 100000000", "1, 100000000", "2, 0"})
  void aCrashWithACutUnsealedLosesNothing(long seed, long cacheBytes) {
    Storage storage = new Storage(new MemoryLog(), cacheBytes, 64 << 20);
    Workers workers = seed == 0 ? Workers.NONE : Schedules.any(seed);
    Ledger first = newExchange().restored(storage);
    record Saved(SavedRoot root, Checkpoint checkpoint) {}
    List<Saved> saved = new ArrayList<>(List.of(new Saved(first.save(), first.checkpoint())));
    for (int from = 0; from + 20 < CUTS.size(); from += 11) {
      Ledger ledger =
          Ledger.open(
              storage, saved.getLast().root(), saved.getLast().checkpoint(), EXCHANGE.rulebook);
      int start = from;
      assertThatThrownBy(
              () ->
                  ledger.applyAll(
                      CUTS.subList(start, start + 20),
                      workers,
                      applied -> {
                        assertThatItIsAsAlone(applied);
                        if (applied.checkpoint().height() == start + 11) {
                          saved.add(new Saved(ledger.save(), ledger.checkpoint()));
                        } else if (applied.checkpoint().height() == start + 14) {
                          throw new IllegalStateException("crash");
                        }
                      }))
          .hasMessage("crash");
    }
  }

  private static void assertThatItIsAsAlone(Applied applied) {
    Applied alone = ALONE.get((int) applied.checkpoint().height() - 1);
    assertThat(applied.checkpoint()).isEqualTo(alone.checkpoint());
    assertThat(applied.dropped()).isEqualTo(alone.dropped());
    assertThat(applied.hasCarriedWork()).isEqualTo(alone.hasCarriedWork());
  }
}
