package tollgate.consensus;

import static tollgate.consensus.Cluster.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;

/** Takes as many validators out of a cluster as it can bear, and times what its users see. */
record Outage(Cluster cluster, int perSecond) {
  /** How long 300 real validators took to link again after a cut-off. */
  private static final long RELINK_MICROS = 3_500_000;

  /**
   * @param firstMicros from now until something sent since has its certificate
   * @param laterMicros the longest time without another, after that
   */
  record Silences(long firstMicros, long laterMicros) {}

  /** Starts a fault by the name that {@code tools/forecast} gives it. Users avoid its victims. */
  void begin(String... fault) {
    switch (fault[0]) {
      case "none" -> {}
      case "handover" -> cluster.changeCommittee(cluster.leader());
      case "kill", "silence" -> {
        if (fault.length == 1) {
          takeRegion();
        } else {
          takeLeaders(Integer.parseInt(fault[1]));
        }
        cluster.seemAllLinked = fault[0].equals("silence");
      }
      case "kill-east" ->
          third(regionOf(0), List.of(cluster.leader())).forEach(Cluster.Member::losePower);
      case "pause" -> pause(shuffled().subList(0, cluster.members.size() / 10), 5 * SECOND);
      case "pause-leader" -> pause(List.of(cluster.leader()), 5 * SECOND);
      case "noise" -> cluster.members.forEach(member -> steal(member, 0));
      case "mute" -> mute(minority());
      case "hoard" -> hoard();
      case "echo" -> echo();
      case "lure" -> lure();
      case "slow-leader" -> stutter(cluster.leader());
      case "restart" -> restart(cluster.members);
      case "silence-others" -> {
        minority().forEach(Cluster.Member::losePower);
        cluster.seemAllLinked = true;
      }
      case "rejoin" -> rejoin(minority(), 18);
      case "rejoin-region" -> rejoin(third(regionOf(cluster.leader().index + 1), List.of()), 18);
      case "return" -> comeBack(third(regionOf(cluster.leader().index + 1), List.of()));
      case "split" -> rejoin(shuffled().subList(0, cluster.members.size() / 2), 18);
      default -> throw new IllegalArgumentException("no fault is called " + fault[0]);
    }
  }

  /** The leader's whole region, and others at random. */
  void takeRegion() {
    third(regionOf(cluster.leader().index), List.of()).forEach(Cluster.Member::losePower);
  }

  /** Just this many leaders in a row, from the current one, and others at random. */
  void takeLeaders(int count) {
    Terms terms = cluster.terms();
    long term = terms.termOf(cluster.leader().consensus.status().view());
    List<Cluster.Member> leaders =
        IntStream.rangeClosed(0, count)
            .mapToObj(i -> cluster.get(terms.leaderOfTerm(term + i)))
            .toList();
    third(leaders.subList(0, count), List.of(leaders.getLast())).forEach(Cluster.Member::losePower);
  }

  /** Keeps the load up for a time. */
  Silences watch(int seconds) {
    cluster.measureFromNow();
    List<Long> gaps = new ArrayList<>();
    long lastMicros = cluster.world.nowMicros();
    long endMicros = lastMicros + seconds * SECOND;
    while (cluster.world.nowMicros() < endMicros) {
      int served = cluster.waits.size();
      cluster.load(perSecond, 1.0 / perSecond);
      if (cluster.waits.size() > served) {
        gaps.add(cluster.world.nowMicros() - lastMicros);
        lastMicros = cluster.world.nowMicros();
      }
    }
    gaps.add(cluster.world.nowMicros() - lastMicros);
    return new Silences(gaps.removeFirst(), gaps.stream().max(Long::compare).orElse(0L));
  }

  /** They vote and take users, and pass on no one else's blocks. */
  void mute(List<Cluster.Member> victims) {
    BitSet muted = new BitSet();
    victims.forEach(victim -> muted.set(victim.index));
    cluster.isDropped =
        (from, message) ->
            muted.get(from)
                && message instanceof Message.Blocks it
                && it.blocks().stream().anyMatch(block -> block.lane() != from);
  }

  /** A third pass blocks on only to their crews and the leader. */
  private Set<Integer> hoard() {
    Set<Integer> liars = liars();
    int leader = cluster.leader().index;
    Set<List<Object>> handed = new HashSet<>();
    cluster.loss =
        (from, to, message) -> {
          if (message instanceof Blocks it && it.hop() == Hop.TO_CREW) {
            it.blocks().forEach(block -> handed.add(List.of(to, block.id())));
          }
          return liars.contains(from)
              && to != leader
              && message instanceof Blocks it
              && it.blocks().stream().anyMatch(block -> !handed.contains(List.of(to, block.id())));
        };
    return liars;
  }

  /** So do these, but at once, whatever their place, so that the whole crew stands down. */
  private void echo() {
    Set<Integer> liars = hoard();
    Cluster.Loss hoarded = Objects.requireNonNull(cluster.loss);
    Map<Block.Id, List<Integer>> crews = new HashMap<>();
    cluster.loss =
        (from, to, message) -> {
          if (message instanceof Blocks it && it.hop() == Hop.TO_CREW) {
            it.blocks()
                .forEach(
                    block -> crews.computeIfAbsent(block.id(), _ -> new ArrayList<>()).add(to));
          }
          return hoarded.takes(from, to, message);
        };
    cluster.onArrival =
        (member, block) -> {
          List<Integer> handed = crews.getOrDefault(block.id(), List.of());
          if (liars.contains(member.index) && handed.contains(member.index)) {
            handed.stream()
                .filter(mate -> mate != member.index && mate % 4 == member.index % 4)
                .forEach(mate -> member.send(mate, new Blocks(Hop.LAST, List.of(block)).toFrame()));
          }
        };
  }

