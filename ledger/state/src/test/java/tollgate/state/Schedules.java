package tollgate.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import tollgate.codec.Workers;

/** Workers that take even the smallest jobs in a random order, on one thread or on many. */
public final class Schedules implements Workers {
  private final Random random;

  private Schedules(long seed) {
    random = new Random(seed);
  }

  public static Workers any(long seed) {
    return new Schedules(seed);
  }

  @Override
  public void forEach(int count, IntConsumer job) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(order, random);
    (random.nextBoolean() ? order.parallelStream() : order.stream()).forEach(job::accept);
  }

  @Override
  public boolean helpWith(int deployments) {
    return true;
  }

  /** It is done at once, or beside the caller, or left to the caller. */
  @Override
  public void offer(Runnable job) {
    switch (random.nextInt(4)) {
      case 0 -> job.run();
      case 1 -> {}
      default -> Thread.ofPlatform().start(job);
    }
  }

  @Override
  public void forEachSmall(int count, IntConsumer job) {
    forEach(count, job);
  }
}
