package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Intent;
import tollgate.protocol.Window;
import tollgate.state.Dropped;
import tollgate.state.Ledger;
import tollgate.state.QueueLoad;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.answer.Unavailable.Reason;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Entry;
import tollgate.validator.execution.Executed;
import tollgate.validator.execution.Executor;
import tollgate.validator.execution.Payload;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;

/** Our own lane: proposes what the door admits, and follows each deployment until it is judged. */
public final class Lane {
  /** For a call whose import has yet to be published, and may never be. */
  static final int TIMES_CROWDED_OUT_MAX = 3;

  /**
   * How long another lane's copy, or an import that is late, gets. It is counted in cuts, so that
   * clients who fail over while the network stalls do not fill every lane with copies.
   */
  static final int DEFERRED_CUTS = 12;

  /** Longer arguments are not decoded on the loop. */
  private static final int SCREENED_ARGUMENT_BYTES_MAX = 1 << 10;

  private static final int SWEEP_HEIGHTS = 64;

  /** A follower sees no round. It allows for a long one, since a validator's door comes after. */
  private static final long FOLLOWERS_ROUND_MICROS = 500_000;

  /** The clients have sent a copy by then, so a short stall costs them no more for this. */
  private static final long REFERRAL_MICROS = 1_500_000;

  static final long PENDING_MICROS_MAX = 1_000 * (Window.BRIEF_MS_MAX + 60_000);

  private static final Unavailable OVERDUE =
      new Unavailable(Reason.BUSY, "no cut judged it in time; send it again to learn its fate");
  private static final Unavailable UNFUNDED =
      new Unavailable(
          Reason.SHORT_OF_FUNDS, "its payer lacked the deposit that its long window takes");
  private static final Unavailable REVOKED =
      new Unavailable(Reason.NOT_AUTHORIZED, "its signers' owners changed while it waited");
  private static final Unavailable UNFIT =
      new Unavailable(Reason.BUSY, "the rules changed while it waited; send it again");

  /** Who hears from the lane. */
  public interface Listener {
    void onPayloadWaiting();

    /** How long a deployment that was admitted now would wait for its block, at the least. */
    default long microsUntilBlock() {
      return 0;
    }

    /** The deployment was judged before it got here, so its receipt may be in history already. */
    void onJudgedEarlier(Hash id);

    /** The deployment was admitted and is now dropped or stuck, so another door may do better. */
    default void onWithdrawn(Hash id, Unavailable why) {}
  }

  /** Which lane this is, in a network of how many lanes, that began with how many purses. */
  public record Place(int self, int lanes, int genesisPurses) {
    boolean isMember() {
      return self < lanes;
    }
  }

  private record Awaited(long height, long submittedMicros) {}

  private final Loop loop;
  private final Host host;
  private final Executor executor;
  private final Metrics metrics;
  private final Listener listener;
  private final Mempool mempool;
  private final Orphans orphans;
  private final Queue<Awaited> awaitingCertificate = new ArrayDeque<>();

  // These belong to one epoch.
  private Place place;
  private int self;
  private LaneConduct conduct;
  private Gate gate;
  private Bookkeeper bookkeeper;
  private PassedOver passedOver;

  public Lane(Host host, Place place, Executor executor, Metrics metrics, Listener listener) {
    this.loop = host.loop();
    this.host = host;
    this.executor = executor;
    this.metrics = metrics;
    this.listener = listener;
    this.mempool = new Mempool(loop, metrics, (id, why) -> listener.onWithdrawn(id, why));
    this.orphans = new Orphans(loop, executor);
    take(place);
  }

  private void take(Place place) {
    this.place = place;
    self = place.self();
    conduct = new LaneConduct(loop, place.lanes(), metrics);
    gate = new Gate(host, self, place.lanes(), executor::waitedMicros, metrics);
    gate.allowFor(executor::uncheckedMicros);
    bookkeeper = new Bookkeeper(gate, place.genesisPurses(), executor, loop);
    passedOver = new PassedOver();
    if (!place.isMember()) {
      onRound(FOLLOWERS_ROUND_MICROS);
    }
  }

  /** Takes its place in a later epoch, and queues again what no cut of the last one took. */
  public void moveTo(Place place) {
    Backlog before = gate.backlog;
    take(place);
    gate.backlog.goOnFrom(before);
    mempool.queueProposedAgain();
  }

