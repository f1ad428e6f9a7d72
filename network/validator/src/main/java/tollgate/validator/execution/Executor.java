package tollgate.validator.execution;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.consensus.Anchor;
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
  /** Enough to keep the worker busy. It is given no more cuts while it has so many. */
  private static final int WITH_WORKER_MAX = 2;

  /**
   * So many large cuts that wait together go as one job, in which each is sealed while the next
   * runs. No question is answered meanwhile. See journal/sealing-behind.md.
   */
  private static final int IN_A_ROW_MAX = 4;

  /**
   * For each cut of a row, since all are decoded at once. A program can take 36 times its bytes.
   */
  private static final int ROW_PROGRAM_BYTES_MAX = 512 << 10;

  private static final class Waiting {
    final Anchor anchor;
    final List<BlockChecks.Check> checks;
    final long finalMicros;

    /** So many of the checks are known to have ended. Every block and every submission asks. */
    private int ended;

    Waiting(Anchor anchor, List<BlockChecks.Check> checks, long finalMicros) {
      this.anchor = anchor;
      this.checks = checks;
      this.finalMicros = finalMicros;
    }

    boolean isChecked() {
      while (ended < checks.size() && checks.get(ended).result() != null) {
        ended++;
      }
      return ended == checks.size();
    }

    Ready ready() {
      return new Ready(anchor, new FinalBlocks(checks), finalMicros);
    }
  }

  private record Ready(Anchor anchor, FinalBlocks blocks, long finalMicros) {
    boolean isHelpedBy(Workers workers) {
      return workers.helpWith(blocks.count());
    }

    boolean mayGoInARow(Workers workers) {
      return isHelpedBy(workers)
          && !blocks.hasChange()
          && blocks.programBytes() <= ROW_PROGRAM_BYTES_MAX
          && !blocks.hasSwitch();
    }

    boolean switchesTo(int rules) {
      return blocks.hasSwitch()
          && blocks.all().stream().anyMatch(it -> it.switchesTo(rules, anchor.cut().timeMs()));
    }

    @Nullable Ending endingUnder(int rules) {
      if (!blocks.hasChange()) {
        return null;
      }
      return blocks.all().stream()
          .flatMap(block -> block.nextUnder(rules).stream())
          .findFirst()
          .map(next -> new Ending(next, anchor.cut().hash()))
          .orElse(null);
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
    return waiting.isEmpty() ? 0 : loop.nowMicros() - waiting.element().finalMicros;
  }

  /** The same for the oldest that still waits for its checks. */
  public long uncheckedMicros() {
    for (Waiting cut : waiting) {
      if (!cut.isChecked()) {
        return loop.nowMicros() - cut.finalMicros;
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
      if (!waiting.element().isChecked()) {
        return;
      }
      List<Ready> row = takeRow();
      Ready first = row.getFirst();
      closingHeight = first.blocks().hasChange() ? first.anchor().height() : 0;
      if (row.size() > 1) {
        runInARow(current, row);
      } else {
        loop.work(
            Loop.Worker.EXECUTE,
            () -> current.guarded().change(_ -> execute(current, first)),
            result -> result.ifPresent(executed -> finish(current, executed)));
      }
    }
  }

  /** The first cut that waits, and those that may go with it. */
  private List<Ready> takeRow() {
    List<Ready> row = new ArrayList<>(List.of(waiting.remove().ready()));
    while (row.size() < IN_A_ROW_MAX
        && row.getFirst().mayGoInARow(loop.assistants())
        && !waiting.isEmpty()
        && waiting.element().isChecked()
        && waiting.element().ready().mayGoInARow(loop.assistants())) {
      row.add(waiting.remove().ready());
    }
    return row;
  }

  /** The loop hears of each cut once it is sealed, and of all before any later job's result. */
  private void runInARow(Run on, List<Ready> row) {
    Queue<Executed> sealed = new ConcurrentLinkedQueue<>();
    Runnable finishSealed =
        () -> {
          for (Executed next = sealed.poll(); next != null; next = sealed.poll()) {
            finish(on, next);
          }
        };
    Consumer<Executed> onSealed =
        executed -> {
          sealed.add(executed);
          loop.after(0, finishSealed);
        };
    loop.work(
        Loop.Worker.EXECUTE,
        () -> on.guarded().change(_ -> execute(on, row, onSealed)),
        _ -> finishSealed.run());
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
            made.ifPresent(it -> it.pins().forEach(Pin::release));
            outcome = Leap.Outcome.failed(Leap.Result.NEEDLESS);
          }
          done.accept(
              outcome, outcome.result() == Leap.Result.LANDED && landAt(leap.anchor(), outcome));
          runChecked();
        });
  }

  private Leap.Outcome make(Run on, Leap leap) {
    Leap.Result result = leap.makeIn(on.ledger(), loop.assistants());
    if (result != Leap.Result.LANDED) {
      return Leap.Outcome.failed(result);
    }
    List<Pin> pins = new ArrayList<>();
    on.pinner().apply(on.ledger()).ifPresent(pins::add);
    pins.add(Pin.of(on.ledger(), Pin.Purpose.LANDING));
    return new Leap.Outcome(result, pins, on.ledger().queuedBytes());
  }

  /** Returns whether the final cuts that wait do not lead there. */
  private boolean landAt(Anchor anchor, Leap.Outcome outcome) {
    Hash passed = Hash.ZERO;
    while (!waiting.isEmpty() && waiting.element().anchor.height() <= anchor.height()) {
      Waiting cut = waiting.remove();
      checks.abandon(cut.checks);
      passed = cut.anchor.cut().hash();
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
    waiting.forEach(cut -> checks.abandon(cut.checks));
    waiting.clear();
  }

  private Workers workersFor(Ready cut) {
    return cut.isHelpedBy(loop.assistants()) ? loop.assistants() : Workers.NONE;
  }

  /** On the worker, so that only the cuts that are running are decoded. */
  private CheckedCut unpack(Ready cut, Hash name) {
    return new CheckedCut(
        cut.anchor().height(),
        name,
        cut.anchor().cut().timeMs(),
        checks.unpack(cut.blocks(), workersFor(cut)));
  }

  private Executed execute(Run on, Ready cut) {
    long begunMicros = loop.nowMicros();
    Checkpoint previous = on.ledger().checkpoint();
    Ending ending = cut.endingUnder(previous.rules());
    CheckedCut next = unpack(cut, ending == null ? cut.anchor().cut().hash() : ending.seal());
    Workers workers = workersFor(cut);
    Applied applied =
        cut.switchesTo(previous.rules() + 1)
            ? on.ledger().switchRulesAndApply(next, workers)
            : on.ledger().apply(next, workers);
    return executed(on, cut, previous, applied, ending, begunMicros);
  }

  /** Each counts as begun when the one before was sealed, so their times add up to the job's. */
  private List<Executed> execute(Run on, List<Ready> row, Consumer<Executed> onSealed) {
    long begunMicros = loop.nowMicros();
    Checkpoint start = on.ledger().checkpoint();
    List<Executed> done = new ArrayList<>();
    on.ledger()
        .applyAll(
            row.stream().map(cut -> unpack(cut, cut.anchor().cut().hash())).toList(),
            loop.assistants(),
            applied -> {
              Checkpoint previous = done.isEmpty() ? start : done.getLast().checkpoint();
              long sinceMicros = done.isEmpty() ? begunMicros : done.getLast().times().doneMicros();
              done.add(executed(on, row.get(done.size()), previous, applied, null, sinceMicros));
              onSealed.accept(done.getLast());
            });
    return done;
  }

  private Executed executed(
      Run on,
      Ready cut,
      Checkpoint previous,
      Applied applied,
      @Nullable Ending ending,
      long begunMicros) {
    return new Executed(
        cut.anchor(),
        cut.blocks().all(),
        previous,
        applied,
        ending == null
            ? on.pinner().apply(on.ledger()).orElse(null)
            : Pin.of(on.ledger(), Pin.Purpose.HANDOVER),
        ending,
        new Executed.Times(cut.finalMicros(), begunMicros, loop.nowMicros()));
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
}
