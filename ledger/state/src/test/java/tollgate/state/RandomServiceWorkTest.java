package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Footprints.joined;
import static tollgate.state.Footprints.numbers;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.state.ServiceStory.Published;
import tollgate.state.store.MemoryLog;
import tollgate.state.store.Storage;

/**
 * Services with imports, upgrades, timers and values of mixed sizes. What a cut checks, writes and
 * allocates must follow from its ticks.
 */
class RandomServiceWorkTest {
  private static final int TICKS_PER_CHECKED_BYTE_MIN = 8;
  private static final int WRITTEN_PER_TICK_MAX = 2;
  private static final int ALLOCATED_PER_TICK_MAX = 40;

  @SuppressWarnings("ArrayRecordComponent") // They are passed on as varargs.
  private record Service(Published published, Published[] imports) {}

  private final MemoryLog log = new MemoryLog();
  private final Exchange exchange =
      new Exchange(
          Edition.NEWEST,
          Budget.DEFAULT,
          Exchange.FUEL,
          Tariff.DEVELOPMENT,
          new Storage(log, 1 << 30, 1 << 30));
  private final ServiceStory story = new ServiceStory(exchange);
  private final List<Service> services = new ArrayList<>();
  private Random random;
  private long checkedBytes;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tollgate.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCutCountsWhatItWritesAndAllocates(int seed) {
    random = new Random(seed);
    for (int i = 0; i < 40; i++) {
      List<Service> leaves = new ArrayList<>(services.subList(0, Math.min(i, 34)));
      Collections.shuffle(leaves, random);
      Published[] imports =
          leaves.stream()
              .limit(i < 34 ? 0 : random.nextInt(8, 16))
              .map(Service::published)
              .toArray(Published[]::new);
      Published born = story.draft("s" + i, source(oneOf(0, 0, 20, 40), imports), imports);
      check(List.of(born.entry()));
      assertThat(exchange.fate(born.entry())).isEqualTo("EXECUTED");
      services.add(new Service(born, imports));
    }
    for (int round = 0; round < 30; round++) {
      Service service = services.get(random.nextInt(round % 3 == 0 ? 0 : 34, services.size()));
      if (random.nextBoolean()) {
        var next =
            story.successor(service.published(), source(40, service.imports()), service.imports());
        check(List.of(story.posting(0, service.published(), next.orThrow().program().bytes())));
      }
      exchange.nowMs += random.nextInt(8) == 0 ? 5_000 : 0;
      check(Stream.generate(() -> call(service)).limit(random.nextInt(3)).toList());
    }
    assertThat(checkedBytes).isGreaterThan(1 << 20);
  }

  private void check(List<CheckedCut.Entry> calls) {
    exchange.ledger.save();
    long before = log.end();
    long ticks = exchange.cutOf(List.of(calls)).workTicks();
    exchange.ledger.save();
    assertThat(log.end() - before)
        .as("written")
        .isLessThan((256 << 10) + WRITTEN_PER_TICK_MAX * ticks);
    assertThat(exchange.checkedBytes)
        .as("checked")
        .isLessThanOrEqualTo(ticks / TICKS_PER_CHECKED_BYTE_MIN);
    checkedBytes += exchange.checkedBytes;
    assertThat(exchange.allocatedBytes)
        .as("allocated")
        .isLessThan((16 << 20) + ALLOCATED_PER_TICK_MAX * ticks);
  }

  private CheckedCut.Entry call(Service service) {
    String seed = "toUtf8Bytes(\"%s\")".formatted("x".repeat(oneOf(0, 0, 15, 1000, 1000)));
    String call = oneOf("keep(%s)", "rows(%s)", "timers(%s)", "timers(%s)", "timers(%s)", "all()");
    String body = "let _ = " + service.published().label() + "." + call.replace("%s", seed);
    return story.block(random.nextInt(Exchange.USERS), body, service.published());
  }

  private String source(int views, Published[] imports) {
    return """
        ends never upgradable by owner after 2000 {
          cell kept: Bytes<64000>
          table notes: (Nat, Nat) -> Bytes<4000>
          private view grown(a: Bytes<1000>): Bytes<64000> {
            let b = a ++ a ++ a ++ a ++ a ++ a ++ a ++ a
            return b ++ b ++ b ++ b ++ b ++ b ++ b ++ b
          }
          private method ring(text: Bytes<64000>) { kept = text }
          method keep(a: Bytes<1000>) { kept = grown(a) }
          method rows(a: Bytes<1000>) { each i in %s { notes.put((i, length(a)), a ++ a ++ a ++ a) } }
          method timers(a: Bytes<1000>) {
            let text = grown(a)
            each i in %1$s { ring(text) at (250 + i) * 4096 + 1000 - length(a) }
          }
          view v(): Nat { return length(kept) }
          view all(): Nat { return v()%s }
          %s
        }
        """
        .formatted(
            numbers(20),
            joined(imports.length, "", i -> " + " + imports[i].label() + ".v()"),
            Footprints.padding(views));
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
