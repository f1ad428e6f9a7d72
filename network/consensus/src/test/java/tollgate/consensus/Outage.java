package tollgate.consensus;

import static tollgate.consensus.Cluster.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes as many validators out of a cluster as it can bear, and times what its users see. */
record Outage(Cluster cluster, int perSecond) {
  /**
   * @param firstMicros from now until something sent since has its certificate
   * @param laterMicros the longest time without another, after that
   */
  record Silences(long firstMicros, long laterMicros) {}

  /** The leader's whole region, and others at random. */
  void takeRegion() {
    int region = cluster.leader().index % 4;
    take(cluster.members.stream().filter(each -> each.index % 4 == region).toList(), List.of());
  }

  /** Just this many leaders in a row, from the current one, and others at random. */
  void takeLeaders(int count) {
    Terms terms = cluster.terms();
    long term = terms.termOf(cluster.leader().consensus.status().view());
    List<Cluster.Member> leaders =
        IntStream.rangeClosed(0, count)
            .mapToObj(i -> cluster.get(terms.leaderOfTerm(term + i)))
            .toList();
    take(leaders.subList(0, count), List.of(leaders.getLast()));
  }

  /** Keeps the load up for a time. */
  Silences watch(int seconds) {
    cluster.measureFromNow();
    List<Long> gaps = new ArrayList<>();
    long lastMicros = cluster.world.nowMicros();
    long endMicros = lastMicros + seconds * SECOND;
    while (cluster.world.nowMicros() < endMicros) {
      int served = cluster.waitsMicros.size();
      cluster.load(perSecond, 1.0 / perSecond);
      if (cluster.waitsMicros.size() > served) {
        gaps.add(cluster.world.nowMicros() - lastMicros);
        lastMicros = cluster.world.nowMicros();
      }
    }
    gaps.add(cluster.world.nowMicros() - lastMicros);
    return new Silences(gaps.removeFirst(), gaps.stream().max(Long::compare).orElse(0L));
  }

  private void take(List<Cluster.Member> first, List<Cluster.Member> spared) {
    List<Cluster.Member> others = new ArrayList<>(cluster.members);
    others.removeAll(spared);
    Collections.shuffle(others, cluster.world.random());
    Stream.concat(first.stream(), others.stream())
        .distinct()
        .limit((cluster.members.size() - 1) / 3)
        .forEach(Cluster.Member::losePower);
  }
}