  /** Sends our door what cuts crowded out of other lanes, and those have not brought again. */
  public void adoptOrphans(Door door) {
    if (place.isMember()) {
      orphans.sendDue(door, place.lanes());
    }
  }

  public LaneConduct conduct() {
    return conduct;
  }

  /** Whether cuts leave this validator time for what can wait. */
  public boolean isEasy() {
    return gate.isEasy();
  }

  /** The share of recent time with a final cut to run. It passes 1 while those are late. */
  public double busyShare() {
    return gate.busyShare();
  }

  /** Takes how long cuts have lately taken from their proposal to finality. */
  public void onRound(long micros) {
    gate.backlog.onRound(micros);
  }

  /** The share of new deployments that has lately been turned away here for the backlog. */
  public double newShedShare() {
    return gate.backlog.newShedShare();
  }

  /** Call it for as long as the door is closed. */
  public void onClosed() {
    gate.backlog.onClosed();
  }

  /** Takes from 0 while few members are being left behind, to 1 once too many are. */
  public void onStragglers(double excess) {
    gate.backlog.onStragglers(excess);
  }

  public boolean hasBlockIn(Executed cut) {
    return cut.hasBlockOf(self);
  }

  /** What the last cut left waiting in the ledger. */
  public QueueLoad queue() {
    return gate.queueRoom.queue();
  }

  public int pendingCount() {
    return mempool.size();
  }

  public boolean isPending(Hash id) {
    return mempool.get(id) != null;
  }

  public long waitingBytes() {
    return mempool.waitingBytes();
  }

  /** The next payload, whose entries {@code vouch} is told of. */
  public Optional<byte[]> nextPayload(int bytesMax, BiConsumer<byte[], List<Entry>> vouch) {
    Mempool.Proposal proposal = mempool.propose(bytesMax, this::ledgerHasProgram);
    if (proposal.entries().isEmpty()) {
      return Optional.empty();
    }
    byte[] payload = Payload.of(proposal.encoded());
    passedOver.onProposed();
    vouch.accept(payload, proposal.entries());
    return Optional.of(payload);
  }

  public void onChecked(CheckedBlock block) {
    conduct.onChecked(block);
    if (block.lane() != self) {
      bookkeeper.onOthersBlock(block);
    }
  }

  public void onExecuted(Executed cut) {
    EncodedReceipts receipts = EncodedReceipts.of(cut.applied().receipts(), Workers.NONE);
    bookkeeper.onExecuted(cut, receipts);
    orphans.onExecuted(cut, place);
    passedOver.onCut(mempool.size() == 0 || cut.hasBlockOf(self), cut.times().finalMicros());
    Consumer<Pending> judged = pending -> onJudged(pending, cut);
    for (int i = 0; i < receipts.size() && mempool.size() > 0; i++) {
      ifPending(receipts.idOf(i), judged);
    }
    for (CheckedBlock block : cut.blocks()) {
      if (block.lane() == self) {
        for (int i = 0; i < block.count(); i++) {
          ifPending(block.entries().id(i), this::onLanded);
        }
      }
    }
    ourDropsIn(cut).forEach((id, reason) -> ifPending(id, pending -> onDropped(pending, reason)));
    if (cut.height() % SWEEP_HEIGHTS == 0) {
      sweep(cut.checkpoint().timeMs());
    }
    mempool.queueDeferred(cut.height());
    offer();
  }

  public void onCertified(long height) {
    gate.clock.holdFor(() -> gate.onCertified(height));
    long nowMicros = loop.nowMicros();
    while (!awaitingCertificate.isEmpty() && awaitingCertificate.element().height() <= height) {
      metrics.time(Stage.RECEIPT, nowMicros - awaitingCertificate.remove().submittedMicros());
    }
  }

  /** Forgets what is pending, whose fate may lie in cuts that we will never run. */
  public void clear() {
    withdrawAll(Door.REBUILDING);
    awaitingCertificate.clear();
    bookkeeper.clear();
  }

  /** No cut of this epoch will take what is pending, and we propose none in the next. */
  public void onEpochEnded() {
    withdrawAll(Door.HANDED_OVER);
  }

  /** Tells those who have waited long to try another validator. We go on proposing theirs. */
  public void referElsewhere(Unavailable why) {
    long beforeMicros = loop.nowMicros() - REFERRAL_MICROS;
    for (Pending each : mempool.select(it -> !it.isReferred && it.submittedMicros < beforeMicros)) {
      each.isReferred = true;
      listener.onWithdrawn(each.id(), why);
    }
  }

