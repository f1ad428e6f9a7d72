package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Admitted;
import tollgate.protocol.Receipt;
import tollgate.protocol.TrialBalance;
import tollgate.protocol.Verdict;
import tollgate.protocol.Window;
import tollgate.state.CheckedCut.Entry;

/**
 * One history, all of which follows from its seed: tiny cuts and limits, crowds, copies, late
 * entries, long windows, jumps of time, renumbered lanes, a full ledger and switches of rules.
 */
final class ExtremeHistory {
  private static final int BUSY_CUTS = 50;
  private static final int DRAINING_CUTS_MAX = 100;
  private static final int IDLE_CUTS_MAX = 60;
  private static final long SMALL_BYTES = 128 << 10;

  private final Random random;
  private final Consumer<String> met;
  private final Exchange exchange;
  private final Ledger ledger;
  private final ExtremeTraffic traffic;
  private final Twins twins;
  private final int crowdMax;
  private final boolean isSmall;
  private final double longWindows;
  private final List<Entry> sent = new ArrayList<>();
  private final List<Entry> late = new ArrayList<>();
  private final Set<Hash> begun = new HashSet<>();
  private final Set<Hash> answered = new HashSet<>();
  private int lanes = 4;

  /** Tells {@code met} of each cut, and of each kind of thing that happens. */
  ExtremeHistory(long seed, Consumer<String> met) {
    // Neighbouring seeds would begin with nearly the same numbers.
    this.random = new Random(new Random(seed).nextLong());
    this.met = met;
    CutLimits limits = limits();
    this.crowdMax = Math.min(80, 4 * limits.size().deployments());
    this.isSmall = chance(0.35);
    this.longWindows = oneOf(0.0, 0.3, 0.6);
    boolean isVast = chance(0.2);
    Tariff tariff =
        new Tariff(
            isVast ? oneOf(1L << 30, 1L << 44) : oneOf(1, 1, 7, 50),
            isSmall ? oneOf(SMALL_BYTES / 2, SMALL_BYTES) : 1L << 30,
            oneOf(1, 1, 2));
    int slice = random.nextInt(100, 600);
    Budget budget =
        chance(0.6) ? Budget.DEFAULT : new Budget(slice, 4 * slice, 0, 16 * slice, 3, 200);
    Edition[] all = Edition.values();
    Edition first = all[all.length - 1 - oneOf(0, 0, 0, 1, 1, 1, 2, all.length - 1)];
    this.exchange =
        new Exchange(first, budget.within(limits), isVast ? 1L << 58 : Exchange.FUEL, tariff);
    this.ledger = exchange.ledger;
    this.traffic = new ExtremeTraffic(exchange, random);
    this.twins = new Twins(exchange, random);
  }

  private CutLimits limits() {
    int deployments = oneOf(4, 8, 16, 16, 32, 64);
    long ticks = oneOf(100_000, 400_000, 2_000_000, 8_000_000);
    return new CutLimits(
        new CutLimits.Size(
            deployments,
            deployments / oneOf(2, 8),
            ticks,
            ticks * 5 / 8,
            ticks / 8,
            ticks * 3 / 16,
            oneOf(4_000, 32_000)),
        new CutLimits.Runs(oneOf(16, 64, 1 << 17), oneOf(1, 2, 64)),
        new CutLimits.Waiting(
            oneOf(2, 8, 4096),
            oneOf(1, 3, 256),
            oneOf(2_000, 4 << 20),
            oneOf(3_000, 384 << 10),
            oneOf(2, 128)));
  }

  void play() {
    double crowds = oneOf(0.05, 0.15, 0.4);
    double lateness = oneOf(0.0, 0.1, 0.4);
    double jumps = oneOf(0.0, 0.05, 0.2);
    double switches = oneOf(0.0, 0.05, 0.2);
    int fillAt = isSmall ? random.nextInt(BUSY_CUTS) : -1;
    for (int at = 0; at < BUSY_CUTS; at++) {
      if (at == fillAt) {
        fill();
      }
      cut(entries(crowds, lateness), chance(switches));
      if (chance(jumps)) {
        jump();
      }
    }
    drain();
  }

