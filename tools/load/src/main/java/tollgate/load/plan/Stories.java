package tollgate.load.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.protocol.DevelopmentPurses;

/** The exchange's business: each story is one deployment now and those that follow from it. */
final class Stories {
  /** Users call a program only after they could have heard that it is open. */
  static final long NEWS_MS = 1_000;

  static final long AUCTION_MS_MIN = 2_500;
  static final long AUCTION_MS_MAX = 20_000;
  static final int BIDS_MAX = 1_000;
  static final int LANES_MAX = 32;
  static final int ROWS_MAX = 50;
  static final int SPENDERS = 8;

  private static final long LAST_BID_MS = 250;
  private static final long OLD_BID_MAX = 100_000;

  record Step(long dueMs, int user, int region, Action action) {}

  /** Of a thousand stories, how many are of each kind. */
  private enum Story {
    AUCTION(100),
    LOAD(220),
    COMPANY_RUSH(8),
    SETTLEMENT(150),
    PAYOUT(65),
    JOINT_TRANSFER(27),
    TRANSFER(430);

    private static final List<Story> THOUSAND =
        Stream.of(values()).flatMap(it -> Collections.nCopies(it.perMille, it).stream()).toList();

    private final int perMille;

    Story(int perMille) {
      this.perMille = perMille;
    }

    static Story draw(SplittableRandom random) {
      return THOUSAND.get(random.nextInt(THOUSAND.size()));
    }
  }

  private final Schedule schedule;
  private final Population population;
  private final Longevity longevity;
  private final SplittableRandom random;
  private final long endMs;
  private final Skew users;
  private final Skew companies;
  private final Skew lanes;
  private final int laneCount;

  private long lanesKnownAtMs;

  Stories(Plan plan, SplittableRandom random) {
    this.schedule = plan.schedule();
    this.population = plan.population();
    this.longevity = plan.longevityOrNone();
    this.random = random;
    endMs = schedule.seconds() * 1000L;
    laneCount = Math.clamp(schedule.rateAt(0) / 25, 1, LANES_MAX);
    users = new Skew(population.users(), 0.8, random);
    companies = new Skew(DevelopmentPurses.COMPANIES, 1.0, random);
    lanes = new Skew(laneCount, 1.0, random);
  }

  /** Starts a story, whose first step takes the given sequence number and time. */
  List<Step> begin(long sequence, long nowMs) {
    int user = users.draw(random);
    if (sequence < laneCount) {
      lanesKnownAtMs = nowMs + NEWS_MS;
      return List.of(step(nowMs, user, new Action.OpenLane(endMs + Plan.GRACE_MS)));
    }
    return switch (Story.draw(random)) {
      case AUCTION ->
          nowMs + AUCTION_MS_MIN <= endMs ? auction(sequence, nowMs, user) : transfer(nowMs, user);
      case LOAD -> nowMs >= lanesKnownAtMs ? load(sequence, nowMs, user) : transfer(nowMs, user);
      case COMPANY_RUSH -> companyRush(nowMs, user);
      case SETTLEMENT -> List.of(step(nowMs, user, settlement(user)));
      case PAYOUT -> List.of(step(nowMs, user, payout(user)));
      case JOINT_TRANSFER -> jointTransfer(nowMs);
      case TRANSFER -> transfer(nowMs, user);
    };
  }

  private List<Step> auction(long sequence, long nowMs, int seller) {
    long endsAtMs =
        longevity.lastsSeconds() > 0
            ? nowMs + 1000L * longevity.lastsSeconds()
            : Math.min(endMs, nowMs + random.nextLong(AUCTION_MS_MIN, AUCTION_MS_MAX));
    boolean sellerCloses = random.nextBoolean() && endsAtMs <= endMs;
    long reserve = random.nextLong(100, 1_000);
    long timerMs = sellerCloses ? endsAtMs + Plan.GRACE_MS : endsAtMs;
    List<Step> story = new ArrayList<>();
    story.add(step(nowMs, seller, new Action.OpenAuction(purseOf(seller), reserve, timerMs)));
    long price = reserve;
    for (long dueMs : bidTimesMs(nowMs + NEWS_MS, endsAtMs)) {
      // Bidders act on old news, so some offer less than the bid that leads.
      long amount = price + random.nextLong(-10, 30);
      price = Math.max(price, amount);
      int bidder = users.draw(random);
      story.add(step(dueMs, bidder, bid(sequence, purseOf(bidder), amount)));
    }
    if (sellerCloses) {
      story.add(step(endsAtMs, seller, new Action.Close(sequence)));
    }
    return story;
  }