  /** For a follower, which proposes nothing. What was queued stays pending. */
  public void forgetQueue() {
    mempool.forgetQueue();
  }

  /** For a follower, whom no dropped duplicate tells that one ran while its door checked it. */
  public void dropJudged(List<Hash> ids) {
    List<Pending> asked = new ArrayList<>();
    ids.forEach(id -> ifPending(id, asked::add));
    executor.ask(
        ledger -> asked.stream().filter(it -> ledger.isJudged(it.byHash.deployment())).toList(),
        judged ->
            judged.orElse(List.of()).stream()
                .filter(mempool::holds)
                .forEach(it -> onDropped(it, Dropped.Reason.DUPLICATE)));
  }

  /** Drops one that a follower could not pass on. */
  public void withdraw(Hash id, Unavailable why) {
    ifPending(id, pending -> mempool.withdraw(pending, why));
  }

  private void withdrawAll(Unavailable why) {
    mempool.select(_ -> true).forEach(pending -> mempool.withdraw(pending, why));
  }

  /** Whether cuts have long gone by without our blocks, so that what we admit could only wait. */
  boolean isUnheard() {
    return mempool.size() > 0 && passedOver.isLong();
  }

  Mempool mempool() {
    return mempool;
  }

  Gate gate() {
    return gate;
  }

  Optional<VerifiedProgram> programInLedger(Hash program) {
    Optional<Ledger> ledger = executor.ledger();
    return ledger.isEmpty() ? Optional.empty() : ledger.get().program(program);
  }

  private boolean ledgerHasProgram(Hash program) {
    return programInLedger(program).isPresent();
  }

  /** Why there is no room for it now. A copy of what is under way takes none. */
  private Optional<Denial> denialOf(Claim claim, Pending pending, long source, long pausedMicros) {
    if (gate.isUnderWay(claim.id())) {
      return Optional.empty();
    }
    Optional<Denial> denial =
        gate.queueRoom.isShort()
            ? gate.queueRoom.denialOf(
                pending.byHash.deployment().intent().imports(),
                pending.program,
                pending.work,
                gate.shares.rankOf(claim))
            : Optional.empty();
    return denial.isPresent() ? denial : gate.denialOf(claim, source, pausedMicros);
  }

  /** What the ledger's queue says of one that has yet to be checked. */
  Optional<Denial> denialByQueue(Submission submission, Claim claim) {
    if (!gate.queueRoom.isShort() || submission.known().isEmpty()) {
      return Optional.empty();
    }
    Intent intent = submission.deployment().intent();
    VerifiedProgram program = submission.known().get();
    long work =
        intent.arguments().length() > SCREENED_ARGUMENT_BYTES_MAX
            ? 0
            : Call.workOf(intent, program);
    return gate.queueRoom.denialOf(intent.imports(), program, work, gate.shares.rankOf(claim));
  }

  /** Takes in what has passed every check, unless it is denied. Then call {@link #offer}. */
  Optional<Denial> admit(Submission submission, Pending pending) {
    Claim claim = claimOf(submission, pending.fuel);
    Optional<Denial> denial = denialOf(claim, pending, submission.source(), 0);
    if (denial.isPresent()) {
      return denial;
    }
    gate.connections.onPassed(submission.source(), claim.cost());
    mempool.add(pending, gate.clock.nowMicros());
    gate.pause(
        claim,
        submission.source(),
        () -> enter(claim, pending),
        () -> afterPause(submission, pending));
    return Optional.empty();
  }

  long microsUntilBlock() {
    return listener.microsUntilBlock();
  }

  public void offer() {
    if (mempool.hasWaiting()) {
      listener.onPayloadWaiting();
    }
  }

  Claim claimOf(Submission submission, long bound) {
    Hash program = submission.deployment().programHash();
    boolean isNew =
        submission.known().isEmpty() && !mempool.hasProgram(program) && !ledgerHasProgram(program);
    return submission.claim(bound, isNew);
  }

  private void afterPause(Submission submission, Pending pending) {
    if (!mempool.holds(pending)) {
      return;
    }
    Claim claim = claimOf(submission, pending.fuel);
    Optional<Denial> denial =
        denialOf(claim, pending, submission.source(), loop.nowMicros() - pending.admittedMicros);
    if (denial.isPresent()) {
      metrics.count(denial.get().count);
      mempool.withdraw(pending, denial.get().answer);
    } else {
      enter(claim, pending);
      offer();
    }
  }

