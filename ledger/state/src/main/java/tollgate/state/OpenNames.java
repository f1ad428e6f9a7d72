package tollgate.state;

import static tollgate.merge.Ruling.Plain.ACCEPT;
import static tollgate.merge.Ruling.Plain.DELAY;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Shape;
import tollgate.machine.Machine;
import tollgate.machine.Ways;
import tollgate.machine.edition.Gate;
import tollgate.merge.Ruling;
import tollgate.protocol.Refusal;

/**
 * Compares the types that one merge's programs declare for open names with those in use. Where only
 * rules 4 have parked terms, the type is read off one, which may be heavy. No one has paid yet. The
 * same ration covers the search for deadlines that {@link LateCalls} could miss.
 */
final class OpenNames {
  private static final Gate LIMITS_LOADS = Gate.since(5);

  /**
   * A program whose names take more is refused. That gives a stranger nothing new, who could as
   * well leave a term of another type there.
   */
  private static final long PROGRAM_TICKS_MAX = 1 << 23;

  /**
   * Past so much, those that declare a name which this cut has yet to look at wait. Those that wait
   * already have as much again, apart.
   */
  private static final long CUT_TICKS_MAX = 1 << 22;

  /** A search for deadlines, beyond its loads. */
  private static final long SEARCH_TICKS = 1 << 14;

  private static final Refusal TOO_HEAVY =
      new Refusal.NoRoom("reading all that waits on the open names that this program declares");

  private final Machine machine;
  private final boolean isLimited;
  private final boolean knowsWays;
  // The types that this cut's accepted deployments give to open names, by name and arity.
  private final Map<Data, Map<Integer, Shape>> declared = new TreeMap<>();
  private final Set<Data> lookedAt = new TreeSet<>();
  // Those that this cut's accepted programs with deadlines declare. They have yet to listen.
  private final Set<Data> timed = new TreeSet<>();
  private final long[] ticksUsed = new long[2];

  OpenNames(Books books) {
    this.machine = books.machine();
    this.isLimited = books.has(LIMITS_LOADS);
    this.knowsWays = books.has(Ways.ARE_KNOWN);
  }

  Ruling examine(Candidate candidate) {
    List<Header.Open> opens = opensOf(candidate);
    int share = candidate.cutsWaited() == 0 ? 0 : 1;
    Refusal ifTimed =
        knowsWays && !opens.isEmpty() ? LateCalls.refusalByOpenNames(candidate) : null;
    if (isLimited
        && ticksUsed[share] > CUT_TICKS_MAX
        && (ifTimed != null || !opens.stream().allMatch(open -> lookedAt.contains(open.name())))) {
      return DELAY;
    }
    long start = machine.loadTicks();
    Ruling ruling = examine(opens, isLimited ? start + PROGRAM_TICKS_MAX : Long.MAX_VALUE);
    if (ruling == ACCEPT && ifTimed != null) {
      ticksUsed[share] += SEARCH_TICKS;
      boolean isTimed =
          opens.stream().anyMatch(open -> timed.contains(open.name()))
              || machine.leadToDeadlines(opens, start + PROGRAM_TICKS_MAX);
      ruling = isTimed ? new Ruling.Refuse(ifTimed) : ACCEPT;
    }
    ticksUsed[share] += machine.loadTicks() - start;
    return ruling;
  }

  void onAccepted(Candidate candidate) {
    for (Header.Open open : opensOf(candidate)) {
      if (candidate.need() != null && candidate.need().profile().hasDeadlines()) {
        timed.add(open.name());
      }
      for (Shape shape : open.type().shapes()) {
        declared.computeIfAbsent(open.name(), _ -> new TreeMap<>()).put(shape.arity(), shape);
      }
    }
  }

  private Ruling examine(List<Header.Open> opens, long loadTicksMax) {
    for (Header.Open open : opens) {
      Optional<Boolean> conflicts = machine.conflicts(open, loadTicksMax);
      if (conflicts.isEmpty()) {
        return new Ruling.Refuse(TOO_HEAVY);
      }
      lookedAt.add(open.name());
      if (conflicts.get() || conflictsWithinCut(open)) {
        return new Ruling.Refuse(new Refusal.TypeConflict(describe(open.name())));
      }
    }
    return ACCEPT;
  }

  private boolean conflictsWithinCut(Header.Open open) {
    Map<Integer, Shape> earlier = declared.getOrDefault(open.name(), Map.of());
    return open.type().shapes().stream()
        .anyMatch(shape -> !earlier.getOrDefault(shape.arity(), shape).equals(shape));
  }

  private static String describe(Data openName) {
    return openName instanceof Data.Text(String text) && text.length() <= 128
        ? "the open name @\"" + text + "\""
        : "an open name";
  }

  private static List<Header.Open> opensOf(Candidate candidate) {
    return candidate.call().program().program().header().opens();
  }
}
