package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.RecordSource;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;

/**
 * Random calls to counters that move their state in every way, with room rationed from the first
 * cut and few places in memory for those who wait. Every call must take effect, unless its receipt
 * says otherwise, and the collector must agree with a {@link PlainSearch}. {@code
 * -Dtollgate.seeds=N} searches further.
 */
class RationedHistoriesTest {
  private static final int COUNTERS = 4;
  private static final int CUTS = 50;

  /** Each takes {@code n} from {@code state}, and should put back one more. */
  private static final List<String> WAYS =
      List.of(
          "state!(n + 1)",
          "state!(n + 1) | @\"copies\"!(text)",
          "keep!(n, by)",
          "relay!(n, by)",
          "@\"copies\"!(text) | keep!(n, by)",
          "new a, b in { a!(n) | b!(*a) | for (c <- b) { for (@m: Int <- c) { keep!(m, by) } } }",
          "for (<- @\"never\") { Nil } until now() + 150 else { state!(n + 1) | @\"copies\"!(text) }",
          "new x, y in { x!(text) | for (<- y) { for (_ <- x) { Nil } } until now() + 200 else { Nil } } | state!(n + 1)");

  private static final String LISTENER =
      """
      for (@x <- @"copies") {
        new c in { c!(x) | for (@y <- c) { @"junk"!(y, y, y, y, y, y, y, y) | emit(1) } }
      }""";

  private final Set<Hash> listeners = new HashSet<>();
  private final Set<Port.Id> lostPorts = new HashSet<>();
  private Budget budget;
  private World world;
  private long height;
  private boolean isSwitched;