  private void enter(Claim claim, Pending pending) {
    if (gate.isUnderWay(pending.id())) {
      mempool.defer(pending, executor.finalHeight() + DEFERRED_CUTS);
    } else {
      gate.onEntered(claim, self);
      gate.queueRoom.onEntered(pending.work, /* isOurs= */ true);
      mempool.sponsor(pending);
      mempool.queue(pending);
    }
  }

  private void onJudged(Pending pending, Executed cut) {
    mempool.removeJudged(pending);
    awaitingCertificate.add(new Awaited(cut.height(), pending.submittedMicros));
    if (pending.proposals > 0) {
      metrics.time(Stage.ORDER, cut.times().finalMicros() - pending.proposedMicros);
    }
  }

  private void onLanded(Pending pending) {
    pending.isInBlock = false;
    pending.isWithLedger = true;
    mempool.onLanded(pending);
  }

  /** A duplicate of a copy that the same cut did not judge shares that copy's fate. */
  private Map<Hash, Dropped.Reason> ourDropsIn(Executed cut) {
    Map<Hash, Dropped.Reason> ours = new LinkedHashMap<>();
    for (Dropped dropped : cut.applied().dropped()) {
      if (dropped.lane() == self) {
        ours.put(dropped.entry().id(), dropped.reason());
      }
    }
    for (Dropped dropped : cut.applied().dropped()) {
      if (dropped.reason() != Dropped.Reason.DUPLICATE) {
        ours.replace(dropped.entry().id(), Dropped.Reason.DUPLICATE, dropped.reason());
      }
    }
    return ours;
  }

  private void onDropped(Pending pending, Dropped.Reason reason) {
    pending.isWithLedger = false;
    switch (reason) {
      case DUPLICATE -> {
        mempool.removeJudged(pending);
        listener.onJudgedEarlier(pending.id());
      }
      case UNKNOWN_PROGRAM -> {
        metrics.count(Count.PROPOSED_AGAIN);
        pending.needsProgram = true;
        mempool.queue(pending);
      }
      case CROWDED_OUT, EARLY -> onCrowdedOut(pending);
      case UNFUNDED -> mempool.withdraw(pending, UNFUNDED);
      case UNAUTHORIZED -> mempool.withdraw(pending, REVOKED);
      case INVALID -> mempool.withdraw(pending, UNFIT);
      case STALE -> mempool.withdraw(pending, OVERDUE);
    }
  }

  /** Cuts are not full for ever, so one that waits only for room keeps trying. */
  private void onCrowdedOut(Pending pending) {
    if (++pending.timesCrowdedOut < TIMES_CROWDED_OUT_MAX) {
      proposeLater(pending);
      return;
    }
    executor.ask(
        ledger -> Inspection.awaitsImport(ledger, pending.byHash.deployment()),
        awaitsImport -> {
          if (awaitsImport.orElse(false)) {
            mempool.withdraw(pending, Denial.CROWDED.answer);
          } else {
            proposeLater(pending);
          }
        });
  }

  private void proposeLater(Pending pending) {
    metrics.count(Count.PROPOSED_AGAIN);
    mempool.defer(pending, executor.finalHeight() + DEFERRED_CUTS);
  }

  /** The ledger may let a delayed one with a long window go with no receipt. */
  private void sweep(long timeMs) {
    mempool
        .select(
            pending ->
                pending.byHash.deployment().window().judgedUntilMs() < timeMs
                    || loop.nowMicros() - pending.submittedMicros > PENDING_MICROS_MAX)
        .forEach(pending -> mempool.withdraw(pending, OVERDUE));
    List<Pending> delayed =
        mempool.select(it -> it.isWithLedger && it.byHash.deployment().window().isLong());
    if (!delayed.isEmpty()) {
      executor.ask(
          ledger ->
              delayed.stream()
                  .filter(it -> !ledger.isDelayed(it.id()))
                  .filter(it -> !ledger.isJudged(it.byHash.deployment()))
                  .toList(),
          gone -> gone.orElse(List.of()).forEach(it -> mempool.withdraw(it, UNFUNDED)));
    }
  }

  private void ifPending(Hash id, Consumer<Pending> action) {
    Pending pending = mempool.get(id);
    if (pending != null) {
      action.accept(pending);
    }
  }
}
