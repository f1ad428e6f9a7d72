package tollgate.validator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.state.Contracts;
import tollgate.state.Ledger;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.Executor;
import tollgate.validator.pace.Errands;

/**
 * Reads the live ledger, and holds each answer until its very checkpoint is certified. That costs a
 * reader one round of votes, and spares every cut the copying that a pinned view would take. A
 * reader of pages asks for a view, which the ledger's {@link tollgate.state.Holds} keep.
 */
final class StateReads {
  static final long PATIENCE_MICROS = 5_000_000;
  static final int OPEN_MAX = Errands.QUEUED_MAX;
  private static final long MICROS_PER_SECOND = 300_000;

  private static final long SOUND_MICROS = 2_000;
  private static final Unavailable OLD =
      new Unavailable(
          Unavailable.Reason.STALE, "the last certified cut is old by this validator's clock");

  private static final Unavailable FAILED =
      new Unavailable(
          Unavailable.Reason.BEHIND, "this validator could not read that, and reloads its state");

  private final Loop loop;
  private final Executor executor;
  private final Freshness freshness;
  private final Supplier<Phase> phase;
  private final Errands errands;
  private final List<Read<?>> open = new ArrayList<>();
  private final NavigableMap<Long, CertifiedCheckpoint> held = new TreeMap<>();

  // Only the worker uses these.
  private @Nullable Checkpoint soundAt;
  private long soundUntilMicros;

  StateReads(Loop loop, Executor executor, Freshness freshness, Supplier<Phase> phase) {
    this.loop = loop;
    this.executor = executor;
    this.freshness = freshness;
    this.phase = phase;
    this.errands = new Errands(loop, Loop.Worker.EXECUTE, MICROS_PER_SECOND);
  }

  <T> void read(long minHeight, Function<Ledger, T> query, Consumer<Answer<Reading<T>>> answer) {
    Function<Ledger, Optional<Taken<T>>> take =
        ledger -> Optional.of(new Taken<>(query.apply(ledger), ledger.checkpoint()));
    open(new Read<>(minHeight, query instanceof CodeQuery, take, StateReads::ifSame, answer));
  }

  void hold(long minHeight, Consumer<Answer<CertifiedCheckpoint>> answer) {
    Function<Ledger, Optional<Taken<Boolean>>> wish =
        ledger -> {
          ledger.holds().want();
          return Optional.of(new Taken<>(true, ledger.checkpoint()));
        };
    Consumer<Answer<Reading<Boolean>>> onAnswer =
        it ->
            answer.accept(
                switch (it) {
                  case Answer.Given<Reading<Boolean>>(var reading) ->
                      new Answer.Given<>(reading.certified());
                  case Answer.Withheld<Reading<Boolean>>(var why) -> new Answer.Withheld<>(why);
                });
    open(new Read<>(minHeight, false, wish, (at, _) -> firstHeldFrom(at), onAnswer));
  }

  <T> void readAt(long height, Function<Contracts, T> query, Consumer<Answer<Reading<T>>> answer) {
    Function<Ledger, Optional<Taken<T>>> take =
        ledger -> ledger.holds().read(height, it -> new Taken<>(query.apply(it), it.checkpoint()));
    Dating certificate = (at, _) -> firstHeldFrom(at).flatMap(it -> ifSame(at, it));
    open(new Read<>(height, query instanceof CodeQuery, take, certificate, answer));
  }

  private static Optional<CertifiedCheckpoint> ifSame(Checkpoint at, CertifiedCheckpoint latest) {
    return Optional.of(latest).filter(it -> it.checkpoint().equals(at));
  }

  private Optional<CertifiedCheckpoint> firstHeldFrom(Checkpoint at) {
    return Optional.ofNullable(held.ceilingEntry(at.height())).map(Map.Entry::getValue);
  }

  private void noteIfHeld(CertifiedCheckpoint certified) {
    if (isHeld(certified.checkpoint().height())) {
      held.put(certified.checkpoint().height(), certified);
    }
  }

  private boolean isHeld(long height) {
    return executor.ledger().filter(it -> it.holds().has(height)).isPresent();
  }

  private void open(Read<?> read) {
    Optional<Unavailable> closed =
        whyClosed().or(() -> Optional.of(Unavailable.BUSY).filter(_ -> open.size() == OPEN_MAX));
    if (closed.isPresent()) {
      read.answer.accept(new Answer.Withheld<>(closed.get()));
      return;
    }
    open.add(read);
    read.beginIfReached();
  }

  boolean isWaiting() {
    return !open.isEmpty();
  }

