package tollgate.host.fake;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time: a queue of events, and the source of all chance. */
public final class World {
  /** The true time at which every world begins, in microseconds since 1970. */
  public static final long START_MICROS = 1_800_000_000_000_000L;

  private record Event(long atMicros, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atMicros, other.atMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowMicros = START_MICROS;
  private long scheduled;

  public World(long seed) {
    random = new SplittableRandom(seed);
  }

  public long nowMicros() {
    return nowMicros;
  }

  public SplittableRandom random() {
    return random;
  }

  public void after(long delayMicros, Runnable task) {
    events.add(new Event(nowMicros + Math.max(0, delayMicros), scheduled++, task));
  }

  public void runFor(long micros) {
    runUntil(() -> false, micros);
  }

  /** Runs events until the condition holds or the time is up, and says whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long microsMax) {
    long deadline = nowMicros + microsMax;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().atMicros > deadline) {
        nowMicros = deadline;
        return false;
      }
      Event event = events.remove();
      nowMicros = event.atMicros;
      event.task.run();
    }
    return true;
  }
}
