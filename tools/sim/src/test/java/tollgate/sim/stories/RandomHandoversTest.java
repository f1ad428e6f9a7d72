package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.protocol.CommitteeChange;
import tollgate.sim.Operator;
import tollgate.sim.faults.Lie;
import tollgate.sim.faults.Nemesis;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.Validator;
import tollgate.validator.feed.FeedRequest;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Message;

/** The committee changes every few seconds, under liars and faults that a seed draws. */
final class RandomHandoversTest {
  private static final int NEWCOMERS_MAX = 9;
  private static final long TICK_MICROS = SECOND / 20;

  private enum Harm {
    KILL,
    PAUSE,
    POWER_CUT,
    POWER_CUT_EVERYWHERE,
    CUT_OFF,
    WIPE,
    CLOCK_SECONDS_OFF,
    /** It is never set right. */
    CLOCK_MINUTES_OFF
  }

  static Stream<Arguments> runs() {
    return LongStream.concat(
            LongStream.range(0, Long.getLong("tollgate.epochSeeds", 1)), LongStream.of(3, 4))
        .distinct()
        .boxed()
        .flatMap(seed -> Stream.of(4, 7, 13).map(size -> Arguments.of(size, seed)));
  }

  @ParameterizedTest
  @MethodSource("runs")
  void everyPaymentRunsOnceAndKeepsItsReceipt(int size, long seed) {
    Story story = new Story(size, seed);
    story.play();
    story.rig.audit();
    assertThat(story.rig.handovers).isNotEmpty();
  }

