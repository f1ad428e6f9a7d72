package tollgate.sim;

import static tollgate.sim.world.Cluster.SECOND;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.host.fake.World;
import tollgate.load.audit.Audit;
import tollgate.load.audit.AuditResult;
import tollgate.load.audit.Witness;
import tollgate.load.plan.Contracts;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.load.record.Share;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.load.workload.Workload;
import tollgate.protocol.Amount;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Receipt;
import tollgate.sim.club.Club;
import tollgate.sim.faults.FollowersNemesis;
import tollgate.sim.faults.Liar;
import tollgate.sim.faults.Nemesis;
import tollgate.sim.world.BrokenPromise;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Follower;
import tollgate.sim.world.LinkConditions;
import tollgate.sim.world.Machine;
import tollgate.sim.world.Member;
import tollgate.sim.world.Speed;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.history.Retention;
import tollgate.validator.metrics.Count;

/** One seed's run. */
public final class Simulation {
  private static final Population POPULATION = new Population(96, LinkConditions.REGIONS.size());
  private static final List<Amount> OPENING = List.copyOf(POPULATION.purses().balances());
  private static final Genesis GENESIS = Genesis.of(OPENING);

  /** The longest that an auction or a lane of the workload stays open. */
  private static final long LAST_TIMER_MS = 25_000;

  private static final int PROBES_MAX = 4;

  private final Scenario scenario;
  private final Cluster cluster;
  private final Map<Plan, Clients> loads = new LinkedHashMap<>();
  private final List<String> story = new ArrayList<>();
  private final List<Follower> followers = new ArrayList<>();
  private int awaited;

  private Simulation(Scenario scenario) {
    this.scenario = scenario;
    Settings settings =
        scenario.traffic() == Traffic.UPGRADE
            ? Upgrade.before(scenario.settings())
            : scenario.settings();
    cluster =
        new Cluster(scenario.seed(), scenario.size(), scenario.hasRegions(), GENESIS, settings);
    List<Machine> doors = new ArrayList<>();
    scenario
        .liars()
        .forEach((index, lie) -> doors.addAll(Liar.turn(cluster, cluster.member(index), lie)));
    doors.addAll(cluster.honest());
    if (scenario.traffic() == Traffic.FOLLOWERS) {
      addFollowers();
      IntStream.range(0, scenario.size())
          .forEach(i -> doors.add(followers.get(i % followers.size())));
    }
    Schedule schedule = Schedule.steady(scenario.rate(), scenario.seconds());
    for (Contracts contracts : scenario.traffic().contracts()) {
      Plan plan = new Plan(scenario.seed() + loads.size(), schedule, POPULATION);
      loads.put(plan.sentTo(contracts), new Clients(cluster, doors));
    }
  }

  public static Outcome run(Scenario scenario) {
    return run(new Simulation(scenario));
  }

  /**
   * The same on machines that have room for two to six times the load. But a third of them, drawn
   * with no regard to faults or lies, can run only half of it for as long as faults strike.
   */
  public static Outcome runOnUnevenMachines(Scenario scenario) {
    Simulation simulation = new Simulation(scenario);
    var world = simulation.cluster.world();
    Speed enough = Speed.running(6 * scenario.rate());
    for (Member member : simulation.cluster.members()) {
      Speed own = enough.slowedBy(world.random().nextDouble(1, 3));
      member.setSpeed(world.random().nextInt(3) == 0 ? enough.slowedBy(12) : own);
      world.after(scenario.seconds() * SECOND, () -> member.setSpeed(own));
    }
    return run(simulation);
  }

  private static Outcome run(Simulation simulation) {
    String failure = null;
    try {
      simulation.play();
    } catch (BrokenPromise broken) {
      failure = broken.getMessage();
      simulation.tellEnd(broken);
    }
    return new Outcome(
        simulation.scenario,
        failure,
        List.copyOf(simulation.story),
        simulation.receipts().size(),
        simulation.counts(),
        simulation.cluster.trace());
  }

