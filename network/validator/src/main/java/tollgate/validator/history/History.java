package tollgate.validator.history;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import tollgate.codec.MalformedException;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.pace.Errands;

/** The loop's way to the history on disk. A question sees all that was added before it. */
public final class History {
  private static final long QUESTION_MICROS_PER_SECOND = 600_000;

  private static final Unavailable DAMAGED =
      new Unavailable(Unavailable.Reason.BEHIND, "this validator is repairing its history");

  private final Loop loop;
  private final Retention retention;
  private final Shelf shelf;
  private final Lookups lookups;
  private final Errands questions;
  private Coverage coverage = Coverage.NONE;

  public History(Host host, Retention retention) {
    this.loop = host.loop();
    this.retention = retention;
    this.shelf = new Shelf(host.disk(), retention, host.random().nextLong());
    this.lookups = new Lookups(shelf);
    this.questions = new Errands(loop, Loop.Worker.BULK, QUESTION_MICROS_PER_SECOND);
  }

  public void open() {
    change(shelf::open, () -> {});
  }

  /** The newest run of heights that has no gap, as of the last finished job. */
  public Span span() {
    return coverage.newest();
  }

  /** All the heights that are kept, as of the last finished job. */
  public Coverage coverage() {
    return coverage;
  }

  Retention retention() {
    return retention;
  }

  /** The spans under which more is wanted, newest first. What was pruned would only be again. */
  List<Span> unfinished() {
    return retention.unfinished(coverage).stream()
        .filter(span -> span.low() - 1 > shelf.prunedHeight())
        .toList();
  }

  /** Adds certified records, of which the last to be added at the top has votes. */
  public void add(List<CutRecord> records, Runnable done) {
    change(() -> records.forEach(shelf::add), done);
  }

  /** Makes durable all that was added before the call. */
  public void sync(Runnable done) {
    change(shelf::sync, done);
  }

  public <T> void ask(Function<Lookups, T> question, Consumer<Answer<T>> answer) {
    Consumer<Result<T>> done =
        result -> {
          coverage = result.coverage();
          answer.accept(result.answer());
        };
    if (!questions.add(() -> answerNow(question), done)) {
      answer.accept(new Answer.Withheld<>(Unavailable.BUSY));
    }
  }

  /** For jobs that are already on the bulk worker. */
  Shelf shelf() {
    return shelf;
  }

  private record Result<T>(Answer<T> answer, Coverage coverage) {}

  private <T> Result<T> answerNow(Function<Lookups, T> question) {
    try {
      return new Result<>(new Answer.Given<>(question.apply(lookups)), shelf.coverage());
    } catch (MalformedException damage) {
      return new Result<>(new Answer.Withheld<>(DAMAGED), shelf.coverage());
    }
  }

  private void change(Runnable job, Runnable done) {
    loop.work(
        Loop.Worker.BULK,
        () -> {
          job.run();
          return shelf.coverage();
        },
        changed -> {
          coverage = changed;
          done.run();
        });
  }
}