  void onCertified(CertifiedCheckpoint certified) {
    noteIfHeld(certified);
    for (Read<?> read : List.copyOf(open)) {
      read.answerIfAt(certified);
      read.beginIfReached();
    }
  }

  void tick() {
    held.keySet().removeIf(height -> !isHeld(height));
    while (!open.isEmpty() && open.getFirst().deadlineMicros <= loop.nowMicros()) {
      Read<?> late = open.getFirst();
      String message = "this validator has not certified height " + late.height() + " in time";
      late.withhold(whyClosed().orElse(new Unavailable(Unavailable.Reason.BEHIND, message)));
    }
  }

  private Optional<Unavailable> whyClosed() {
    return phase.get().whyClosed().or(() -> Optional.of(OLD).filter(_ -> freshness.isOldByClock()));
  }

  /** On the worker. The full check takes longer than most reads, so a burst of them shares one. */
  private boolean isSound(Ledger ledger) {
    long now = loop.nowMicros();
    if (ledger.checkpoint().equals(soundAt)
        && now < soundUntilMicros
        && ledger.hasRootOfItsCheckpoint()) {
      return true;
    }
    soundAt = ledger.isAtItsCheckpoint() ? ledger.checkpoint() : null;
    soundUntilMicros = now + SOUND_MICROS;
    return soundAt != null;
  }

  private static Unavailable gone(long height) {
    return new Unavailable(
        Unavailable.Reason.HEIGHT_GONE,
        "this validator does not hold height %d. Have a height held, and start at the first page"
            .formatted(height));
  }

  private record Taken<T>(T value, Checkpoint at) {}

  /** Finds the certificate for an answer that was taken at some height, if it has come. */
  private interface Dating {
    Optional<CertifiedCheckpoint> find(Checkpoint at, CertifiedCheckpoint latest);
  }

  private final class Read<T> {
    private final long minHeight;
    private final boolean runsCode;

    /** It finds nothing if its height is not held. */
    private final Function<Ledger, Optional<Taken<T>>> query;

    private final Dating dating;
    private final Consumer<Answer<Reading<T>>> answer;
    private final long deadlineMicros = loop.nowMicros() + PATIENCE_MICROS;
    private boolean isBegun;
    private @Nullable Taken<T> taken;

    Read(
        long minHeight,
        boolean runsCode,
        Function<Ledger, Optional<Taken<T>>> query,
        Dating dating,
        Consumer<Answer<Reading<T>>> answer) {
      this.minHeight = minHeight;
      this.runsCode = runsCode;
      this.query = query;
      this.dating = dating;
      this.answer = answer;
    }

    long height() {
      return taken == null ? minHeight : taken.at().height();
    }

    void beginIfReached() {
      if (isBegun || executor.ledger().isEmpty() || executor.executedHeight() < minHeight) {
        return;
      }
      isBegun = true;
      boolean isQueued =
          runsCode
              ? errands.addDear(executor.question(this::take), this::onTaken)
              : errands.add(executor.question(this::take), this::onTaken);
      if (!isQueued) {
        withhold(Unavailable.BUSY);
      }
    }

    /** State that has gone bad since its checkpoint is not caught as drift until the next cut. */
    private Optional<Answer<Taken<T>>> take(Ledger ledger) {
      if (!isSound(ledger)) {
        return Optional.empty();
      }
      return Optional.of(
          query
              .apply(ledger)
              .<Answer<Taken<T>>>map(Answer.Given::new)
              .orElseGet(() -> new Answer.Withheld<>(gone(minHeight))));
    }

    private void onTaken(Optional<Optional<Answer<Taken<T>>>> result) {
      if (result.isEmpty()) {
        withhold(FAILED);
        return;
      }
      switch (result.get().orElse(null)) {
        case null -> {}
        case Answer.Withheld<Taken<T>>(var why) -> withhold(why);
        case Answer.Given<Taken<T>>(var value) -> {
          taken = value;
          freshness.latest().ifPresent(StateReads.this::noteIfHeld);
          freshness.latest().ifPresent(this::answerIfAt);
        }
      }
    }

    void answerIfAt(CertifiedCheckpoint latest) {
      Optional<CertifiedCheckpoint> certified =
          taken == null ? Optional.empty() : dating.find(taken.at(), latest);
      if (taken != null && certified.isPresent() && open.remove(this)) {
        answer.accept(new Answer.Given<>(new Reading<>(taken.value(), certified.get())));
      }
    }

    void withhold(Unavailable why) {
      if (open.remove(this)) {
        answer.accept(new Answer.Withheld<>(why));
      }
    }
  }
}
