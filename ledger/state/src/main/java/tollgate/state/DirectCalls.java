package tollgate.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.check.Instance;
import tollgate.machine.Accepted;
import tollgate.machine.Elsewhere;
import tollgate.machine.Outcome;
import tollgate.machine.Progress;
import tollgate.machine.Purses;
import tollgate.machine.Ways;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Cost;
import tollgate.machine.state.Directory;
import tollgate.machine.value.Fault;
import tollgate.merge.Ruling;
import tollgate.protocol.Amount;
import tollgate.protocol.AssetFlow;
import tollgate.protocol.Refusal;
import tollgate.runtime.DirectCall;
import tollgate.runtime.Letter;
import tollgate.runtime.Result;
import tollgate.runtime.ServiceCut;
import tollgate.runtime.World;
import tollgate.runtime.asset.AssetMove;

/**
 * The services' part of one cut: what is due, and then the direct calls in merge order. It is over
 * before the machine's part begins. Neither sees the other's payments, so their order shows only in
 * who gets a label that both want, and who pays for a purse that both open.
 */
final class DirectCalls implements Elsewhere {
  /** Delayed calls get half of the time before new ones run, and afterwards what those leave. */
  private static final Gate SHARES_TIME = Gate.since(7);

  /** A call's charge allows for the deposits that come back at the end of its cut. */
  private static final Gate CHARGES_LAST = Gate.since(7);

  /** What is kept for each plain deployment that comes earlier in the order. */
  static final int PLAIN_TICKS = 4_000;

  /** Timers and ends begin only in the first so-manyth of a cut. */
  private static final int DUE_SHARE = 4;

  /** In one cut of so many, half is left for the machine's carried work. */
  private static final int CUTS_PER_PAUSE = 16;

  private final Books books;
  private final Pricing pricing;
  private final Balances balances;
  private final ServiceCut cut;
  private final Post post;
  private final Lookahead lookahead = new Lookahead();
  private final long height;
  private final long timeMs;
  private final boolean isCold;
  private final long fullTicks;
  private final BitSet putOff = new BitSet(0);
  private long ticksMax;
  private long delayedTicksMax;
  private @Nullable Lineup lineup;
  private long earliestMs;
  private int sureStarts = -1;
  private long plainSinceMs = Long.MAX_VALUE;
  private boolean hasOverrun;
  private final Map<Hash, Long> backdatedMs = new HashMap<>();
  private final Map<Hash, Integer> slices = new HashMap<>();
  private final List<Result> due = new ArrayList<>();
  private final List<Result> calls = new ArrayList<>();

  /**
   * The turns that ran after each call. They have receipts of their own, as if a cut lay between.
   */
  private final Map<Hash, List<Progress>> turnsAfter = new HashMap<>();

  private final IdentityHashMap<Progress, Result> turnsBetween = new IdentityHashMap<>();
  private final Map<Hash, List<Amount>> collected = new HashMap<>();
  private final Map<Hash, List<AssetMove>> assetMoves = new HashMap<>();

  DirectCalls(Books books, Pricing pricing, long height, long timeMs) {
    boolean pauses = height % CUTS_PER_PAUSE == 0 && books.carried().size() > 0;
    this.books = books;
    this.pricing = pricing;
    this.balances = pricing.balances();
    this.height = height;
    this.timeMs = timeMs;
    this.post = new Post(books, pricing);
    this.cut = books.services().begin(height, timeMs, new Before());
    this.isCold = books.keptBytes() > Cost.WARM_BYTES_MAX;
    this.fullTicks = books.rules().cutSize().fullTicks(isCold) / (pauses ? 2 : 1);
  }

  private final class Before implements World {
    @Override
    public long freeBytes() {
      return pricing.freeBytes();
    }

    @Override
    public @Nullable Fault whyNot(Letter letter, int earlier, LongConsumer ticks) {
      backdate(letter.id(), cut.nowMs());
      return post.whyNot(letter, earlier, cut.unitsLeft(), ticks);
    }

    @Override
    public long balance(Hash address) {
      return balances.balance(address);
    }

    @Override
    public void prefetch(List<Hash> addresses, List<Hash> heirs) {
      List<Hash> purses = new ArrayList<>(addresses);
      purses.addAll(heirs);
      balances.prefetch(purses);
      books.machine().prefetchHeld(addresses);
    }