  /** Some go to old auctions instead, with amounts that often lead and sometimes do not. */
  private Action bid(long auction, int bidder, long amount) {
    Longevity.Old old = longevity.old();
    if (old == null || random.nextInt(100) >= old.percent()) {
      return new Action.Bid(auction, bidder, amount);
    }
    long lot = new Fill(old.plan()).anyAuction(random);
    return new Action.OldBid(lot, bidder, random.nextLong(Fill.RESERVE_MAX, OLD_BID_MAX));
  }

  /**
   * A heavy-tailed number of bids, half of which come in the last eighth of the time. An auction
   * that outlasts the run gets them early, so that the run's mix stays as it is.
   */
  private long[] bidTimesMs(long firstMs, long endsAtMs) {
    long lastMs =
        (endsAtMs <= endMs ? endsAtMs : Math.min(endMs, firstMs + AUCTION_MS_MAX / 2))
            - LAST_BID_MS;
    int most = Math.clamp(schedule.rateAt(firstMs / 1000) / 2, 4, BIDS_MAX);
    double pareto = 4 / StrictMath.pow(1 - random.nextDouble(), 1 / 1.4) - 3;
    return random
        .doubles((long) Math.min(most, pareto))
        .mapToLong(early -> lastMs - (long) (early * early * early * (lastMs - firstMs)))
        .sorted()
        .toArray();
  }

  /** A claim takes whichever load has waited longest on the lane, so cancelling may be too late. */
  private List<Step> load(long sequence, long nowMs, int shipper) {
    long lane = lanes.draw(random);
    Action post = new Action.Post(lane, purseOf(shipper), random.nextLong(200, 5_000));
    long dueMs = nowMs + random.nextLong(NEWS_MS / 2, 3 * NEWS_MS);
    int carrier = users.draw(random);
    Step claim = step(dueMs, carrier, new Action.Claim(lane, purseOf(carrier)));
    if (random.nextInt(10) > 0) {
      return List.of(step(nowMs, shipper, post), claim);
    }
    Step cancel = step(dueMs, shipper, new Action.Cancel(lane, sequence));
    // Half of these still bring a claim, so the lane's queue settles where half are in time.
    return random.nextBoolean()
        ? List.of(step(nowMs, shipper, post), cancel, claim)
        : List.of(step(nowMs, shipper, post), cancel);
  }

  /**
   * Someone fills a company's purse, and staff in every region then spend twice as much at once.
   */
  private List<Step> companyRush(long nowMs, int customer) {
    int company = companies.draw(random);
    int purse = population.companyPurse(company);
    List<Integer> staff = population.purses().staff(company);
    long budget = DevelopmentPurses.COMPANY_BALANCE;
    List<Step> story = new ArrayList<>();
    story.add(step(nowMs, customer, new Action.Transfer(purseOf(customer), purse, budget)));
    for (int i = 0; i < SPENDERS; i++) {
      long amount = 2 * budget / SPENDERS + random.nextLong(budget / 100 + 1);
      Action spend = new Action.CompanySpend(purse, anyPurse(), amount);
      int region = i % population.regions();
      story.add(new Step(nowMs + NEWS_MS, staff.get(i % staff.size()), region, spend));
    }
    return story;
  }

  private Action settlement(int shipper) {
    long freight = random.nextLong(500, 5_000);
    return new Action.Settle(purseOf(shipper), anyPurse(), anyPurse(), freight, freight / 20);
  }

  private Action payout(int fleet) {
    double share = random.nextDouble();
    int count = 2 + (int) (share * share * share * share * (ROWS_MAX - 1));
    return new Action.Payout(
        purseOf(fleet),
        IntStream.range(0, count)
            .mapToObj(_ -> new Action.Sum(anyPurse(), random.nextLong(10, 500)))
            .toList());
  }

  private List<Step> transfer(long nowMs, int user) {
    return transfer(nowMs, user, purseOf(user));
  }

  private List<Step> jointTransfer(long nowMs) {
    int purse = population.jointPurse(random.nextInt(DevelopmentPurses.JOINTS));
    return transfer(nowMs, population.signers(purse).getFirst(), purse);
  }

  private List<Step> transfer(long nowMs, int user, int from) {
    Action transfer = new Action.Transfer(from, anyPurse(), random.nextLong(1, 1_000));
    return List.of(step(nowMs, user, transfer));
  }

  private int anyPurse() {
    return purseOf(users.draw(random));
  }

  /** Half of a user's business goes through its first money purse. */
  private int purseOf(int user) {
    int which = random.nextBoolean() ? 0 : random.nextInt(population.moneyPursesEach());
    return population.moneyPurse(user, which);
  }

  private Step step(long dueMs, int user, Action action) {
    return new Step(dueMs, user, user % population.regions(), action);
  }
}
