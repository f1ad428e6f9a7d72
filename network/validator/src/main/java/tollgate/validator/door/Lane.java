package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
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

  private static final int SWEEP_HEIGHTS = 64;

  /** The ledger may let a delayed one with a long window go with no receipt. */
  private static final long PENDING_MICROS_MAX = 1_000 * (Window.BRIEF_MS_MAX + 60_000);

  /** Who hears from the lane. */
  public interface Listener {
    void onPayloadWaiting();

    /** The deployment was judged before it got here, so its receipt may be in history already. */
    void onJudgedEarlier(Hash id);
  }

  /** Which lane this is, in a network of how many lanes, that began with how many purses. */
  public record Place(int self, int lanes, int genesisPurses) {}

  private record Awaited(long height, long submittedMicros) {}

  private final Loop loop;
  private final int self;
  private final Executor executor;
  private final Metrics metrics;
  private final Listener listener;
  private final Mempool mempool;
  private final LaneConduct conduct;
  private final Gate gate;
  private final Bookkeeper bookkeeper;
  private final Queue<Awaited> awaitingCertificate = new ArrayDeque<>();

  public Lane(Host host, Place place, Executor executor, Metrics metrics, Listener listener) {
    this.loop = host.loop();
    this.self = place.self();
    this.executor = executor;
    this.metrics = metrics;
    this.listener = listener;
    this.mempool = new Mempool(loop, metrics);
    this.conduct = new LaneConduct(loop, place.lanes(), metrics);
    this.gate = new Gate(host, self, place.lanes(), executor::waitedMicros, metrics);
    this.bookkeeper = new Bookkeeper(gate, place.genesisPurses(), executor);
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
      bookkeeper.onOthersBlock(block);
    }
  }

  public void onExecuted(Executed cut) {
    bookkeeper.onExecuted(cut);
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
      mempool.removeIf(
          pending ->
              pending.byHash.deployment().window().judgedUntilMs() < timeMs
                  || loop.nowMicros() - pending.submittedMicros > PENDING_MICROS_MAX);
    }
    mempool.queueDeferred(cut.height());
    offer();
  }

  public void onCertified(long height) {
    gate.onCertified(height);
    while (!awaitingCertificate.isEmpty() && awaitingCertificate.element().height() <= height) {
      metrics.time(
          Stage.RECEIPT, loop.nowMicros() - awaitingCertificate.remove().submittedMicros());
    }
  }

  /** Forgets what is pending, whose fate may lie in cuts that we will never run. */
  public void clear() {
    mempool.removeIf(_ -> true);
    awaitingCertificate.clear();
    gate.clear();
  }

  Mempool mempool() {
    return mempool;
  }

  Gate gate() {
    return gate;
  }

  boolean ledgerHasProgram(Hash program) {
    return executor.ledger().flatMap(ledger -> ledger.program(program)).isPresent();
  }

  /** Why there is no room for it now. A copy of what is under way takes none. */
  Optional<Denial> denialOf(Submission submission, long bound, long pausedMicros) {
    return gate.isUnderWay(submission.deployment().id())
        ? Optional.empty()
        : gate.denialOf(claimOf(submission, bound), submission.source(), pausedMicros);
  }

  /** Takes in what has passed every check, unless it is denied. Then call {@link #offer}. */
  Optional<Denial> admit(Submission submission, Pending pending) {
    Claim claim = claimOf(submission, pending.fuel);
    Optional<Denial> denial = denialOf(submission, pending.fuel, 0);
    if (denial.isPresent()) {
      return denial;
    }
    gate.connections.onPassed(submission.source(), claim.cost());
    mempool.add(pending);
    pending.watch(submission.withdrawn());
    gate.pause(
        claim,
        submission.source(),
        () -> enter(claim, pending),
        () -> afterPause(submission, pending));
    return Optional.empty();
  }

  void offer() {
    if (mempool.hasWaiting()) {
      listener.onPayloadWaiting();
    }
  }

  private Claim claimOf(Submission submission, long bound) {
    Hash program = submission.deployment().programHash();
    return submission.claim(bound, !mempool.hasProgram(program) && !ledgerHasProgram(program));
  }

  private void afterPause(Submission submission, Pending pending) {
    if (!mempool.holds(pending)) {
      return;
    }
    Optional<Denial> denial =
        denialOf(submission, pending.fuel, loop.nowMicros() - pending.admittedMicros);
    if (denial.isPresent()) {
      metrics.count(denial.get().count);
      mempool.remove(pending);
      pending.withdraw(denial.get().answer);
    } else {
      enter(claimOf(submission, pending.fuel), pending);
      offer();
    }
  }

  private void enter(Claim claim, Pending pending) {
    if (gate.isUnderWay(pending.id())) {
      mempool.defer(pending, executor.finalHeight() + DEFERRED_CUTS);
    } else {
      gate.onEntered(claim, self);
      mempool.sponsor(pending);
      mempool.queue(pending);
    }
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
}
