package tollgate.validator.execution;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.consensus.Anchor;
import tollgate.consensus.Cut;
import tollgate.consensus.FinalCut;
import tollgate.host.Loop;
import tollgate.protocol.Checkpoint;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.store.DamagedStateException;
import tollgate.validator.epoch.Ending;
import tollgate.validator.snapshot.Pin;

/** Runs final cuts on the ledger, in order, as soon as their blocks are checked. */
public final class Executor {
  /** Enough to keep the worker busy. A question to the ledger waits behind no more than these. */
  private static final int WITH_WORKER_MAX = 2;

  /** In a smaller cut, other threads would cost more CPU to wake than they save in time. */
  private static final int ASSISTED_ENTRIES_MIN = 256;

  private record Waiting(Anchor anchor, List<BlockChecks.Check> checks, long finalMicros) {
    /** From the last, since checks end in about their order, and every submission asks. */
    boolean isChecked() {
      return checks.reversed().stream().allMatch(check -> check.result() != null);
    }
  }

  /** One ledger's life. Results from an earlier one are thrown away. */
  private record Run(GuardedLedger guarded, Function<Ledger, Optional<Pin>> pinner) {
    Ledger ledger() {
      return guarded.ledger();
    }
  }

  private final Loop loop;
  private final BlockChecks checks;
  private final Consumer<Executed> onExecuted;
  private final Consumer<DamagedStateException> onDamage;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private @Nullable Run run;
  private long startHeight;
  private long finalHeight;
  private long executedHeight;
  private long executedTimeMs;
  private int executedRules;
  private Map<Integer, Long> queuedBytes = Map.of();

  /** The height of a cut with the worker that may end the epoch, or 0. None may follow it yet. */
  private long closingHeight;

  private boolean hasEnded;
  private boolean isHeld;

  /** The ledger with which a leap is being tried. No cut may follow it yet. */
  private @Nullable GuardedLedger leaping;

  public Executor(
      Loop loop,
      BlockChecks checks,
      Consumer<Executed> onExecuted,
      Consumer<DamagedStateException> onDamage) {
    this.onDamage = onDamage;
    this.loop = loop;
    this.checks = checks;
    this.onExecuted = onExecuted;
  }

  /** Lets go of the ledger and of all waiting cuts. The next final cut follows the anchor. */
  public void restartAt(Anchor anchor) {
    uninstall();
    abandonWaiting();
    closingHeight = 0;
    hasEnded = false;
    startHeight = anchor.height();
    finalHeight = anchor.height();
    executedHeight = anchor.height();
    executedTimeMs = anchor.cut().timeMs();
  }

  /** Takes the ledger for the last {@link #restartAt}. Until then, cuts wait. */
  public void install(Ledger ledger, Function<Ledger, Optional<Pin>> pinner) {
    run = new Run(new GuardedLedger(ledger, this::reportLater), pinner);
    executedRules = ledger.checkpoint().rules();
    queuedBytes = ledger.queuedBytes();
    checks.useProgramsOf(ledger());
    runChecked();
  }

  /** Takes the next epoch's cuts, on the ledger that has run the last of this one. */
  public void goOn(Function<Ledger, Optional<Pin>> pinner) {
    Invariant.check(hasEnded, "an epoch ends before the next begins");
    run = new Run(Objects.requireNonNull(run).guarded(), pinner);
    closingHeight = 0;
    hasEnded = false;
    finalHeight = executedHeight;
  }

  public void uninstall() {
    if (run != null) {
      run.guarded().drop();
    }
    run = null;
    checks.useProgramsOf(ledger());
  }

  /** The ledger, of which the loop may ask only what is safe on any thread. */
  public Optional<Ledger> ledger() {
    return run == null ? Optional.empty() : Optional.of(run.ledger());
  }

  public long startHeight() {
    return startHeight;
  }

  public long finalHeight() {
    return finalHeight;
  }

  /** How long the oldest final cut has been waiting for its checks or its turn. */
  public long waitedMicros() {
    return waiting.isEmpty() ? 0 : loop.nowMicros() - waiting.element().finalMicros();
  }

