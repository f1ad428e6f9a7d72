package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Receipt;
import tollgate.state.Dropped;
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
  static final int PROPOSALS_MAX = 3;

  /**
   * How long another lane's copy, or an import that is late, gets. It is counted in cuts, so that
   * clients who fail over while the network stalls do not fill every lane with copies.
   */
  static final int DEFERRED_CUTS = 12;

  private static final int SEEN_MAX = 16_384;
  private static final int SWEEP_HEIGHTS = 64;

  /** Who hears from the lane. */
  public interface Listener {
    void onPayloadWaiting();

    /** The deployment was judged before it got here, so its receipt may be in history already. */
    void onJudgedEarlier(Hash id);
  }

  private record Awaited(long height, long submittedMicros) {}

  private final Loop loop;
  private final int self;
  private final Executor executor;
  private final Metrics metrics;
  private final Listener listener;
  private final Mempool mempool;
  private final LaneConduct conduct;
  private final Backlog backlog;
  private final Reputation reputation;
  private final Throttle throttle;

  /** Ids in other lanes' blocks that have not run yet. */
  private final Recent<Hash, Boolean> seenElsewhere = new Recent<>(SEEN_MAX);

  private final Queue<Awaited> awaitingCertificate = new ArrayDeque<>();

  public Lane(
      Host host, int lanes, int self, Executor executor, Metrics metrics, Listener listener) {
    this.loop = host.loop();
    this.self = self;
    this.executor = executor;
    this.metrics = metrics;
    this.listener = listener;
    this.backlog = new Backlog(loop, lanes);
    this.mempool = new Mempool(loop, metrics, backlog);
    this.conduct = new LaneConduct(loop, lanes, metrics);
    this.reputation = new Reputation(loop);
    this.throttle = new Throttle(host, lanes, reputation, metrics, this::offer);
  }

  public LaneConduct conduct() {
    return conduct;
  }

  public int pendingCount() {
    return mempool.size();
  }

  public boolean isPending(Hash id) {
    return mempool.get(id) != null;
  }

  /** The next payload, whose entries {@code vouch} is told of. */
  public Optional<byte[]> nextPayload(int bytesMax, BiConsumer<byte[], List<Entry>> vouch) {
    Mempool.Proposal proposal = mempool.propose(bytesMax, this::ledgerHasProgram);
    if (proposal.entries().isEmpty()) {
      return Optional.empty();
    }
    byte[] payload = Payload.of(proposal.encoded());
    vouch.accept(payload, proposal.entries());
    return Optional.of(payload);
  }

  public void onChecked(CheckedBlock block) {
    conduct.onChecked(block);
    if (block.lane() != self) {
      for (Entry entry : block.entries()) {
        seenElsewhere.put(entry.id(), true);
        throttle.onSeen(block.lane(), priceOf(entry));
      }
    }
  }

  public void onExecuted(Executed cut) {
    reputation.learnFrom(cut, this::sourceOf, backlog.isLimited());
    for (CheckedBlock block : cut.blocks()) {
      for (Entry entry : block.entries()) {
        seenElsewhere.remove(entry.id());
        backlog.onExecuted(entry.id(), cut.height());
      }
    }
    for (Receipt receipt : cut.applied().receipts()) {
      ifPending(receipt.id(), pending -> onJudged(pending, cut));
    }
    for (Dropped dropped : cut.applied().dropped()) {
      if (dropped.lane() == self) {
        ifPending(dropped.entry().id(), pending -> onDropped(pending, dropped.reason()));
      }
    }
    if (cut.height() % SWEEP_HEIGHTS == 0) {
      long timeMs = cut.checkpoint().timeMs();
      mempool.removeIf(pending -> pending.byHash.deployment().window().judgedUntilMs() < timeMs);
    }
    mempool.queueDeferred(cut.height());
    offer();
  }

  public void onCertified(long height) {
    backlog.onCertified(height);
    while (!awaitingCertificate.isEmpty() && awaitingCertificate.element().height() <= height) {
      metrics.time(
          Stage.RECEIPT, loop.nowMicros() - awaitingCertificate.remove().submittedMicros());
    }
  }

  /** Forgets what is pending, whose fate may lie in cuts that we will never run. */
  public void clear() {
    mempool.removeIf(_ -> true);
    awaitingCertificate.clear();
    backlog.onCertified(Long.MAX_VALUE);
  }

  Mempool mempool() {
    return mempool;
  }

  Backlog backlog() {
    return backlog;
  }

  Reputation reputation() {
    return reputation;
  }

  Throttle throttle() {
    return throttle;
  }

  boolean ledgerHasProgram(Hash program) {
    return programOf(program).isPresent();
  }

  /** Prices a submission as things stand. {@code programBytes} is 0 if it has none to send. */
  Claim claimOf(Submission submission, int programBytes, long bound, boolean isCovered) {
    Hash program = submission.deployment().programHash();
    boolean isNew = programBytes > 0 && !mempool.hasProgram(program) && !ledgerHasProgram(program);
    long cost = submission.costByHash();
    return new Claim(
        submission.source(),
        submission.payer(),
        program,
        isNew ? Cost.withNewProgram(cost, programBytes) : cost,
        reputation.programs().stepsOf(program, bound),
        isCovered);
  }

  /** Takes in what has passed every check, unless it is denied. Then call {@link #offer}. */
  Optional<Denial> enter(Submission submission, Pending pending, long balance) {
    boolean isCovered = mempool.fuelInFlight(submission.payer()) <= balance - pending.fuel;
    mempool.add(pending);
    pending.watch(submission.withdrawn());
    Optional<Denial> denial = throttle.admit(new Entrant(submission, pending, isCovered));
    if (denial.isPresent()) {
      mempool.remove(pending);
    }
    return denial;
  }

  void offer() {
    if (mempool.hasWaiting()) {
      listener.onPayloadWaiting();
    }
  }

  private Optional<VerifiedProgram> programOf(Hash program) {
    return executor.ledger().flatMap(ledger -> ledger.program(program));
  }

  /** What another door should have priced an entry at. */
  private long priceOf(Entry entry) {
    Hash hash = entry.authorized().deployment().programHash();
    VerifiedProgram attached = entry.attached();
    VerifiedProgram program = attached != null ? attached : programOf(hash).orElse(null);
    long bound = program == null ? 0 : Cost.boundOf(entry.authorized(), program);
    long cost = Cost.ofEntry(entry);
    return (attached == null ? cost : Cost.withNewProgram(cost, 0))
        + Cost.ofSteps(reputation.programs().stepsOf(hash, bound));
  }

  private void onJudged(Pending pending, Executed cut) {
    mempool.remove(pending);
    awaitingCertificate.add(new Awaited(cut.height(), pending.submittedMicros));
    if (pending.proposals > 0) {
      metrics.time(Stage.ORDER, cut.times().finalMicros() - pending.proposedMicros);
    }
  }

  private void onDropped(Pending pending, Dropped.Reason reason) {
    if (reason == Dropped.Reason.UNKNOWN_PROGRAM && pending.proposals < PROPOSALS_MAX) {
      metrics.count(Count.PROPOSED_AGAIN);
      throttle.onAttachedAgain(pending.program.bytes().length);
      mempool.queue(pending);
      return;
    }
    if (reason == Dropped.Reason.CROWDED_OUT && pending.proposals < PROPOSALS_MAX) {
      metrics.count(Count.PROPOSED_AGAIN);
      mempool.defer(pending, executor.finalHeight() + DEFERRED_CUTS);
      return;
    }
    mempool.remove(pending);
    if (reason == Dropped.Reason.DUPLICATE) {
      listener.onJudgedEarlier(pending.id());
    }
  }

  private void ifPending(Hash id, Consumer<Pending> action) {
    Pending pending = mempool.get(id);
    if (pending != null) {
      action.accept(pending);
    }
  }

  private OptionalLong sourceOf(Hash id) {
    Pending pending = mempool.get(id);
    return pending == null ? OptionalLong.empty() : OptionalLong.of(pending.source);
  }

  /** A pending deployment, as the throttle sees it. */
  private final class Entrant implements Lobby.Guest {
    private final Submission submission;
    private final Pending pending;
    private final boolean isCovered;

    Entrant(Submission submission, Pending pending, boolean isCovered) {
      this.submission = submission;
      this.pending = pending;
      this.isCovered = isCovered;
    }

    @Override
    public Claim claim() {
      return claimOf(submission, pending.program.bytes().length, pending.fuel, isCovered);
    }

    @Override
    public boolean isGone() {
      return !mempool.holds(pending);
    }

    @Override
    public boolean isCarriedElsewhere() {
      return seenElsewhere.get(pending.id()) != null;
    }

    @Override
    public void letIn() {
      mempool.sponsor(pending);
      if (isCarriedElsewhere()) {
        mempool.defer(pending, executor.finalHeight() + DEFERRED_CUTS);
      } else {
        mempool.queue(pending);
      }
    }

    @Override
    public void turnOut() {
      mempool.remove(pending);
      pending.withdraw(Denial.DEAR.answer);
    }
  }
}
