package tollgate.sim.faults;

import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.consensus.Message;
import tollgate.consensus.Status;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.MemoryDisk;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Member;
import tollgate.validator.metrics.Count;

/** Draws faults at random, and undoes each after a while. */
public final class Nemesis {
  private static final long TICK_MICROS = 50_000;
  private static final long LENGTH_MICROS_MAX = 8 * SECOND;
  private static final byte VOTE_TAG =
      new Message.Vote(Votes.single(Ballot.checkpoint(0, Hash.ZERO), 0, Bytes.wrap(new byte[0])))
          .toFrame()[0];
  private static final byte APPEAL_TAG = new Message.Appeal(List.of(), List.of(), 0).toFrame()[0];
  private static final int CONSENSUS_TAGS = 12;

  private final Cluster cluster;
  private final RandomGenerator random;
  private final List<Fault> repertoire;
  private final Consumer<String> story;
  private final List<Runnable> undos = new ArrayList<>();
  private final List<MemoryDisk> backups = new ArrayList<>();

  /** Those whose disk or state has been made false, and who have not been ready since. */
  private final BitSet unsound = new BitSet();

  private boolean hasStopped;

  public Nemesis(Cluster cluster, List<Fault> repertoire, Consumer<String> story) {
    this.cluster = cluster;
    this.random = cluster.world().random();
    this.repertoire = repertoire;
    this.story = story;
    cluster.members().forEach(member -> backups.add(member.disk().copy()));
  }

  /** Under a third. The committee's own arithmetic is among the things under test. */
  public static int faultsMax(int size) {
    return (size - 1) / 3;
  }

  /** Goes on striking, about once in {@code meanGapMicros}, until it is stopped. */
  public void start(long meanGapMicros) {
    if (hasStopped) {
      return;
    }
    cluster.world().after(TICK_MICROS, () -> start(meanGapMicros));
    cluster.honest().stream()
        .filter(Nemesis::isSoundAgain)
        .forEach(it -> unsound.clear(it.index()));
    if (random.nextLong(SECOND) < TICK_MICROS) {
      Member saved = cluster.anyOf(cluster.members());
      backups.set(saved.index(), saved.disk().copy());
    }
    if (random.nextLong(meanGapMicros) < TICK_MICROS) {
      strike(cluster.anyOf(repertoire), cluster.anyOf(cluster.honest()));
    }
  }

  /** Undoes all that is still in force. */
  public void stop() {
    hasStopped = true;
    story.accept("faults stop");
    List.copyOf(undos).forEach(this::undo);
  }

  private void strike(Fault fault, Member victim) {
    // Short faults race with the protocol, and long ones outlast its timeouts and pruning.
    long micros = random.nextLong(random.nextBoolean() ? SECOND / 2 : LENGTH_MICROS_MAX);
    inflict(fault, victim)
        .ifPresent(
            undo -> {
              story.accept(
                  "%s (validator %d) for %d ms".formatted(fault, victim.index(), micros / 1000));
              undos.add(undo);
              cluster.world().after(micros, () -> undo(undo));
            });
  }

  private void undo(Runnable undo) {
    if (undos.remove(undo)) {
      undo.run();
    }
  }

  /** Returns what undoes the fault, or nothing if it would pass the limit. */
  private Optional<Runnable> inflict(Fault fault, Member victim) {
    return switch (fault) {
      case KILL -> Optional.of(down(List.of(victim), Member::kill));
      case KILL_LEADER -> leaderSeenBy(victim).map(leader -> down(List.of(leader), Member::kill));
      case PAUSE -> Optional.of(pause(victim));
      case POWER_CUT -> Optional.of(down(List.of(victim), Member::losePower));
      case POWER_CUT_EVERYWHERE -> Optional.of(down(cluster.honest(), Member::losePower));
      case WIPE -> spoil(victim).map(it -> down(List.of(it), Member::wipe));
      case WIPE_IN_A_STALL -> spoil(victim).map(this::wipeInAStall);
      case OLD_DISK -> spoil(victim).map(it -> down(List.of(it), this::restoreBackup));
      case DAMAGED_DISK -> spoil(victim).map(it -> down(List.of(it), this::damageDisk));
      case FULL_DISK -> Optional.of(fillDisk(victim));
      case SLOW_DISK -> Optional.of(slowDown(victim));
      case DRIFT ->
          Optional.of(victim).filter(Member::isReady).flatMap(this::spoil).map(this::drift);
      case CLOCK_SKEW -> Optional.of(skewClock(victim));
      case PARTITION, ONE_WAY_PARTITION, LOSS, DELAY, DEAFNESS ->
          Optional.of(cluster.conditions().add(storm(fault)));
    };
  }

