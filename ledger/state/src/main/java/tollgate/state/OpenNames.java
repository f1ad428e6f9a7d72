package tollgate.state;

import static tollgate.merge.Ruling.Plain.ACCEPT;
import static tollgate.merge.Ruling.Plain.DELAY;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.Declarations;
import tollgate.machine.Declarations.Declared;
import tollgate.machine.Machine;
import tollgate.machine.Ways;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Port;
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
  private final Declarations declarations;
  private final boolean isLimited;
  private final boolean knowsWays;
  private final Ways.Limit limit;
  // The keys of the shapes that this cut's accepted deployments give to open names.
  private final Map<Port.Id, Hash> declared = new HashMap<>();
  private final Set<Hash> lookedAt = new HashSet<>();
  // Those that this cut's accepted programs with deadlines declare. They have yet to listen.
  private final Set<Hash> timed = new HashSet<>();
  private final long[] ticksUsed = new long[2];

  OpenNames(Books books) {
    this.machine = books.machine();
    this.declarations = machine.declarations();
    this.isLimited = books.has(LIMITS_LOADS);
    this.knowsWays = books.has(Ways.ARE_KNOWN);
    this.limit = Ways.Limit.of(books.rules().edition());
  }

  Ruling examine(Candidate candidate) {
    List<Declared> opens = opensOf(candidate);
    int share = candidate.cutsWaited() == 0 ? 0 : 1;
    Refusal ifTimed =
        knowsWays && !opens.isEmpty() ? LateCalls.refusalByOpenNames(candidate, limit) : null;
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
              || declarations.leadToDeadlines(opens, start + PROGRAM_TICKS_MAX);
      ruling = isTimed ? new Ruling.Refuse(ifTimed) : ACCEPT;
    }
    ticksUsed[share] += machine.loadTicks() - start;
    return ruling;
  }

  void onAccepted(Candidate candidate) {
    for (Declared open : opensOf(candidate)) {
      if (candidate.need() != null && candidate.need().profile().hasDeadlines()) {
        timed.add(open.name());
      }
      open.ports().forEach(port -> declared.put(port, declarations.shapeKeyOf(open, port)));
    }
  }

  private Ruling examine(List<Declared> opens, long loadTicksMax) {
    for (Declared open : opens) {
      Optional<Boolean> conflicts = declarations.conflicts(open, loadTicksMax);
      if (conflicts.isEmpty()) {
        return new Ruling.Refuse(TOO_HEAVY);
      }
      lookedAt.add(open.name());
      if (conflicts.get() || conflictsWithinCut(open)) {
        return new Ruling.Refuse(new Refusal.TypeConflict(describe(open.open().name())));
      }
    }
    return ACCEPT;
  }

  private boolean conflictsWithinCut(Declared open) {
    return open.ports().stream()
        .anyMatch(
            port ->
                declared.containsKey(port)
                    && !declarations.shapeKeyOf(open, port).equals(declared.get(port)));
  }

  private static String describe(Data openName) {
    return openName instanceof Data.Text(String text) && text.length() <= 128
        ? "the open name @\"" + text + "\""
        : "an open name";
  }

  private List<Declared> opensOf(Candidate candidate) {
    return declarations.of(candidate.call().program());
  }
}
