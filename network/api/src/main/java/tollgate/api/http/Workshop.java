package tollgate.api.http;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The room in which large answers are made, a few at a time. The rest wait, and small ones overtake
 * large ones, but not for ever.
 */
final class Workshop {
  /** One answer's work. */
  interface Job {
    void begin();

    /** Others wait, so it must end now if its client is not keeping up. */
    void hurry();
  }

  private record Place(long due, long number, long bytes, Job job) {}

  private final long bytesMax;
  private final Set<Place> working = new LinkedHashSet<>();
  private final TreeSet<Place> waiting =
      new TreeSet<>(Comparator.comparingLong(Place::due).thenComparingLong(Place::number));
  private long bytes;
  private long lastDue;
  private long numbers;

  Workshop(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Queues a job, and returns what takes it out again. Then call {@link #admit}. */
  Runnable add(long scratchBytes, Job job) {
    long counted = Math.min(scratchBytes, bytesMax / 2);
    Place place = new Place(lastDue + counted, numbers++, counted, job);
    waiting.add(place);
    return () -> {
      waiting.remove(place);
      bytes -= working.remove(place) ? place.bytes() : 0;
      admit();
    };
  }

  void admit() {
    while (!waiting.isEmpty() && bytes + waiting.first().bytes() <= bytesMax) {
      Place place = waiting.removeFirst();
      lastDue = place.due();
      working.add(place);
      bytes += place.bytes();
      place.job().begin();
    }
  }

  void dropTheSlow() {
    for (Place place : List.copyOf(working)) {
      if (!waiting.isEmpty() && working.contains(place)) {
        place.job().hurry();
      }
    }
  }
}