  /** The same draws, but for the harms that would make the runbook's case for an operator. */
  @ParameterizedTest
  @MethodSource("runs")
  void andNeedsNoOperatorUnlessMostHaveRestarted(int size, long seed) {
    Story story = new Story(size, seed);
    story.hasOperator = false;
    story.play();
    story.rig.audit();
    assertThat(story.rig.handovers).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("runs")
  void withFollowersAndRestoredDisksNoSoundValidatorLosesItsLedgerOrAPeer(int size, long seed) {
    Story story = new Story(size, seed);
    SoundnessWatch watch = new SoundnessWatch(story.rig, story.liars);
    story.onHarmed = watch::onHarmed;
    story.eachTick =
        () -> {
          watch.check();
          story.readAsAFollower();
          story.backUpOrRestore();
        };
    story.play();
    story.rig.audit();
    assertThat(story.rig.handovers).isNotEmpty();
    assertThat(story.replies).isPositive();
    assertThat(watch.checks()).isPositive();
  }

  private static final class Story {
    private final EpochRig rig;
    private final SplittableRandom random;
    private final int faultsMax;
    private final List<Runnable> undos = new ArrayList<>();
    private final BitSet liars = new BitSet();
    private final BitSet farOff = new BitSet();

    /** Wiped or new, and not ready since. */
    private final BitSet unsound = new BitSet();

    /** Stopped by a harm, and not ready since. */
    private final BitSet restarted = new BitSet();

    private final Map<Integer, Runnable> restores = new HashMap<>();
    private final Map<Integer, Integer> waitedSeconds = new HashMap<>();
    private Runnable eachTick = () -> {};
    private Consumer<Machine> onHarmed = _ -> {};
    private int replies;
    private @Nullable CommitteeChange change;
    private boolean hasOperator = true;
    private boolean isOver;
    private int nextKey;
    private long proposalMicros;

    Story(int size, long seed) {
      rig = new EpochRig(seed, size, size + NEWCOMERS_MAX);
      random = new SplittableRandom(seed * 31 + size);
      faultsMax = Nemesis.faultsMax(size);
      nextKey = size;
      int count = anyOf(List.of(0, random.nextInt(faultsMax + 1), faultsMax));
      shuffled(rig.members()).subList(0, count).forEach(this::turn);
    }

    void play() {
      List<Harm> harms = shuffled(List.of(Harm.values())).subList(0, random.nextInt(2, 6));
      int gapTicks = random.nextInt(8, 60);
      for (int left = random.nextInt(300, 600); left > 0; left--) {
        tick();
        proposeIfDue();
        if (random.nextInt(gapTicks) == 0) {
          strike(anyOf(harms), anyOf(honest()));
        }
      }
      List.copyOf(undos).forEach(this::undo);
      isOver = true;
      if (hasOperator) {
        resumeWhereTheRunbookSays();
      }
      long endMicros = rig.world.nowMicros() + 60 * SECOND;
      while (change != null && rig.world.nowMicros() < endMicros) {
        proposeIfDue();
        tick();
      }
      assertThat(change).as("a change that has yet to take effect").isNull();
    }

    /** Only for journal/bugs/restart-of-many-needs-resume.md. Any other stall fails the run. */
    private void resumeWhereTheRunbookSays() {
      rig.world.after(SECOND, this::resumeWhereTheRunbookSays);
      List<Machine> present =
          honest().stream().filter(it -> it.isUp() && it.epoch() == rig.handovers.size()).toList();
      List<Validator> running = present.stream().map(Machine::validator).toList();
      List<Integer> waiting =
          present.stream()
              .filter(it -> !it.validator().status().warnings().awaited().isEmpty())
              .map(it -> it.key)
              .toList();
      waitedSeconds.keySet().retainAll(waiting);
      for (int key : waiting) {
        if (waitedSeconds.merge(key, 1, Integer::sum) > Operator.PATIENCE_SECONDS
            && Operator.mayBeNeeded(running, rig.committee())
            && hasRestartedMany(restarted, 0)) {
          rig.at(key).validator().vouchForDisk();
        }
      }
    }

    /** It goes by what the story did, since a validator may be wrong about its own disk. */
    private boolean hasRestartedMany(BitSet stopped, int moreUnsound) {
      List<Integer> keys = rig.members().stream().map(it -> it.key).toList();
      List<Integer> whole = keys.stream().filter(it -> !liars.get(it) && !unsound.get(it)).toList();
      return whole.stream().filter(it -> !stopped.get(it)).count() - moreUnsound <= faultsMax
          && 10 * (whole.size() - moreUnsound) < 9 * keys.size();
    }

    private void readAsAFollower() {
      Machine source = anyOf(honest());
      if (source.isUp()) {
        Validator asked = source.validator();
        long height = 1 + random.nextLong(asked.executedHeight() + 1);
        byte[] request =
            anyOf(
                List.of(
                    new FeedRequest(rig.committee().at(height).domain().epoch(), height).toFrame(),
                    new Message.CertificateRequest(height).toFrame(),
                    new Message.HistoryRequest(height, 0).toFrame(),
                    new Message.PieceRequest(asked.status().snapshotHeight(), random.nextInt(2), 0)
                        .toFrame()));
        Guest guest = anyOf(List.of(Guest.values()));
        source
            .loop()
            .after(
                0,
                () -> asked.serveFollower(guest, request, it -> replies += it.isPresent() ? 1 : 0));
      }
    }

    /** Half of the restores come with a reboot, so that only peers can show them up. */
    private void backUpOrRestore() {
      Machine victim = anyOf(honest());
      if (isOver || !isReady(victim) || random.nextInt(10) > 0) {
        return;
      }
      if (!restores.containsKey(victim.key)) {
        restores.put(victim.key, victim.backUp());
      } else if (hasRoomForAFault()) {
        unsound.set(victim.key);
        onHarmed.accept(victim);
        if (random.nextBoolean()) {
          victim.losePower();
        }
        restores.remove(victim.key).run();
      }
    }

    private void tick() {
      rig.world.runFor(TICK_MICROS);
      eachTick.run();
      if (change != null && change.next().epoch() == rig.handovers.size()) {
        change = null;
        proposalMicros = rig.world.nowMicros() + random.nextLong(5 * SECOND);
      }
      for (Machine machine : rig.members()) {
        if (!machine.hasJoined()) {
          machine.join();
          unsound.set(machine.key);
        } else if (isReady(machine)) {
          unsound.clear(machine.key);
          restarted.clear(machine.key);
        }
      }
    }

    private void proposeIfDue() {
      if (rig.world.nowMicros() < proposalMicros) {
        return;
      }
      proposalMicros = rig.world.nowMicros() + 2 * SECOND;
      if (change == null) {
        List<Integer> keys = shuffled(rig.members().stream().map(it -> it.key).toList());
        if (nextKey < rig.machines.size() && hasRoomForAFault() && random.nextBoolean()) {
          unsound.set(nextKey);
          keys.set(0, nextKey++);
        }
        change = rig.change(keys);
      }
      Machine door = anyOf(honest());
      if (isReady(door)) {
        rig.propose(door.key, change);
      }
    }

    private void strike(Harm harm, Machine victim) {
      Runnable undo = inflict(harm, victim);
      undos.add(undo);
      long micros = random.nextLong(random.nextBoolean() ? SECOND / 2 : 8 * SECOND);
      rig.world.after(micros, () -> undo(undo));
    }

    private void undo(Runnable undo) {
      if (undos.remove(undo)) {
        undo.run();
      }
    }

    private Runnable inflict(Harm harm, Machine victim) {
      List<Machine> victims = harm == Harm.POWER_CUT_EVERYWHERE ? honest() : List.of(victim);
      BitSet stopped = (BitSet) restarted.clone();
      if (harm == Harm.KILL || harm == Harm.POWER_CUT || harm == Harm.POWER_CUT_EVERYWHERE) {
        victims.forEach(it -> stopped.set(it.key));
      }
      if (!hasOperator && hasRestartedMany(stopped, 0)) {
        return () -> {};
      }
      victims.forEach(onHarmed);
      switch (harm) {
        case KILL -> victim.loop().kill();
        case POWER_CUT, POWER_CUT_EVERYWHERE -> victims.forEach(Machine::losePower);
        case WIPE -> {
          if (hasRoomForAFault()) {
            unsound.set(victim.key);
            victim.wipe(victim.epoch());
          }
        }
        case CLOCK_MINUTES_OFF -> {
          if (farOff.cardinality() + liars.cardinality() < faultsMax) {
            farOff.set(victim.key);
            victim.setClockSkewMicros(random.nextLong(-600 * SECOND, 600 * SECOND));
          }
        }
        case CLOCK_SECONDS_OFF -> {
          victim.setClockSkewMicros(random.nextLong(-3 * SECOND, 3 * SECOND));
          return () -> victim.setClockSkewMicros(0);
        }
        case PAUSE -> {
          victim.loop().pause();
          return victim.loop()::resume;
        }
        case CUT_OFF -> {
          rig.cutOff.set(victim.key);
          return () -> rig.cutOff.clear(victim.key);
        }
      }
      victims.stream().filter(it -> !it.isUp()).forEach(it -> restarted.set(it.key));
      return () -> victims.stream().filter(it -> !it.isUp()).forEach(Machine::start);
    }

    private void turn(Machine machine) {
      Lie lie = anyOf(Stream.of(Lie.values()).filter(it -> it != Lie.TWINS).toList());
      liars.set(machine.key);
      machine.turn(lie);
      if (lie == Lie.SKEW_TIME) {
        machine.setClockSkewMicros(random.nextLong(-300 * SECOND, 300 * SECOND));
      }
    }

    private boolean hasRoomForAFault() {
      return liars.cardinality() + unsound.cardinality() < faultsMax
          && (hasOperator || !hasRestartedMany(restarted, 1));
    }

    private boolean isReady(Machine machine) {
      return machine.isUp()
          && machine.epoch() == rig.handovers.size()
          && machine.validator().isReady();
    }

    private List<Machine> honest() {
      return rig.members().stream().filter(it -> !liars.get(it.key)).toList();
    }

    private <T> T anyOf(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private <T> List<T> shuffled(List<T> items) {
      List<T> copy = new ArrayList<>(items);
      Collections.shuffle(copy, random);
      return copy;
    }
  }
}