    @Override
    public long heldByPlainContracts(Hash home) {
      return books.machine().held(home);
    }

    @Override
    public long awaitedSinceMs(Hash line) {
      return lineup == null ? books.queue().heldSinceMs(line) : lineup.awaitedSinceMs(line);
    }

    @Override
    public long awaitedSinceMs() {
      return lineup == null ? Long.MAX_VALUE : lineup.awaitedSinceMs();
    }

    @Override
    public long earliestMs() {
      return earliestMs;
    }

    @Override
    public boolean mustWaitToSend(Hash service) {
      return books.machine().isSwamped(service);
    }

    @Override
    public boolean hasPurse(Hash address) {
      return pricing.hasPurse(address, moved(address));
    }

    @Override
    public boolean hasLabel(Hash publisher, String label) {
      return books.machine().hasLabel(publisher, label);
    }
  }

  /** Runs what is due, before so many candidates. Rules 8 and earlier have no lineup. */
  void begin(int candidates, long priorTicks, long elapsedMs, @Nullable Lineup ofCut) {
    lineup = ofCut;
    earliestMs = ofCut == null ? 0 : Adoption.timeMs(books);
    cut.expect(candidates);
    cut.countStorage(isCold, fullTicks, elapsedMs);
    cut.runDue(fullTicks / DUE_SHARE, timeMs - elapsedMs).forEach(result -> due.add(noted(result)));
    ticksMax = Math.max(fullTicks - priorTicks, cut.ticks() + books.limits().size().sureTicks());
    delayedTicksMax = (cut.ticks() + ticksMax) / 2;
  }

  /** If it is halved, it must fit the share of those that have waited. */
  boolean hasTimeFor(Candidate candidate, boolean isHalved) {
    return fits(candidate, limitOf(isHalved));
  }

  private long limitOf(boolean isHalved) {
    return isHalved ? Math.min(delayedTicksMax, ticksMax) : ticksMax;
  }

  boolean hasTurnsLeft() {
    return cut.hasTurnsLeft();
  }

  /** Returns whether no turn is left before a call of some time. */
  boolean runTurnsBefore(List<Hash> lines, long callMs, boolean isHalved) {
    return cut.runBefore(lines, callMs, cut.ticks() < limitOf(isHalved), this::noteTurn);
  }

  private void noteTurn(Result turn) {
    if (calls.isEmpty()) {
      due.add(noted(turn));
    } else {
      turnsBetween.put(turn.progress(), turn);
      turnsAfter
          .computeIfAbsent(calls.getLast().progress().deployment(), _ -> new ArrayList<>())
          .add(turn.progress());
    }
  }

  /** Why a call may not draw its assets, once all before it in its lines has run. */
  @Nullable Refusal refusalByFreeze(Candidate candidate, long callMs) {
    for (Instance.AssetClaim claim : candidate.call().instance().assetDemand()) {
      if (cut.isFrozen(claim.asset(), claim.purse(), callMs)) {
        return new Refusal.Frozen(claim.asset(), claim.purse());
      }
    }
    return null;
  }

  /** Runs a direct call at its time. It has no lines while nothing is queued. */
  void run(Candidate candidate, long callMs, @Nullable List<Hash> lines) {
    DirectCall call = Objects.requireNonNull(candidate.ready());
    count(() -> lines == null ? cut.run(call) : cut.run(call, callMs, lines));
  }

  /** Keeps time for a plain deployment, which the machine is to start at a time. */
  void makeWayFor(Candidate candidate, long callMs) {
    ticksMax -= PLAIN_TICKS;
    if (callMs < timeMs) {
      backdate(candidate.id(), callMs);
    }
    if (!candidate.isIsolated()) {
      int count =
          Ways.slicesOf(
              Objects.requireNonNull(candidate.need()), candidate.publications(pricing.imports()));
      if (count > 1) {
        slices.put(candidate.id(), count);
      }
    }
  }

  @Override
  public int slicesOf(Hash deployment) {
    return slices.getOrDefault(deployment, 1);
  }

  long timeOf(Accepted deployment) {
    return acceptedMs(deployment.id(), timeMs);
  }

