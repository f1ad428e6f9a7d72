package tollgate.load.plan;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * A plan that opens auctions and escrows by turns, at an even pace. Each follows from its sequence
 * number alone, so a later run can call any of them without the list.
 */
public record Fill(Plan plan) implements Iterable<Planned> {
  static final long RESERVE_MAX = 1_000;

  /** A schedule for exactly so many. */
  public static Schedule schedule(long count, int rate) {
    if (rate < 1 || count < 1 || count / rate >= Schedule.SECONDS_MAX) {
      throw new IllegalArgumentException(
          "a fill needs a count and a rate above 0, and must take under a day");
    }
    List<Schedule.Step> steps = new ArrayList<>();
    if (count >= rate) {
      steps.add(new Schedule.Step(rate, (int) (count / rate)));
    }
    if (count % rate > 0) {
      steps.add(new Schedule.Step((int) (count % rate), 1));
    }
    return new Schedule(steps);
  }

  @Override
  public Iterator<Planned> iterator() {
    return LongStream.range(0, plan.schedule().deployments()).mapToObj(this::at).iterator();
  }

  public Planned at(long sequence) {
    SplittableRandom random =
        new SplittableRandom(new SplittableRandom(plan.seed()).nextLong() + sequence);
    Population population = plan.population();
    long atMs = sequence * 1000 / plan.schedule().rateAt(0);
    long closesAtMs = atMs + 1000L * plan.longevityOrNone().lastsSeconds();
    int user = random.nextInt(population.users());
    int purse = population.moneyPurse(user, 0);
    int carrier = population.moneyPurse(random.nextInt(population.users()), 0);
    Action action =
        sequence % 2 == 0
            ? new Action.OpenAuction(purse, random.nextLong(100, RESERVE_MAX), closesAtMs)
            : new Action.OpenEscrow(purse, carrier, random.nextLong(200, 5_000), closesAtMs);
    return new Planned(sequence, atMs, user, user % population.regions(), action);
  }

  /** The sequence number of one of its auctions, each as likely. */
  long anyAuction(SplittableRandom random) {
    return 2 * random.nextLong(Math.ceilDiv(plan.schedule().deployments(), 2));
  }
}
