package tollgate.load.plan;

import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * Fills a schedule's slots. A slot goes to the oldest step of a story that is due, such as a bid on
 * an open auction, and otherwise starts a new story.
 */
final class Planner implements Iterator<Planned> {
  private final Schedule schedule;
  private final long deployments;
  private final SplittableRandom random;
  private final Stories stories;
  private final PriorityQueue<Waiting> waiting =
      new PriorityQueue<>(
          Comparator.comparingLong((Waiting next) -> next.step().dueMs())
              .thenComparingLong(Waiting::order));

  private long sequence;
  private long stepsQueued;
  private long second = -1;
  private int[] slotsMs = {};
  private int slot;

  private record Waiting(Stories.Step step, long order) {}

  Planner(Plan plan) {
    schedule = plan.schedule();
    deployments = schedule.deployments();
    random = new SplittableRandom(plan.seed());
    stories = new Stories(plan, random.split());
  }

  @Override
  public boolean hasNext() {
    return sequence < deployments;
  }

  @Override
  public Planned next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    long atMs = nextSlotMs();
    Stories.Step step = stepFor(atMs);
    return new Planned(sequence++, atMs, step.user(), step.region(), step.action());
  }

  /** Uniform moments within a second: a Poisson process, given its count. */
  private long nextSlotMs() {
    if (slot == slotsMs.length) {
      slotsMs = random.ints(schedule.rateAt(++second), 0, 1000).sorted().toArray();
      slot = 0;
    }
    return second * 1000 + slotsMs[slot++];
  }

  private Stories.Step stepFor(long atMs) {
    if (!waiting.isEmpty() && waiting.element().step().dueMs() <= atMs) {
      return waiting.remove().step();
    }
    var story = stories.begin(sequence, atMs);
    for (Stories.Step later : story.subList(1, story.size())) {
      waiting.add(new Waiting(later, stepsQueued++));
    }
    return story.getFirst();
  }
}