  private List<Entry> entries(double crowds, double lateness) {
    List<Entry> now = new ArrayList<>();
    late.removeIf(it -> chance(0.4) && now.add(it));
    for (int left = random.nextInt(8); left > 0; left--) {
      drawWindow();
      traffic.next().forEach(it -> (chance(lateness) ? late : now).add(varied(it)));
    }
    int payer = random.nextInt(Exchange.USERS);
    for (int left = chance(crowds) ? random.nextInt(crowdMax) : 0; left > 0; left--) {
      drawWindow();
      Entry filler = traffic.filler(chance(0.6) ? payer : random.nextInt(Exchange.USERS));
      now.add(chance(0.7) ? 0 : random.nextInt(now.size() + 1), varied(filler));
    }
    sent.addAll(now);
    while (!sent.isEmpty() && chance(0.3)) {
      now.add(sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), oneOf(8, 999)))));
    }
    return now;
  }

  private void drawWindow() {
    exchange.lifetimeMs =
        chance(longWindows)
            ? Window.BRIEF_MS_MAX + oneOf(1_000, 60_000, 3_000_000)
            : oneOf(100, 2_000, 60_000, 60_000, 590_000);
  }

  private Entry varied(Entry entry) {
    return switch (random.nextInt(30)) {
      case 0 -> Exchange.byHash(entry);
      case 1 -> Resigning.with(entry, it -> it.withCeiling(oneOf(0, 50, 100_000)));
      default -> entry;
    };
  }

  /** Takes the ledger near its capacity. */
  private void fill() {
    exchange.lifetimeMs = Exchange.LIFETIME_MS;
    for (int round = 0, bytes = 6_000; round < 40 && bytes > 0; round++) {
      long before = ledger.keptBytes();
      cut(List.of(traffic.hoard(bytes)), false);
      bytes = ledger.keptBytes() > before ? bytes : bytes / 8;
    }
  }

  private void jump() {
    long dueMs = Math.max(0, ledger.nextTimerMs().orElse(0) - exchange.nowMs);
    exchange.nowMs +=
        oneOf(1_000L, 11_000L, 31_000L, 70_000L, 615_000L, 700_000L, 3_700_000L, dueMs, dueMs);
  }

  /** In a small ledger a run may wait for room for ever, and others behind it. */
  private void drain() {
    int idle = 0;
    for (int cuts = 0; cuts < DRAINING_CUTS_MAX && (waiting() > 0 || cuts < 8); cuts++) {
      if (chance(0.3)) {
        jump();
      }
      idle = cut(List.of(), chance(0.05)).receipts().isEmpty() ? idle + 1 : 0;
    }
    if (!isSmall && waiting() > 0) {
      assertThat(idle).as("cuts with no receipt, while some wait").isLessThan(IDLE_CUTS_MAX);
    }
    begun.removeAll(answered);
    assertThat(begun).as("with no final receipt").hasSizeLessThanOrEqualTo(waiting());
    assertThat(ledger.census().held()).isEqualTo(ledger.checkpoint().supply().held());
  }

  private int waiting() {
    return ledger.delayedCount() + ledger.sizes().running();
  }

  private Applied cut(List<Entry> entries, boolean wouldSwitch) {
    exchange.nowMs += oneOf(0, 1, 50, 50, 50);
    // A handover renumbers the lanes, and may leave fewer.
    lanes = chance(0.03) ? oneOf(1, 4, 7, 300) : lanes;
    Map<Integer, List<Entry>> byLane = new TreeMap<>();
    int only = chance(0.5) ? random.nextInt(lanes) : -1;
    for (Entry entry : entries) {
      int lane = only < 0 ? random.nextInt(lanes) : only;
      byLane.computeIfAbsent(lane, _ -> new ArrayList<>()).add(entry);
    }
    CheckedCut cut =
        new CheckedCut(
            ledger.checkpoint().height() + 1,
            Hash.ofText("cut " + random.nextLong()),
            exchange.nowMs,
            byLane.entrySet().stream()
                .map(it -> new CheckedCut.Lane(it.getKey(), it.getValue()))
                .toList());
    if (!entries.isEmpty() && chance(0.3)) {
      dryRun(entries.get(random.nextInt(entries.size())));
    }
    boolean switches = wouldSwitch && ledger.checkpoint().rules() < Edition.NEWEST.version();
    Applied applied = switches ? ledger.switchRulesAndApply(cut, Workers.NONE) : ledger.apply(cut);
    met.accept("cut");
    if (!ledger.queuedBytes().isEmpty()) {
      met.accept(switches ? "switch with a queue" : "queue");
    }
    applied.dropped().forEach(it -> met.accept("dropped " + it.reason()));
    applied.receipts().forEach(it -> check(it, applied.checkpoint().rules()));
    twins.follow(cut, switches, applied);
    return applied;
  }

  /** Only this ledger is asked, and its twins must still agree. */
  private void dryRun(Entry entry) {
    if (entry.attached() != null
        && !ledger.rules().isTooNew(entry)
        && ledger.rules().admit(entry.attached()).then(entry::admittedWith)
            instanceof Verdict.Valid<Admitted>(Admitted admitted)) {
      assertThat(ledger.dryRun(admitted.call()).toBytes()).isNotEmpty();
    }
  }

  private void check(Receipt receipt, int rules) {
    byte[] bytes = receipt.toBytes();
    assertThat(Decoder.whole(bytes, Receipt::decode).toBytes()).isEqualTo(bytes);
    if (rules >= TrialBalance.FIRST_RULES) {
      assertThat(TrialBalance.flawIn(receipt)).as("%s", receipt).isEmpty();
    }
    if (receipt.status() != Receipt.Status.FOLLOW_UP) {
      assertThat(answered.contains(receipt.id())).as("answered before %s", receipt).isFalse();
      (receipt.status().isFinal() ? answered : begun).add(receipt.id());
    }
    met.accept(receipt.refusal() == null ? receipt.status().name() : receipt.refusal().code());
    Exchange.faults(receipt).forEach(it -> met.accept("fault " + it));
  }

  private boolean chance(double of) {
    return random.nextDouble() < of;
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