  /** An archive of the members, and one that asks it first. */
  private void addFollowers() {
    Settings settings = cluster.settings();
    List<Machine> sources = new ArrayList<>(cluster.members());
    Settings archive = settings.withRetention(Retention.ARCHIVE);
    followers.add(new Follower(cluster, scenario.size(), sources, archive, false));
    sources.addFirst(followers.getFirst());
    followers.add(new Follower(cluster, scenario.size() + 1, sources, settings, false));
  }

  private void play() {
    awaitAllReady();
    long startMs = cluster.nowMs();
    loads.forEach(
        (plan, clients) ->
            clients.schedule(
                new Workload(plan, Cluster.DOMAIN, startMs),
                plan.contractsOrPlain() == Contracts.SERVICES));
    if (scenario.traffic() == Traffic.UPGRADE) {
      Upgrade.schedule(cluster, scenario.seconds() * SECOND / 2, this::tell);
    }
    Club club = new Club(scenario.seed(), startMs, startMs + scenario.seconds() * 1000L);
    if (scenario.traffic() == Traffic.CLUB) {
      club.plan(loads.values().iterator().next()::sendAt);
    }
    Nemesis nemesis = new Nemesis(cluster, scenario.faults(), this::tell);
    nemesis.start(scenario.faultGapMs() * 1000);
    FollowersNemesis theirs = new FollowersNemesis(cluster, followers, this::tell);
    theirs.start();
    cluster.world().runFor(scenario.seconds() * SECOND);
    theirs.stop();
    nemesis.stop();
    new Operator(cluster, this::tell).watch();

    awaitAllReady();
    if (scenario.traffic() == Traffic.UPGRADE) {
      cluster.await(
          "the rules had switched", () -> cluster.honest().stream().allMatch(Upgrade::hasSwitched));
    }
    loads.values().forEach(it -> cluster.await("every client had an answer", it::areAllAnswered));
    loads.forEach(this::probe);
    for (Member member : cluster.honest()) {
      BrokenPromise.unless(
          member.isTampered() || member.count(Count.DRIFTS) == 0,
          "validator " + member.index() + " drifted by itself");
    }
    for (Follower follower : followers) {
      BrokenPromise.unless(
          follower.countEver(Count.DRIFTS) == 0, "follower " + follower.index() + " drifted");
    }
    List<Testimony> witnesses = testify(startMs + scenario.seconds() * 1000L + LAST_TIMER_MS);
    if (scenario.traffic() == Traffic.CLUB) {
      List<Receipt> history =
          witnesses.getFirst().cuts(0, Integer.MAX_VALUE).stream()
              .flatMap(it -> it.receipts().stream())
              .toList();
      tell("the club paid rightly for " + club.check(history) + " calls");
    }
    loads.forEach((plan, clients) -> audit(plan, clients, startMs, witnesses));
    witnesses.getFirst().checkBooks();
  }

  private List<Receipt> receipts() {
    return loads.values().stream().flatMap(clients -> clients.receipts().stream()).toList();
  }

  private void awaitAllReady() {
    for (Member member : cluster.honest()) {
      cluster.await("validator " + member.index() + " was ready", () -> isReady(member));
    }
    tell("every honest validator has been ready");
    for (Follower follower : followers) {
      cluster.await("follower " + follower.index() + " was ready", follower::isReady);
    }
  }

  private static boolean isReady(Member member) {
    BrokenPromise.unless(
        member.validator().phase() != Phase.FORKED,
        "history forked: validator " + member.index() + " has stopped");
    return member.isReady();
  }