  /** The same for the oldest that still waits for its checks. */
  public long uncheckedMicros() {
    for (Waiting cut : waiting) {
      if (!cut.isChecked()) {
        return loop.nowMicros() - cut.finalMicros();
      }
    }
    return 0;
  }

  public long executedHeight() {
    return executedHeight;
  }

  public long executedTimeMs() {
    return executedTimeMs;
  }

  /** The version of the rules that the last cut ran under, or 0 until there has been a ledger. */
  public int executedRules() {
    return executedRules;
  }

  /** What the last cut left waiting in the ledger, by lane. */
  public Map<Integer, Long> queuedBytes() {
    return queuedBytes;
  }

  /** Whether the epoch's last cut has run. Later ones are empty, and are thrown away. */
  public boolean hasEnded() {
    return hasEnded;
  }

  public void onFinal(FinalCut cut) {
    Invariant.check(cut.cut().height() == finalHeight + 1, "final cuts come in order");
    finalHeight++;
    waiting.add(new Waiting(cut.anchor(), checks.onFinal(cut.blocks()), loop.nowMicros()));
    if (hasEnded) {
      abandonWaiting();
    }
    runChecked();
  }

  /** Runs the waiting cuts whose blocks are all checked. */
  public void runChecked() {
    Run current = run;
    while (current != null
        && closingHeight == 0
        && !isHeld
        && !current.guarded().equals(leaping)
        && finalHeight - waiting.size() - executedHeight < WITH_WORKER_MAX
        && !waiting.isEmpty()) {
      Waiting cut = waiting.element();
      if (!cut.isChecked()) {
        return;
      }
      waiting.remove();
      List<CheckedBlock> blocks =
          cut.checks().stream().map(check -> Objects.requireNonNull(check.result())).toList();
      closingHeight =
          blocks.stream().anyMatch(it -> it.change() != null) ? cut.anchor().height() : 0;
      loop.work(
          Loop.Worker.EXECUTE,
          () -> current.guarded().change(_ -> execute(current, cut, blocks)),
          result -> result.ifPresent(executed -> finish(current, executed)));
    }
  }

  /** While it is held, it neither checks nor runs what a leap is likely to pass over. */
  public void setHeld(boolean now) {
    if (isHeld != now) {
      isHeld = now;
      checks.setHeld(now);
      runChecked();
    }
  }

  /**
   * Tries a leap, after the cuts that are with the worker. If it lands past the final cuts that
   * were given, or beside them, the next must follow its anchor.
   *
   * @param done hears that as {@code mustJump}
   */
  public void leap(Leap leap, BiConsumer<Leap.Outcome, Boolean> done) {
    Run current = Objects.requireNonNull(run);
    leaping = current.guarded();
    loop.work(
        Loop.Worker.EXECUTE,
        () -> current.guarded().change(_ -> make(current, leap)),
        made -> {
          leaping = null;
          Leap.Outcome outcome = made.filter(_ -> current.equals(run)).orElse(null);
          if (outcome == null) {
            made.map(Leap.Outcome::pinned).ifPresent(Pin::release);
            outcome = Leap.Outcome.failed(Leap.Result.NEEDLESS);
          }
          done.accept(
              outcome, outcome.result() == Leap.Result.LANDED && landAt(leap.anchor(), outcome));
          runChecked();
        });
  }

  private Leap.Outcome make(Run on, Leap leap) {
    Leap.Result result = leap.makeIn(on.ledger(), loop.assistants());
    return result == Leap.Result.LANDED
        ? new Leap.Outcome(
            result, on.pinner().apply(on.ledger()).orElse(null), on.ledger().queuedBytes())
        : Leap.Outcome.failed(result);
  }

  /** Returns whether the final cuts that wait do not lead there. */
  private boolean landAt(Anchor anchor, Leap.Outcome outcome) {
    Hash passed = Hash.ZERO;
    while (!waiting.isEmpty() && waiting.element().anchor().height() <= anchor.height()) {
      Waiting cut = waiting.remove();
      checks.abandon(cut.checks());
      passed = cut.anchor().cut().hash();
    }
    startHeight = anchor.height();
    executedHeight = anchor.height();
    executedTimeMs = anchor.cut().timeMs();
    queuedBytes = outcome.queuedBytes();
    boolean mustJump = !passed.equals(anchor.cut().hash());
    if (mustJump) {
      abandonWaiting();
      finalHeight = anchor.height();
    }
    return mustJump;
  }

