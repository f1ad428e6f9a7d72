package tollgate.rules3.machine.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import tollgate.machine.state.SerialMap;

/**
 * The index of timers, and of continuations with deadlines. They are filed by the author of their
 * code, so that one author's million timers do not stand in front of another's one.
 */
public final class Timetable {
  /** How many of one author's timers fire in one cut. */
  public static final int AUTHOR_TIMERS_MAX = 100;

  private final SerialMap<NavigableMap<Place, Term>> byAuthor = new SerialMap<>();

  /** Each author's terms, under the place of the earliest. */
  private final NavigableMap<Place, NavigableMap<Place, Term>> byEarliest = new TreeMap<>();

  Timetable() {}

  /** The terms that are to fire at a time, earliest first. */
  public List<Term> due(long timeMs, int countMax) {
    List<Term> due = new ArrayList<>();
    Place end = new Place(timeMs, Long.MAX_VALUE);
    for (NavigableMap<Place, Term> terms : byEarliest.headMap(end).values()) {
      int room = Math.min(AUTHOR_TIMERS_MAX, countMax - due.size());
      if (room == 0) {
        break;
      }
      for (var next = terms.firstEntry();
          room-- > 0 && next != null && next.getKey().key() <= timeMs;
          next = terms.higherEntry(next.getKey())) {
        due.add(next.getValue());
      }
    }
    due.sort(Comparator.comparing(Timetable::placeOf));
    return due;
  }

  /** Whether a term that {@link #due} gave is still waiting. */
  public boolean holds(Term timed) {
    NavigableMap<Place, Term> terms = byAuthor.get(authorOf(timed));
    return terms != null && terms.containsKey(placeOf(timed));
  }

  public OptionalLong nextDueMs() {
    return byEarliest.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(byEarliest.firstKey().key());
  }

  void add(Term timed) {
    NavigableMap<Place, Term> terms = takeOut(timed);
    terms.put(placeOf(timed), timed);
    byEarliest.put(terms.firstKey(), terms);
  }

  void remove(Term timed) {
    NavigableMap<Place, Term> terms = takeOut(timed);
    terms.remove(placeOf(timed));
    if (terms.isEmpty()) {
      byAuthor.remove(authorOf(timed));
    } else {
      byEarliest.put(terms.firstKey(), terms);
    }
  }

  /** The terms of the same author, no longer filed under their earliest, which may change. */
  private NavigableMap<Place, Term> takeOut(Term timed) {
    NavigableMap<Place, Term> terms = byAuthor.getOrAdd(authorOf(timed), TreeMap::new);
    if (!terms.isEmpty()) {
      byEarliest.remove(terms.firstKey());
    }
    return terms;
  }

  private static long authorOf(Term timed) {
    return timed instanceof Term.Timer timer
        ? timer.message().sender().author()
        : ((Continuation) timed).author().serial();
  }

  private static Place placeOf(Term timed) {
    long timeMs =
        timed instanceof Term.Timer timer ? timer.dueMs() : ((Continuation) timed).deadlineMs();
    return new Place(timeMs, timed.serial());
  }
}
