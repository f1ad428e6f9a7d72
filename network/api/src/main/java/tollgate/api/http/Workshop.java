package tollgate.api.http;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tollgate.validator.pace.FairQueue;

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

  private record Place(long bytes, Job job) {}

  private final long bytesMax;
  private final Set<Place> working = new LinkedHashSet<>();
  private final FairQueue<Long, Place> waiting = new FairQueue<>(Long.MAX_VALUE);
  private long jobs;
  private long bytes;

  Workshop(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Queues a job, and returns what takes it out again. Then call {@link #admit}. */
  Runnable add(long neededBytes, long micros, Job job) {
    Place place = new Place(Math.min(neededBytes, bytesMax / 2), job);
    Runnable giveUp = waiting.add(jobs++, micros, place);
    return () -> {
      giveUp.run();
      bytes -= working.remove(place) ? place.bytes() : 0;
      admit();
    };
  }

  void admit() {
    while (!waiting.isEmpty() && bytes + waiting.peek().bytes() <= bytesMax) {
      Place place = waiting.take();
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