  /** Asks the ledger between two cuts. The answer is empty if there is none to trust. */
  public <T> void ask(Function<Ledger, T> query, Consumer<Optional<T>> answer) {
    Run current = run;
    if (current == null) {
      answer.accept(Optional.empty());
      return;
    }
    loop.work(
        Loop.Worker.EXECUTE,
        question(query),
        value ->
            answer.accept(
                value.filter(_ -> run != null && run.guarded().equals(current.guarded()))));
  }

  /** The same question, as a job that the caller gives to the execution worker in its own time. */
  public <T> Supplier<Optional<T>> question(Function<Ledger, T> query) {
    Run current = run;
    return () -> current == null ? Optional.empty() : current.guarded().ask(query);
  }

  private void reportLater(GuardedLedger damaged, DamagedStateException damage) {
    loop.after(
        0,
        () -> {
          if (run != null && run.guarded().equals(damaged)) {
            onDamage.accept(damage);
          }
        });
  }

  private void abandonWaiting() {
    waiting.forEach(cut -> checks.abandon(cut.checks()));
    waiting.clear();
  }

  private static Optional<Ending> endingIn(Waiting cut, List<CheckedBlock> blocks, int rules) {
    return blocks.stream()
        .flatMap(block -> block.nextUnder(rules).stream())
        .findFirst()
        .map(next -> new Ending(next, cut.anchor().cut().hash()));
  }

  private Executed execute(Run on, Waiting cut, List<CheckedBlock> blocks) {
    long begunMicros = loop.nowMicros();
    Checkpoint previous = on.ledger().checkpoint();
    Cut agreed = cut.anchor().cut();
    Ending ending = endingIn(cut, blocks, previous.rules()).orElse(null);
    Hash cutHash = ending == null ? agreed.hash() : ending.seal();
    CheckedCut next = new CheckedCut(agreed.height(), cutHash, agreed.timeMs(), lanes(blocks));
    Workers workers = isLarge(blocks) ? loop.assistants() : Workers.NONE;
    Applied applied =
        blocks.stream().anyMatch(block -> block.switchesTo(previous.rules() + 1, next.timeMs()))
            ? on.ledger().switchRulesAndApply(next, workers)
            : on.ledger().apply(next, workers);
    return new Executed(
        cut.anchor(),
        blocks,
        previous,
        applied,
        ending == null
            ? on.pinner().apply(on.ledger()).orElse(null)
            : Pin.of(on.ledger(), Pin.Purpose.HANDOVER),
        ending,
        new Executed.Times(cut.finalMicros(), begunMicros, loop.nowMicros()));
  }

  private static boolean isLarge(List<CheckedBlock> blocks) {
    return blocks.stream().mapToInt(block -> block.entries().size()).sum() >= ASSISTED_ENTRIES_MIN;
  }

  private void finish(Run on, Executed executed) {
    if (!on.equals(run)) {
      executed.release();
      return;
    }
    executedHeight = executed.height();
    executedTimeMs = executed.checkpoint().timeMs();
    executedRules = executed.checkpoint().rules();
    queuedBytes = executed.applied().queue().bytesByLane();
    if (executed.ending() != null) {
      hasEnded = true;
      abandonWaiting();
    } else if (executedHeight == closingHeight) {
      closingHeight = 0;
    }
    runChecked();
    onExecuted.accept(executed);
  }

  private static List<CheckedCut.Lane> lanes(List<CheckedBlock> blocks) {
    Map<Integer, List<CheckedCut.Entry>> byLane = new TreeMap<>();
    for (CheckedBlock block : blocks) {
      for (Entry entry : block.entries()) {
        byLane
            .computeIfAbsent(block.lane(), _ -> new ArrayList<>())
            .add(new CheckedCut.Entry(entry.authorized(), entry.attached(), entry.admitted()));
      }
    }
    return byLane.entrySet().stream()
        .map(lane -> new CheckedCut.Lane(lane.getKey(), lane.getValue()))
        .toList();
  }
}