  /** A third send blocks only to the leader's region. */
  private void lure() {
    Set<Integer> liars = liars();
    int region = cluster.leader().index % 4;
    cluster.loss =
        (from, to, message) ->
            liars.contains(from) && to % 4 != region && message instanceof Blocks;
  }

  private Set<Integer> liars() {
    return minority().stream().map(member -> member.index).collect(Collectors.toSet());
  }

  private void pause(List<Cluster.Member> victims, long micros) {
    cluster.isDoor = member -> !victims.contains(member);
    victims.forEach(victim -> victim.loop.pause());
    cluster.world.after(micros, () -> victims.forEach(victim -> victim.loop.resume()));
  }

  /** A host takes a third of the core, in slices of 15 ms on average, in one second of ten. */
  private void steal(Cluster.Member victim, long untilMicros) {
    var random = cluster.world.random();
    if (cluster.world.nowMicros() < untilMicros) {
      double micros = 15_000 * random.nextExponential();
      victim.loop.run(() -> victim.core.submit(() -> victim.core.charge(micros)));
      cluster.world.after((long) micros + 30_000, () -> steal(victim, untilMicros));
    } else {
      long calmMicros = (long) (9 * SECOND * random.nextExponential());
      cluster.world.after(calmMicros, () -> steal(victim, cluster.world.nowMicros() + SECOND));
    }
  }

  /** It runs for 50 ms in every 900. */
  private void stutter(Cluster.Member victim) {
    pause(List.of(victim), 850_000);
    cluster.world.after(900_000, () -> stutter(victim));
  }

  /** A twentieth at a time, from the leader on, each down for 2 s. */
  private void restart(List<Cluster.Member> left) {
    List<Cluster.Member> batch =
        left.subList(0, Math.min(left.size(), Math.ceilDiv(cluster.members.size(), 19)));
    cluster.isDoor = member -> member.consensus.isReady();
    batch.forEach(victim -> victim.loop.kill());
    cluster.world.after(2 * SECOND, () -> batch.forEach(Cluster.Member::start));
    cluster.world.after(4 * SECOND, () -> restart(left.subList(batch.size(), left.size())));
  }

  /** Kills some for about as long as a fetch leaves to replay, and prints when they are ready. */
  private void comeBack(List<Cluster.Member> victims) {
    cluster.isDoor = member -> !victims.contains(member);
    victims.forEach(victim -> victim.loop.kill());
    cluster.load(perSecond, 5);
    victims.forEach(Cluster.Member::start);
    printReady(victims, 1);
  }

  private void printReady(List<Cluster.Member> victims, int seconds) {
    cluster.world.after(
        SECOND,
        () -> {
          long ready = victims.stream().filter(victim -> victim.consensus.isReady()).count();
          System.out.println(ready + " of " + victims.size() + " ready after " + seconds + " s");
          if (ready < victims.size()) {
            printReady(victims, seconds + 1);
          }
        });
  }

  /**
   * Cuts some off, their doors open for the first 3 s, and then lets them back. As on real
   * machines, their links break after 5 s, and come back one by one, each with a handshake.
   */
  void rejoin(List<Cluster.Member> away, int seconds) {
    BitSet side = new BitSet();
    away.forEach(member -> side.set(member.index));
    cluster.isCut = (from, to) -> side.get(from) != side.get(to);
    cluster.load(perSecond, 3);
    Predicate<Cluster.Member> stays = member -> !side.get(member.index);
    cluster.isDoor = stays;
    cluster.load(perSecond, 2);
    cluster.seemsUnlinked = cluster.isCut;
    boolean hasQuorum = cluster.members.size() - away.size() >= cluster.committee.quorum();
    cluster.isDoor = hasQuorum ? stays : _ -> false;
    cluster.load(perSecond, seconds - 5);
    cluster.isDoor = stays;
    Set<Set<Integer>> broken = new HashSet<>();
    for (Cluster.Member one : away) {
      for (Cluster.Member other : cluster.members.stream().filter(stays).toList()) {
        Set<Integer> link = Set.of(one.index, other.index);
        broken.add(link);
        cluster.world.after(
            cluster.world.random().nextLong(RELINK_MICROS),
            () -> {
              broken.remove(link);
              one.shakeHands();
              other.shakeHands();
            });
      }
    }
    cluster.isCut = (from, to) -> !broken.isEmpty() && broken.contains(Set.of(from, to));
    cluster.seemsUnlinked = cluster.isCut;
  }

  /** As many as may be out, at random, but not the leader. */
  List<Cluster.Member> minority() {
    return third(List.of(), List.of(cluster.leader()));
  }

  private List<Cluster.Member> regionOf(int member) {
    return cluster.members.stream().filter(each -> each.index % 4 == member % 4).toList();
  }

  private List<Cluster.Member> shuffled() {
    List<Cluster.Member> all = new ArrayList<>(cluster.members);
    Collections.shuffle(all, cluster.world.random());
    return all;
  }

  private List<Cluster.Member> third(List<Cluster.Member> first, List<Cluster.Member> spared) {
    List<Cluster.Member> others = new ArrayList<>(cluster.members);
    others.removeAll(spared);
    Collections.shuffle(others, cluster.world.random());
    return Stream.concat(first.stream(), others.stream())
        .distinct()
        .limit((cluster.members.size() - 1) / 3)
        .toList();
  }
}
