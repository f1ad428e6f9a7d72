package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.protocol.CommitteeChange;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.metrics.Count;

/**
 * Cuts the power at a write of one validator's disk, and again while those who lost it come back.
 * Then every receipt must be served, and the network must go on.
 *
 * <p>It tries one write in {@code -Dtollgate.writeStep}, and every write if that is 1.
 */
final class PowerCutsTest {
  private static final int STEP = Integer.getInteger("tollgate.writeStep", 29);
  private static final int FAILURES_MAX = 2;
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2, 3);

  /** The machine whose writes are counted. */
  private static final int WATCHED = 2;

  /** A start makes about so many before it is ready. */
  private static final int WRITES_OF_A_RETURN = 60;

  enum Story {
    LEAP,
    FETCH,
    HANDOVER,
    RECOVERY
  }

  enum Struck {
    ONE(List.of(WATCHED)),
    ANOTHER(List.of(0)),
    QUORUM(List.of(0, 1, WATCHED)),
    ALL(FOUNDERS);

    @SuppressWarnings("ImmutableEnumChecker") // List.of
    final List<Integer> keys;

    Struck(List<Integer> keys) {
      this.keys = keys;
    }
  }

  static Stream<Arguments> cases() {
    return Stream.of(Story.values())
        .filter(it -> it.name().matches(System.getProperty("tollgate.story", ".*")))
        .flatMap(story -> Stream.of(Struck.values()).map(struck -> Arguments.of(story, struck)));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void nothingIsLostAndTheNetworkGoesOn(Story story, Struck struck) {
    List<String> failures = new ArrayList<>();
    int tried = 0;
    for (int write = (3 + 4 * struck.ordinal()) % STEP;
        failures.size() < FAILURES_MAX;
        write += STEP, tried++) {
      try {
        if (!new Trial(story, struck, write).survives()) {
          break;
        }
      } catch (AssertionError broken) {
        failures.add("at write " + write + ": " + broken.getMessage());
      }
    }
    System.out.printf("%s, %s: %d of %d failed%n", story, struck, failures.size(), tried);
    assertThat(failures).isEmpty();
    assertThat(tried).isPositive();
  }

  private static final class Trial {
    private final Story story;
    private final int write;
    private final Struck struck;
    private final Fuse fuse;
    private final EpochRig rig;
    private final Machine watched;
    private @Nullable CommitteeChange change;

    Trial(Story story, Struck struck, int write) {
      this.struck = struck;
      this.story = story;
      this.write = write;
      rig = SkippedHeightsTest.network(write, 4);
      fuse = new Fuse(struck.keys.contains(WATCHED) ? Runnable::run : it -> rig.world.after(0, it));
      watched = rig.at(WATCHED);
      watched.watched = fuse::around;
    }

    /** Returns false if the story has fewer writes. */
    boolean survives() {
      prepare();
      if (!fuse.blowsIn(write, this::tell)) {
        return false;
      }
      List<Machine> victims = struck.keys.stream().map(rig::at).toList();
      cutPowerOf(victims);
      fuse.blowsIn(write * 7 % WRITES_OF_A_RETURN, () -> rig.world.runFor(10 * SECOND));
      cutPowerOf(victims);
      if (story == Story.HANDOVER) {
        rig.await("it goes on", () -> rig.at(1).validator().isReady() || rig.at(1).epoch() == 1);
        rig.world.runFor(3 * SECOND);
        if (rig.handovers.isEmpty()) {
          rig.propose(1, rig.change(FOUNDERS.reversed()));
        }
      }
      rig.awaitEpoch(change == null ? 0 : 1);
      rig.audit();
      return true;
    }

    /** Each story comes soon after leaps, so that disks have holes and unsynced receipts. */
    private void prepare() {
      switch (story) {
        case LEAP -> {
          List<Machine> three = rig.machines.subList(1, 4);
          three.forEach(Machine::losePower);
          three.forEach(Machine::startCold);
        }
        case FETCH -> {
          // Those who have restarted serve no leap from below their restart points.
          watched.losePower();
          rig.world.runFor(14 * SECOND);
          for (int key : List.of(0, 1, 3)) {
            rig.at(key).start();
            rig.awaitEpoch(0);
          }
          watched.startCold();
        }
        case HANDOVER -> {
          List.of(0, 1, 3, WATCHED)
              .forEach(key -> SkippedHeightsTest.leapOver(rig, rig.at(key), 1));
          change = rig.change(FOUNDERS.reversed());
          rig.propose(1, change);
        }
        case RECOVERY -> {
          List.of(1, WATCHED).forEach(key -> SkippedHeightsTest.leapOver(rig, rig.at(key), 8));
          change = rig.change(FOUNDERS, 1, WATCHED);
          List.of(0, 3).forEach(key -> rig.at(key).wipe(0));
          rig.members().forEach(it -> it.start(change));
        }
      }
    }

    private void tell() {
      switch (story) {
        case LEAP -> rig.await("it leaps", watched::hasLeapt);
        case FETCH ->
            rig.await(
                "it fetches", () -> watched.validator().metrics().of(Count.SNAPSHOTS_FETCHED) > 0);
        case HANDOVER, RECOVERY -> rig.await("it has moved", () -> watched.recordedEpoch() == 1);
      }
      rig.await("it is ready", () -> watched.validator().isReady());
      rig.world.runFor(SECOND);
    }

    private void cutPowerOf(List<Machine> victims) {
      rig.machines.forEach(Machine::publish);
      victims.forEach(Machine::losePower);
      rig.world.runFor(write % 3 * SECOND);
      for (Machine victim : victims) {
        victim.start(story == Story.RECOVERY && victim.epoch() == 0 ? change : null);
        victim.chill();
      }
    }
  }
}
