package tollgate.validator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.state.Ledger;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.Executor;
import tollgate.validator.pace.Errands;

/**
 * Reads the live ledger, and holds each answer until its very checkpoint is certified. That costs a
 * reader one round of votes, and spares every cut the copying that a pinned view would take.
 */
final class StateReads {
  static final long PATIENCE_MICROS = 5_000_000;
  static final int OPEN_MAX = Errands.QUEUED_MAX;
  private static final long MICROS_PER_SECOND = 300_000;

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

  StateReads(Loop loop, Executor executor, Freshness freshness, Supplier<Phase> phase) {
    this.loop = loop;
    this.executor = executor;
    this.freshness = freshness;
    this.phase = phase;
    this.errands = new Errands(loop, Loop.Worker.EXECUTE, MICROS_PER_SECOND);
  }

  <T> void read(long minHeight, Function<Ledger, T> query, Consumer<Answer<Reading<T>>> answer) {
    Optional<Unavailable> closed =
        whyClosed().or(() -> Optional.of(Unavailable.BUSY).filter(_ -> open.size() == OPEN_MAX));
    if (closed.isPresent()) {
      answer.accept(new Answer.Withheld<>(closed.get()));
      return;
    }
    Read<T> read = new Read<>(minHeight, query, answer);
    open.add(read);
    read.beginIfReached();
  }

  boolean isWaiting() {
    return !open.isEmpty();
  }

  void onCertified(CertifiedCheckpoint certified) {
    for (Read<?> read : List.copyOf(open)) {
      read.answerIfAt(certified);
      read.beginIfReached();
    }
  }

  void tick() {
    while (!open.isEmpty() && open.getFirst().deadlineMicros <= loop.nowMicros()) {
      Read<?> late = open.getFirst();
      String message = "this validator has not certified height " + late.height() + " in time";
      late.withhold(whyClosed().orElse(new Unavailable(Unavailable.Reason.BEHIND, message)));
    }
  }

  private Optional<Unavailable> whyClosed() {
    return phase.get().whyClosed().or(() -> Optional.of(OLD).filter(_ -> freshness.isOldByClock()));
  }

  private record Taken<T>(T value, Checkpoint at) {}

  private final class Read<T> {
    private final long minHeight;
    private final Function<Ledger, T> query;
    private final Consumer<Answer<Reading<T>>> answer;
    private final long deadlineMicros = loop.nowMicros() + PATIENCE_MICROS;
    private boolean isBegun;
    private @Nullable Taken<T> taken;

    Read(long minHeight, Function<Ledger, T> query, Consumer<Answer<Reading<T>>> answer) {
      this.minHeight = minHeight;
      this.query = query;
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
          query instanceof CodeQuery<T>
              ? errands.addDear(executor.question(this::take), this::onTaken)
              : errands.add(executor.question(this::take), this::onTaken);
      if (!isQueued) {
        withhold(Unavailable.BUSY);
      }
    }

    /** State that has gone bad since its checkpoint is not caught as drift until the next cut. */
    private Optional<Taken<T>> take(Ledger ledger) {
      Checkpoint at = ledger.checkpoint();
      return ledger.prove(Hash.ZERO).stateRoot().equals(at.stateRoot())
          ? Optional.of(new Taken<>(query.apply(ledger), at))
          : Optional.empty();
    }

    private void onTaken(Optional<Optional<Taken<T>>> result) {
      if (result.isEmpty()) {
        withhold(FAILED);
        return;
      }
      taken = result.get().orElse(null);
      freshness.latest().ifPresent(this::answerIfAt);
    }

    void answerIfAt(CertifiedCheckpoint certified) {
      if (taken != null && taken.at().equals(certified.checkpoint()) && open.remove(this)) {
        answer.accept(new Answer.Given<>(new Reading<>(taken.value(), certified)));
      }
    }

    void withhold(Unavailable why) {
      if (open.remove(this)) {
        answer.accept(new Answer.Withheld<>(why));
      }
    }
  }
}
