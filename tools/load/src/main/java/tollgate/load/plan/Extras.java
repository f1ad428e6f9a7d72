package tollgate.load.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.load.plan.Stories.Step;
import tollgate.protocol.DevelopmentPurses;

/**
 * Adds a plan's {@link Shape shapes} to the freight workload, a second at a time. They take the
 * sequence numbers after the workload's, in the order of time. The workload stays exactly as it is
 * without them.
 */
final class Extras implements Iterator<Planned> {
  static final int PAYOUT_ROWS = 500;
  static final int PAYROLL_SECONDS = 10;

  private static final int HOT_PURSES = 10;

  /** The lane that the workload's first deployment opens, and when everyone has heard of it. */
  private static final long HOT_LANE = 0;

  private static final int HOT_LANE_KNOWN_SECOND = 2;

  private static final int PROGRAM_BYTES_MIN = 1 << 10;
  private static final int PROGRAM_BYTES_MAX = 6 << 10;

  private final Plan plan;
  private final Population population;
  private final Iterator<Planned> freight;
  private final SplittableRandom random;
  private final Skew companies;
  private final int backend;
  private final int employer;
  private final int merchant;
  private final Queue<Planned> due = new ArrayDeque<>();
  private long sequence;
  private int second;

  Extras(Plan plan, Iterator<Planned> freight) {
    this.plan = plan;
    this.population = plan.population();
    this.freight = freight;
    this.random = new SplittableRandom(~plan.seed());
    this.companies = new Skew(DevelopmentPurses.COMPANIES, 1.0, random);
    this.backend = anyUser();
    this.employer = anyUser();
    this.merchant = anyPurse();
    this.sequence = plan.schedule().deployments();
  }

  @Override
  public boolean hasNext() {
    return !due.isEmpty() || freight.hasNext();
  }

  @Override
  public Planned next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    if (due.isEmpty()) {
      planSecond();
    }
    return due.remove();
  }

  private void planSecond() {
    List<Planned> all = new ArrayList<>();
    Stream.generate(freight::next).limit(plan.schedule().rateAt(second)).forEachOrdered(all::add);
    List<Step> steps = new ArrayList<>();
    plan.extras().forEach(extra -> steps.addAll(stepsOf(extra)));
    steps.sort(Comparator.comparingLong(Step::dueMs));
    for (Step step : steps) {
      all.add(new Planned(sequence++, step.dueMs(), step.user(), step.region(), step.action()));
    }
    all.sort(Comparator.comparingLong(Planned::atMs));
    due.addAll(all);
    second++;
  }

  private List<Step> stepsOf(Shape.Extra extra) {
    int count = extra.rate();
    if (extra.shape() == Shape.PAYROLL) {
      count = second % PAYROLL_SECONDS == PAYROLL_SECONDS / 2 ? count * PAYROLL_SECONDS : 0;
    }
    if (extra.shape().isHot()) {
      boolean isEarly = extra.shape() == Shape.HOT_SERVICE && second < HOT_LANE_KNOWN_SECOND;
      count = isEarly ? 0 : Math.min(count, plan.schedule().rateAt(second));
    }
    List<Step> steps = new ArrayList<>();
    while (steps.size() < count) {
      steps.addAll(story(extra.shape(), 1000L * second + random.nextInt(1000)));
    }
    return steps.subList(0, count);
  }

  private List<Step> story(Shape shape, long atMs) {
    int user = anyUser();
    int from = population.moneyPurse(user, 0);
    long amount = random.nextLong(1, 1_000);
    return switch (shape) {
      case COMPANIES -> rush(atMs, user);
      case BACKEND -> one(atMs, backend, bulkPayment(backend, amount));
      case NEW_PROGRAMS -> {
        int bytes = random.nextInt(PROGRAM_BYTES_MIN, PROGRAM_BYTES_MAX + 1);
        yield one(atMs, user, new Action.NewProgram(from, anyPurse(), amount, bytes));
      }
      case PAYOUTS -> one(atMs, user, new Action.Payout(from, payoutRows()));
      case MERCHANT -> one(atMs, user, new Action.Transfer(from, merchant, amount));
      case PAYROLL -> {
        int region = random.nextInt(population.regions());
        yield List.of(new Step(1000L * second, employer, region, bulkPayment(employer, amount)));
      }
      case HOT_PURSES -> {
        int owner = (backend + 1 + random.nextInt(HOT_PURSES)) % population.users();
        yield random.nextBoolean()
            ? one(atMs, user, new Action.Transfer(from, population.moneyPurse(owner, 0), amount))
            : one(atMs, owner, bulkPayment(owner, amount));
      }
      case HOT_SERVICE -> {
        int carrier = anyUser();
        Action claim = new Action.Claim(HOT_LANE, population.moneyPurse(carrier, 0));
        yield List.of(
            step(atMs, user, new Action.Post(HOT_LANE, from, amount)), step(atMs, carrier, claim));
      }
    };
  }

  /** A customer pays in, while staff in every region spend twice as much. */
  private List<Step> rush(long atMs, int customer) {
    int company = companies.draw(random);
    int purse = population.companyPurse(company);
    List<Integer> staff = population.purses().staff(company);
    long budget = DevelopmentPurses.COMPANY_BALANCE;
    Action payment = new Action.Transfer(population.moneyPurse(customer, 0), purse, budget);
    List<Step> story = new ArrayList<>(one(atMs, customer, payment));
    for (int i = 0; i < Stories.SPENDERS; i++) {
      long amount = 2 * budget / Stories.SPENDERS + random.nextLong(budget / 100);
      Action spend = new Action.SelfPaidSpend(purse, anyPurse(), amount);
      story.add(new Step(atMs, staff.get(i % staff.size()), i % population.regions(), spend));
    }
    return story;
  }

  private Action bulkPayment(int user, long amount) {
    return new Action.BulkPayment(population.moneyPurse(user, 0), anyPurse(), amount);
  }

  private List<Action.Sum> payoutRows() {
    return IntStream.range(0, PAYOUT_ROWS)
        .mapToObj(_ -> new Action.Sum(anyPurse(), random.nextLong(10, 500)))
        .toList();
  }

  private List<Step> one(long atMs, int user, Action action) {
    return List.of(step(atMs, user, action));
  }

  private Step step(long atMs, int user, Action action) {
    return new Step(atMs, user, user % population.regions(), action);
  }

  private int anyUser() {
    return random.nextInt(population.users());
  }

  private int anyPurse() {
    return population.moneyPurse(anyUser(), 0);
  }
}