  static LongStream seeds() {
    // The last three once showed state whose loss went unnoticed.
    LongStream first = LongStream.range(0, Integer.getInteger("tollgate.seeds", 6));
    return LongStream.concat(first, LongStream.of(12, 14, 29)).distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCallTakesEffectOrIsToldAndOnlyWhatIsOutOfReachIsDropped(long seed) {
    play(seed, false, 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soItIsWhileStrangersListenAndTheirCodeAllRuns(long seed) {
    play(seed, true, 0);
    for (Hash listener : listeners) {
      assertThat(world.noticesOf(listener)).isEmpty();
    }
    long heard = world.history.stream().mapToLong(it -> it.events().size()).sum();
    long waiting =
        termsOf(world.records).values().stream()
            .filter(it -> it instanceof Continuation parked && listeners.contains(parked.cause()))
            .count();
    assertThat(heard + waiting).isEqualTo(listeners.size());
  }

  /** Rules 4 may have lost calls untold, and a counter's state. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soItIsFromTheSwitchOnWithAllThatRules4LeftWaiting(long seed) {
    play(seed, seed % 2 == 0, 5 + (int) (7 * seed % (CUTS - 10)));
  }

  private void play(long seed, boolean hasListeners, int cutsOfRules4) {
    isSwitched = cutsOfRules4 == 0;
    Random random = new Random(new Random(seed).nextLong());
    int slice = random.nextBoolean() ? 1_000 : random.nextInt(40, 400);
    budget = new Budget(slice, 16 * slice, 250 * slice, 115 * slice, 1_000, 8, 100);
    world = new World(isSwitched ? Edition.NEWEST : Edition.RULES_4, budget, CollectorTest.SCARCE);
    if (random.nextBoolean()) {
      world.restartingAfterEachCut();
    }
    // Rules 4 would fault some of the counters if they had to wait together.
    if (isSwitched) {
      ration();
    }
    List<List<Hash>> calls = new ArrayList<>();
    for (int i = 0; i < COUNTERS; i++) {
      String source = counter(i, random);
      if (hasListeners && i > 0 && random.nextBoolean()) {
        // No rehearsal follows this, so a call can be short of room while it has the state.
        String detour = "@\"on%1$d\"!() | for (<- @\"on%1$d\") { keep!(n, by) }".formatted(i);
        source = source.replace("keep!(n, by)", detour);
      }
      world.deploy("owner", source, new Data.Text("x".repeat(random.nextInt(3_000))));
      calls.add(new ArrayList<>());
      if (!isSwitched) {
        finish();
      }
    }
    finish();
    if (!isSwitched) {
      ration();
    }
    // The counters put up nothing, so callers' deposits do not foresee their copies.
    world.takingDeposits();
    int[] earlier = new int[COUNTERS];
    for (int cut = 0; cut < CUTS; cut++) {
      if (!isSwitched && cut == cutsOfRules4) {
        world.switchToRules5();
        isSwitched = true;
        Arrays.setAll(earlier, i -> calls.get(i).size());
        calls.forEach(List::clear);
      }
      for (int left = random.nextInt(3); left > 0; left--) {
        int i = random.nextInt(COUNTERS);
        // Only the first counter is ever made to lose its state.
        int by = i == 0 && random.nextInt(8) == 0 ? 0 : 1;
        String call = "import add%1$d\nadd%1$d!(%2$b, %3$d)".formatted(i, random.nextBoolean(), by);
        calls.get(i).add(world.deploy("user " + random.nextInt(5), call));
      }
      if (hasListeners) {
        listeners.add(world.deploy("stranger " + cut % 3, LISTENER));
      }
      cut(random.nextInt(10, 200));
    }
    finish();

    assertThat(PlainSearch.reachable(termsOf(world.records).values()))
        .containsAll(termsOf(world.records).keySet());
    for (int i = 0; i < COUNTERS; i++) {
      Hash asks = world.deploy("reader", "import size%1$d\nsize%1$d!()".formatted(i));
      finish();
      if ((i == 0 || cutsOfRules4 > 0) && world.outputOf(asks).isEmpty()) {
        assertThat(world.noticesOf(asks)).extracting(Notice::kind).contains(Notice.Kind.DROP);
      } else {
        assertThat(calls.get(i)).flatMap(world::noticesOf).isEmpty();
        assertThat(world.outputOf(asks)).hasSize(1);
        assertThat(Integer.parseInt(world.outputOf(asks).getFirst()) - calls.get(i).size())
            .isBetween(0, earlier[i]);
      }
    }
  }

  private void ration() {
    world.deploy("hog", CollectorTest.HOG, new Data.Text("x".repeat(9_000)));
  }

  private static String counter(int number, Random random) {
    return """
      param text: String
      new add%1$d, size%1$d, state, keep, relay, out(`rho:io:stdout`) in {
        publish add%1$d | publish size%1$d | state!(0) |
        contract add%1$d(@way: Bool, @by: Int) = { for (@n: Int <- state) { if (way) { %2$s } else { %3$s } } } |
        contract relay(@n: Int, @by: Int) = { keep!(n, by) | @"copies"!(by) } |
        contract keep(@n: Int, @by: Int) = { @"copies"!(text) | state!(n + 1 / by) } |
        contract size%1$d() = { for (@n: Int <- state) { state!(n) | out!(n) } }
      }"""
        .formatted(number, oneOf(random), oneOf(random));
  }

  private static String oneOf(Random random) {
    return WAYS.get(random.nextInt(WAYS.size()));
  }

  private void finish() {
    int cuts = 0;
    do {
      assertThat(cuts++).as("cuts that it took for all to end").isLessThan(secondsToEnd());
      cut(1_000);
    } while (world.machine.carried() > 0 || world.machine.nextTimerMs().isPresent());
  }

  /** A wider search meets seeds whose lending, at the promised rate, takes longer. */
  private int secondsToEnd() {
    if (Integer.getInteger("tollgate.seeds") == null) {
      return 2_000;
    }
    double unpaid = (double) world.machine.usage().unpaidUnits();
    long free = Tariff.units(CollectorTest.SCARCE.unpaidBytesMax());
    return (int)
        Math.clamp(1.2 * unpaid * unpaid / (2 * free * Credit.UNITS_PER_SECOND), 2_000, 5_000);
  }

  private void cut(long afterMs) {
    long timeMs = world.timeMs + afterMs;
    if (!isSwitched) {
      height++;
      world.cutAt(timeMs);
      return;
    }
    Map<Long, Term> uncollected = termsWithoutCollecting(++height, timeMs);
    world.cutAt(timeMs);
    Map<Long, Term> kept = termsOf(world.records);
    for (Term term : kept.values()) {
      assertThat(term instanceof Message it && lostPorts.contains(it.port().id())).isFalse();
    }
    // The search takes any holder of a name for a sender. Time must show that this one is none.
    for (long serial : PlainSearch.reachable(uncollected.values())) {
      if (!kept.containsKey(serial)) {
        assertThat(uncollected.get(serial)).isInstanceOf(Continuation.class);
        lostPorts.add(uncollected.get(serial).ports().getFirst().id());
      }
    }
  }

  /** The next cut on a copy, up to where the collector would begin. */
  private Map<Long, Term> termsWithoutCollecting(long height, long timeMs) {
    Map<Hash, byte[]> records = new HashMap<>(world.records);
    State state = new State(world.edition, RecordSource.of(records), 0);
    state.begin();
    List<Accepted> accepted = world.pending();
    Scheduler scheduler =
        new Scheduler(
            new CutContext(
                state, height, timeMs, accepted.size(), CollectorTest.SCARCE, World.PURSES),
            budget);
    scheduler.start(accepted, false, Workers.NONE);
    scheduler.finish(accepted);
    World.write(state.finish(state.counters()), records);
    return termsOf(records);
  }

  /** All but the machine's own bookkeeping. */
  private static Map<Long, Term> termsOf(Map<Hash, byte[]> records) {
    Map<Long, Term> terms = new TreeMap<>();
    new State(Edition.NEWEST, RecordSource.of(records), 0)
        .forEachTerm((term, _) -> terms.put(term.serial(), term));
    terms.values().removeIf(it -> it instanceof Term.Suspect || it instanceof Term.Placeholder);
    return terms;
  }
}
