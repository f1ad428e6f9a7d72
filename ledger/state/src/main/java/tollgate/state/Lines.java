package tollgate.state;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tollgate.codec.Hash;
import tollgate.state.FinalQueue.Place;

/**
 * The places of the {@link FinalQueue} by the lines that they stand in. One that is first in all of
 * its lines is <em>ready</em>. Rules 8 use only the lines.
 */
final class Lines {
  /** The ready places of one kind in one lane. */
  private record Group(int lane, Ticket.Kind kind) {}

  private static final NavigableSet<Place> EMPTY = Collections.emptyNavigableSet();

  private final Map<Hash, NavigableSet<Place>> byLine = new HashMap<>();
  private final NavigableMap<Group, NavigableSet<Place>> ready =
      new TreeMap<>(Comparator.comparingInt(Group::lane).thenComparing(Group::kind));

  /** The ready ones that keep their places. */
  private final NavigableSet<Place> readyByAge = new TreeSet<>(FinalQueue.BY_ARRIVAL);

  private final Map<Hash, Long> ticksByLine = new HashMap<>();
  private final Map<Hash, Integer> callersByLine = new HashMap<>();
  private final Set<Hash> longLines = new HashSet<>();
  private long ticks;

  /** The declared work of all places. */
  long ticks() {
    return ticks;
  }

  long ticksIn(Hash line) {
    return ticksByLine.getOrDefault(line, 0L);
  }

  /** Whether any stands in a line that does not only follow it. */
  boolean hasCallersOf(Hash line) {
    return callersByLine.containsKey(line);
  }

  /** As {@link QueueLoad#ticksByLine}. */
  Map<Hash, Long> ticksOfLongLines() {
    return longLines.stream().collect(Collectors.toUnmodifiableMap(it -> it, this::ticksIn));
  }

  /** Oldest first. Others may only read it. */
  NavigableSet<Place> of(Hash line) {
    return byLine.isEmpty() ? EMPTY : byLine.getOrDefault(line, EMPTY);
  }

  /** Each group in its turn, by lane and kind. */
  Collection<NavigableSet<Place>> readyGroups() {
    return ready.values();
  }

  /** Its first is the oldest of all that keep their places. */
  NavigableSet<Place> readyByAge() {
    return readyByAge;
  }

  /** The round that a lane is serving for a kind. */
  long roundOf(int lane, Ticket.Kind kind) {
    NavigableSet<Place> group = ready.get(new Group(lane, kind));
    return group == null ? 0 : group.first().round();
  }

  void add(Place place) {
    for (Hash key : place.holds()) {
      NavigableSet<Place> line =
          byLine.computeIfAbsent(key, _ -> new TreeSet<>(FinalQueue.BY_ARRIVAL));
      // Records are restored in any order.
      if (!line.isEmpty() && FinalQueue.BY_ARRIVAL.compare(place, line.first()) < 0) {
        unready(line.first());
      }
      line.add(place);
    }
    noteIfReady(place);
    count(place, 1);
  }

  void remove(Place place) {
    count(place, -1);
    unready(place);
    Set<Place> firsts = new LinkedHashSet<>();
    for (Hash key : place.holds()) {
      FinalQueue.takeOut(byLine, key, place);
      if (place.ticket() != null && !of(key).isEmpty()) {
        firsts.add(of(key).first());
      }
    }
    firsts.forEach(this::noteIfReady);
  }

  private void count(Place place, int sign) {
    Ticket ticket = place.ticket();
    if (ticket != null) {
      ticks += sign * ticket.ticks();
      for (Hash line : place.ownLines()) {
        callersByLine.merge(line, sign, (a, b) -> a + b == 0 ? null : a + b);
      }
      for (Hash line : place.holds()) {
        ticksByLine.merge(line, sign * ticket.ticks(), (a, b) -> a + b == 0 ? null : a + b);
        if (ticksIn(line) >= QueueLoad.LONG_LINE_TICKS) {
          longLines.add(line);
        } else {
          longLines.remove(line);
        }
      }
    }
  }

  private void noteIfReady(Place place) {
    Ticket ticket = place.ticket();
    if (ticket != null && place.holds().stream().allMatch(it -> of(it).first().equals(place))) {
      ready
          .computeIfAbsent(
              new Group(place.arrival().lane(), ticket.kind()),
              _ -> new TreeSet<>(FinalQueue.IN_TURN))
          .add(place);
      if (ticket.keepsPlace()) {
        readyByAge.add(place);
      }
    }
  }

  private void unready(Place place) {
    Ticket ticket = place.ticket();
    if (ticket != null) {
      FinalQueue.takeOut(ready, new Group(place.arrival().lane(), ticket.kind()), place);
      readyByAge.remove(place);
    }
  }
}