  /** Answers of "expired" are no progress. A censor's term may cost a new deployment or two. */
  private void probe(Plan plan, Clients clients) {
    for (int nonce = 0; nonce < PROBES_MAX; nonce++) {
      Deployment transfer =
          new Invocation(
                  Example.TRANSFER.program(plan.contractsOrPlain()), DevelopmentPurses.key(0))
              .purse(DevelopmentPurses.purse(0, 1))
              .arguments(OPENING.getFirst().purse(), 0L)
              .sign(Cluster.DOMAIN, Workload.window(cluster.nowMs()), nonce);
      if (clients.deploy(transfer).isPresent()) {
        tell("a new deployment has run");
        return;
      }
    }
    throw new BrokenPromise("no progress: new deployments keep expiring");
  }

  private List<Testimony> testify(long endMs) {
    Member first = cluster.honest().getFirst();
    cluster.await("the last timers were due", () -> certifiedTimeMs(first) >= endMs);
    List<Testimony> all =
        Stream.<Machine>concat(cluster.honest().stream(), followers.stream())
            .map(it -> new Testimony(cluster, it))
            .toList();
    List<Hash> purses = OPENING.stream().map(Amount::purse).toList();
    List<Receipt> saved = receipts();
    all.forEach(one -> expect(done -> one.takeBalances(purses, done)));
    all.forEach(one -> saved.forEach(receipt -> expect(done -> one.takeReceipt(receipt, done))));
    cluster.await("every honest validator showed its balances and receipts", () -> awaited == 0);
    long top = all.stream().mapToLong(Testimony::balancesHeight).max().orElseThrow();
    all.forEach(one -> expect(done -> one.takeCutsUpTo(top, done)));
    cluster.await("every honest validator showed all of history", () -> awaited == 0);
    return all;
  }

  private void audit(Plan plan, Clients clients, long startMs, List<? extends Witness> witnesses) {
    Line.Header header =
        new Line.Header(
            Line.VERSION,
            Cluster.DOMAIN.networkId(),
            plan,
            startMs,
            0,
            0,
            LinkConditions.REGIONS,
            Share.ALL);
    Line.Opening opening =
        new Line.Opening(
            0,
            IntStream.range(0, OPENING.size()).boxed().toList(),
            OPENING.stream().map(Amount::tokens).toList());
    AuditResult result;
    try {
      Run run = new Run(header, List.of(opening), clients.record());
      result = new Audit(run, List.copyOf(witnesses), Duration.ZERO, _ -> {}).run();
    } catch (IOException e) {
      throw new BrokenPromise("the audit could not run: " + e.getMessage());
    }
    if (!result.violations().isEmpty() || !result.unreachable().isEmpty()) {
      throw new BrokenPromise("the audit found " + result.violations() + result.unreachable());
    }
    tell("the audit found no violation: " + result.checked() + ", less " + result.unchecked());
  }

  private Map<Count, Long> counts() {
    Map<Count, Long> counts = new EnumMap<>(Count.class);
    for (Count what : Count.values()) {
      counts.put(what, cluster.honest().stream().mapToLong(it -> it.countEver(what)).sum());
    }
    return counts;
  }

  private void expect(Consumer<Runnable> task) {
    awaited++;
    task.accept(() -> awaited--);
  }

  private static long certifiedTimeMs(Member member) {
    ValidatorStatus status = member.validator().status();
    return status.checkpoint() == null ? 0 : status.checkpoint().timeMs();
  }

  private void tellEnd(BrokenPromise broken) {
    tell(String.valueOf(broken.getMessage()));
    if (broken.getCause() != null) {
      List.of(broken.getCause().getStackTrace()).stream()
          .limit(12)
          .forEach(at -> story.add("  at " + at));
    }
    for (Machine member :
        Stream.<Machine>concat(cluster.members().stream(), followers.stream()).toList()) {
      story.add((member.isUp() ? "up: " : "down: ") + member.validator().status());
    }
  }

  private void tell(String event) {
    double seconds = (cluster.world().nowMicros() - World.START_MICROS) / 1e6;
    story.add(String.format(Locale.ROOT, "%8.3f s  %s", seconds, event));
  }
}