  /** The time of the first message that this cut's services have sent, or never. */
  long firstLetterMs() {
    return cut.letters().stream()
        .mapToLong(it -> acceptedMs(it.id(), timeMs))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Tells the machine how many it must start, and the time of the oldest call that it will not get.
   */
  void handOver(int sure, long awaitedMs) {
    sureStarts = sure;
    plainSinceMs = Math.min(plainSinceMs, awaitedMs);
  }

  /**
   * Under rules 8 and earlier: runs what is due, and accepted calls until the cut is full. Returns
   * the position of the first that it has no time for, or else the end of the order.
   */
  int run(List<Candidate> order, List<Ruling> rulings, long priorTicks, long elapsedMs) {
    begin(order.size(), priorTicks, elapsedMs, null);
    Set<Hash> waitingPayers = new HashSet<>();
    for (int position = 0; position < rulings.size(); position++) {
      if (position % Lookahead.BATCH == 0) {
        lookahead.starts(order, position, Math.min(rulings.size(), position + Lookahead.BATCH));
      }
      Candidate candidate = order.get(position);
      if (rulings.get(position) != Ruling.Plain.ACCEPT) {
        continue;
      }
      boolean isPastShare =
          candidate.origin() == null && books.has(SHARES_TIME) && !fits(candidate, delayedTicksMax);
      if (candidate.ready() == null) {
        ticksMax -= PLAIN_TICKS;
      } else if (isPastShare
          || (!waitingPayers.isEmpty() && waitingPayers.contains(candidate.call().payer()))) {
        waitingPayers.add(candidate.call().payer());
        putOff.set(position);
      } else if (!runIfItFits(candidate)) {
        return position;
      }
    }
    for (int position = putOff.nextSetBit(0);
        position >= 0 && runIfItFits(order.get(position));
        position = putOff.nextSetBit(position)) {
      putOff.clear(position);
    }
    return rulings.size();
  }

  /** Whether the call at a position made way for later ones, and then had no time. */
  boolean wasPutOff(int position) {
    return putOff.get(position);
  }

  private boolean fits(Candidate candidate, long ticks) {
    return cut.ticks() + (calls.isEmpty() ? 0 : candidate.call().work()) < ticks;
  }

  private boolean runIfItFits(Candidate candidate) {
    if (!fits(candidate, ticksMax)) {
      return false;
    }
    count(() -> cut.run(Objects.requireNonNull(candidate.ready()), candidate.waited().sinceMs()));
    return true;
  }

  private void count(Supplier<Result> call) {
    long before = cut.ticks();
    calls.add(noted(call.get()));
    // Imports that have grown can make one call fill a cut, for work that it did not declare.
    if (!hasOverrun && cut.ticks() - before > fullTicks / 2 && books.has(SHARES_TIME)) {
      hasOverrun = true;
      ticksMax = Math.max(ticksMax, cut.ticks() + books.limits().size().sureTicks());
    }
  }

  /** Runs one call alone, and undoes it. */
  Progress dryRun(DirectCall call, long height, long timeMs) {
    try {
      calls.add(noted(cut.run(call)));
      closeAccounts();
      return progressWith(books.machine().dryRun(height, timeMs, purses())).getFirst();
    } finally {
      cut.abandon();
    }
  }

  /** The room that the calls have left. */
  long unitsLeft() {
    return cut.unitsLeft();
  }

  long ticks() {
    return cut.ticks();
  }

  /** What the calls have sent, which the machine starts before any deployment. */
  List<Post.Mail> mail() {
    return post.mail(cut.letters());
  }

  void store(Workers workers) {
    plainSinceMs = cut.plainSinceMs();
    closeAccounts();
    Books.serviceRecords(books.store()).write(cut.finish(), workers);
  }

  /** After the machine's part, since that too can send money home to an ended service. */
  void wakeEstates(List<Progress> ofMachine, List<Hash> filled, Workers workers) {
    List<Outcome.Change> changes = cut.wakeEstates(ofMachine, filled);
    if (!changes.isEmpty()) {
      Books.serviceRecords(books.store()).write(changes, workers);
    }
  }

  /** The purses as the machine is to see them. */
  Purses purses() {
    return new Purses() {
      @Override
      public long balance(Hash address) {
        return balances.balance(address);
      }

      @Override
      public void prefetch(List<Hash> addresses) {
        balances.prefetch(addresses);
      }

      @Override
      public Elsewhere elsewhere() {
        return DirectCalls.this;
      }
    };
  }

  /** All the cut's news, with the machine's last, and one entry for each deployment. */
  List<Progress> progressWith(List<Progress> ofMachine) {
    if (due.isEmpty() && calls.isEmpty()) {
      return ofMachine;
    }
    List<Progress> all = new ArrayList<>(due.size() + calls.size() + ofMachine.size());
    due.forEach(result -> all.add(result.progress()));
    calls.forEach(result -> all.add(result.progress()));
    all.addAll(ofMachine);
    List<Progress> joined =
        Progress.joinedById(all, (whole, first) -> charged(whole, first - due.size()));
    if (turnsAfter.isEmpty()) {
      return joined;
    }
    List<Progress> withTurns = new ArrayList<>(joined.size() + turnsBetween.size());
    for (Progress progress : joined) {
      withTurns.add(progress);
      withTurns.addAll(turnsAfter.getOrDefault(progress.deployment(), List.of()));
    }
    return withTurns;
  }

  /** Charges a call again that has had more credits since. Any other position is left as it is. */
  private Progress charged(Progress whole, int call) {
    boolean isCall = call >= 0 && call < calls.size() && whole.phase() != Progress.Phase.LATER;
    return isCall && books.has(CHARGES_LAST)
        ? whole.with(calls.get(call).bill().charge(whole.credits()))
        : whole;
  }

  /** What a deployment's work took from the balances of services. */
  List<Amount> collectedBy(Progress progress) {
    Result turn = turnsBetween.isEmpty() ? null : turnsBetween.get(progress);
    return turn == null
        ? collected.getOrDefault(progress.deployment(), List.of())
        : turn.collected().stream().map(it -> new Amount(it.purse(), it.amount())).toList();
  }

  List<AssetFlow> assetFlowsOf(Progress progress) {
    Result turn = turnsBetween.isEmpty() ? null : turnsBetween.get(progress);
    List<AssetMove> moves = turn == null ? assetMoves.get(progress.deployment()) : turn.assets();
    return moves == null || moves.isEmpty() ? List.of() : AssetFlows.of(moves);
  }

  @Override
  public boolean hasLabel(Hash publisher, String label) {
    return books.services().isTaken(Directory.labelKey(publisher, label));
  }

  @Override
  public View view(Hash key, String name, LongConsumer loading) {
    return books.services().view(key, name, height, timeMs, loading);
  }

  /** Has the machine rank a plain deployment by when it became final. */
  void backdate(Hash deployment, long sinceMs) {
    backdatedMs.put(deployment, sinceMs);
  }

  @Override
  public long acceptedMs(Hash deployment, long cutMs) {
    return backdatedMs.getOrDefault(deployment, cutMs);
  }

  @Override
  public long awaitedSinceMs(long signer) {
    return lineup == null ? books.queue().heldSinceMs(Deadlines.keyOf(signer)) : Long.MAX_VALUE;
  }

  @Override
  public long awaitedSinceMs() {
    return plainSinceMs;
  }

  @Override
  public long earliestMs() {
    return earliestMs;
  }

  @Override
  public long firstCutFrom(long fromMs, long cutMs) {
    return books.services().firstCutFrom(fromMs, cutMs);
  }

  @Override
  public long keptBytes() {
    return books.bytesBesideMachine();
  }

  @Override
  public int letters() {
    return sureStarts < 0 ? cut.letters().size() : sureStarts;
  }

  @Override
  public long held(Hash purse) {
    return books.services().held(purse);
  }

  @Override
  public boolean keepsOpen(Hash purse) {
    return pricing.isKeptOpenByServices(purse, moved(purse));
  }

  @Override
  public long moved(Hash purse) {
    return cut.moved(purse);
  }

  @Override
  public Collection<Hash> drainedPurses() {
    return cut.drainedPurses(balances::of);
  }

  @Override
  public Collection<Elsewhere.OpenedPurse> openedPurses() {
    return cut.openedPurses();
  }

  private void closeAccounts() {
    calls.addAll(cut.closeAccounts());
  }

  private Result noted(Result result) {
    if (!result.assets().isEmpty()) {
      assetMoves
          .computeIfAbsent(result.progress().deployment(), _ -> new ArrayList<>())
          .addAll(result.assets());
    }
    for (Instance.Claim taken : result.collected()) {
      collected
          .computeIfAbsent(result.progress().deployment(), _ -> new ArrayList<>(1))
          .add(new Amount(taken.purse(), taken.amount()));
    }
    return result;
  }
}