  private FakeLinks.LinkConditions storm(Fault fault) {
    BitSet side = new BitSet();
    cluster.members().forEach(member -> side.set(member.index(), random.nextBoolean()));
    double lossRate = random.nextDouble(0.5);
    long delayMicrosMax = random.nextLong(1, 2 * SECOND);
    int tag = random.nextInt(1, CONSENSUS_TAGS);
    return switch (fault) {
      case PARTITION -> (from, to, _) -> lostIf(side.get(from) != side.get(to));
      case ONE_WAY_PARTITION -> (from, to, _) -> lostIf(side.get(from) && !side.get(to));
      case LOSS -> (_, _, _) -> lostIf(random.nextDouble() < lossRate);
      case DELAY -> (from, _, _) -> side.get(from) ? random.nextLong(delayMicrosMax) : 0;
      default -> (_, to, frame) -> lostIf(side.get(to) && frame[0] == tag);
    };
  }

  private Runnable down(List<Member> victims, Consumer<Member> how) {
    victims.forEach(how);
    return () -> victims.forEach(Nemesis::revive);
  }

  private Runnable wipeInAStall(Member victim) {
    victim.wipe();
    victim.restart();
    return cluster
        .conditions()
        .add((_, _, frame) -> lostIf(frame[0] == VOTE_TAG || frame[0] == APPEAL_TAG));
  }

  private void restoreBackup(Member victim) {
    victim.rollBack(backups.get(victim.index()).copy());
  }

  private void damageDisk(Member victim) {
    MemoryDisk damaged = victim.disk().copy();
    List<String> files =
        damaged.names().stream().filter(it -> damaged.open(it).size() > 0).toList();
    if (!files.isEmpty()) {
      String file = cluster.anyOf(files);
      damaged.corrupt(file, random.nextInt((int) damaged.open(file).size()));
    }
    // Damage to a log's last record looks like a torn write, so the disk may be silently old.
    victim.rollBack(damaged);
  }

  private Runnable drift(Member victim) {
    victim.tamper();
    // The read that tampers may be withheld, and then only a restart clears the member's name.
    return () -> {
      if (victim.isTampered() && victim.count(Count.DRIFTS) == 0 && victim.isUp()) {
        victim.restart();
      }
    };
  }

  private static Runnable pause(Member victim) {
    victim.loop().pause();
    return victim.loop()::resume;
  }

  private static Runnable fillDisk(Member victim) {
    MemoryDisk disk = victim.disk();
    disk.setFull(true);
    return () -> {
      disk.setFull(false);
      revive(victim);
    };
  }

  private Runnable slowDown(Member victim) {
    long microsMax = random.nextLong(10_000, 300_000);
    var loop = victim.loop();
    loop.setJobMicros(_ -> random.nextLong(microsMax));
    return () -> loop.setJobMicros(_ -> random.nextLong(100, 2_000));
  }

  private Runnable skewClock(Member victim) {
    victim.setClockSkewMicros(random.nextLong(-3 * SECOND, 3 * SECOND));
    return () -> victim.setClockSkewMicros(0);
  }

  private Optional<Member> spoil(Member victim) {
    long liars = cluster.members().stream().filter(Member::isLiar).count();
    if (!unsound.get(victim.index())
        && liars + unsound.cardinality() >= faultsMax(cluster.members().size())) {
      return Optional.empty();
    }
    unsound.set(victim.index());
    return Optional.of(victim);
  }

  private Optional<Member> leaderSeenBy(Member member) {
    return Optional.ofNullable(member.validator().status().consensus())
        .map(Status::leader)
        .map(cluster::member)
        .filter(leader -> !leader.isLiar());
  }

  private static boolean isSoundAgain(Member member) {
    return member.isReady() && !member.isTampered();
  }

  private static void revive(Member member) {
    if (!member.isUp()) {
      member.restart();
    }
  }

  private static long lostIf(boolean isLost) {
    return isLost ? FakeLinks.LinkConditions.LOST : 0;
  }
}
