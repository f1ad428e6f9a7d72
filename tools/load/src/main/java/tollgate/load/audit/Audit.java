package tollgate.load.audit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.protocol.Checkpoint;

/** One audit of one run. */
public final class Audit {
  private static final int RECEIPTS_SAMPLED = 2_000;
  private static final int RECEIPTS_SAMPLED_EACH_MIN = 10;
  private static final int BALANCES_SAMPLED_EACH = 100;
  private static final int VALIDATORS_AT_ONCE = 128;
  private static final long POLL_MS = 200;

  private final List<Witness> witnesses;
  private final Duration patience;
  private final Consumer<String> progress;
  private final Findings findings = new Findings();
  private final Balances balances = new Balances(findings);
  private final Hindsight hindsight = new Hindsight(findings);
  private Subject subject;
  private Tariff tariff = Tariff.DEVELOPMENT;

  private interface Question<T> {
    T putTo(int validator) throws IOException;
  }

  private record Heard<T>(int validator, T answer) {}

  /**
   * Takes the validators in committee order.
   *
   * @param patience how long to wait for the run's last timers, and for a validator that is behind
   */
  public Audit(Run run, List<Witness> witnesses, Duration patience, Consumer<String> progress) {
    this.subject = new Subject(run);
    this.witnesses = witnesses;
    this.patience = patience;
    this.progress = progress;
  }

  /** For a network with another tariff than the development one. */
  public Audit under(Tariff other) {
    tariff = other;
    return this;
  }

  /** Throws if no validator can supply the history, since nothing can be said without it. */
  public AuditResult run() throws IOException {
    List<Integer> everyone = IntStream.range(0, witnesses.size()).boxed().toList();
    List<Integer> answering =
        ask(everyone, validator -> witnesses.get(validator).height()).stream()
            .sorted(Comparator.comparing(Heard<Long>::answer).reversed())
            .map(Heard::validator)
            .toList();
    Checkpoint end = askInTurn(answering, validator -> await(validator, subject::isOverAt));
    // A minority may simply be behind. Only if a quorum lacks a certified height is it lost.
    if (3 * answering.size() <= 2 * witnesses.size() && subject.hasAnswersAbove(end.height())) {
      findings.couldNotCheck("the answers above height " + end.height() + ", without a quorum");
      subject = subject.withoutAnswersAbove(end.height());
    }
    progress.accept("asking " + answering.size() + " validators about height " + end.height());
    List<Integer> current =
        ask(answering, validator -> survey(validator, end)).stream().map(Heard::validator).toList();
    List<Integer> sources = current.isEmpty() ? answering : current;
    ask(
        answering.stream().filter(it -> !sources.contains(it)).toList(),
        validator -> surveyBehind(validator, sources, end));
    readBalances(sources);
    long topHeight = Math.max(end.height(), balances.lastHeightRead());
    long baseHeight = Math.min(topHeight, subject.run().header().startHeight());
    progress.accept("replaying the receipts of heights " + baseHeight + " to " + topHeight);
    replay(checkpoint(sources, baseHeight), checkpoint(sources, topHeight), sources);
    return findings.result();
  }

  /** A checkpoint that is late enough, or failing that the latest. */
  private Checkpoint await(int validator, Predicate<Checkpoint> isLateEnough) throws IOException {
    Witness witness = witnesses.get(validator);
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    Checkpoint latest;
    do {
      latest = witness.checkpoint(witness.height());
    } while (!isLateEnough.test(latest) && pauseBefore(deadlineNanos));
    return latest;
  }

  private Checkpoint survey(int validator, Checkpoint end) throws IOException {
    awaitHeight(validator, end.height());
    Survey survey = new Survey(validator, witnesses.get(validator), findings);
    survey.checkHolds(end);
    List<Line.Sent> answered = subject.answered();
    survey.checkServes(
        answered, Math.max(RECEIPTS_SAMPLED_EACH_MIN, RECEIPTS_SAMPLED / witnesses.size()));
    return end;
  }

  /** One that is behind may be on a shorter branch, so it is compared where it stands. */
  private long surveyBehind(int validator, List<Integer> sources, Checkpoint end)
      throws IOException {
    long height = witnesses.get(validator).height();
    if (height > subject.run().header().startHeight() && height < end.height()) {
      new Survey(validator, witnesses.get(validator), findings)
          .checkHolds(checkpoint(sources, height));
    }
    return height;
  }

  /** Every followed purse is read from some validator, and every validator is asked for some. */
  private void readBalances(List<Integer> validators) {
    List<Witness.Reading> opening = subject.openingBalances();
    opening.forEach(reading -> balances.expect("the record", reading));
    List<Hash> purses = opening.stream().flatMap(it -> it.purses().stream()).distinct().toList();
    List<List<Hash>> batches = new ArrayList<>(batches(purses));
    while (!purses.isEmpty() && batches.size() < validators.size()) {
      batches.add(purses.subList(0, Math.min(purses.size(), BALANCES_SAMPLED_EACH)));
    }
    read(batches, validators, 0)
        .forEach(heard -> balances.expect("validator " + heard.validator(), heard.answer()));
  }

  private static List<List<Hash>> batches(List<Hash> purses) {
    return purses.stream().gather(Gatherers.windowFixed(Witness.PURSES_MAX)).toList();
  }

  private List<Heard<Witness.Reading>> read(
      List<List<Hash>> batches, List<Integer> validators, long heightMin) {
    return IntStream.range(0, batches.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                Math.min(VALIDATORS_AT_ONCE, validators.size()),
                i -> readBatch(batches.get(i), validators, i, heightMin)))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<Heard<Witness.Reading>> readBatch(
      List<Hash> purses, List<Integer> validators, int turn, long heightMin) {
    Question<Witness.Reading> question =
        validator -> {
          if (heightMin > 0) {
            awaitHeight(validator, heightMin);
          }
          return witnesses.get(validator).balances(purses);
        };
    Optional<Heard<Witness.Reading>> heard =
        IntStream.range(turn, turn + Math.min(3, validators.size()))
            .mapToObj(i -> validators.get(i % validators.size()))
            .flatMap(validator -> ask(validator, question).stream())
            .findFirst();
    if (heard.isEmpty()) {
      findings.couldNotCheck("some closing balances, which no validator gave");
    }
    return heard;
  }

  private void replay(Checkpoint base, Checkpoint top, List<Integer> sources) throws IOException {
    LateDeposits late = new LateDeposits();
    EscrowCheck escrows = new EscrowCheck(subject, late, new PaidLabels(tariff, base), findings);
    PaymentCheck payments = new PaymentCheck(subject, late, findings);
    Check services = subject.usesServices() ? new ServiceCheck(subject, findings) : _ -> {};
    AssetCheck assets = new AssetCheck(findings);
    List<Check> checks =
        List.of(
            new RefusalCheck(subject, balances, hindsight, escrows, findings),
            new VerdictCheck(subject, balances, findings),
            new SupplyCheck(base, findings),
            new AuthorityCheck(
                sources.stream()
                    .map(witnesses::get)
                    .filter(IntentWitness.class::isInstance)
                    .map(IntentWitness.class::cast)
                    .toList(),
                findings),
            payments,
            balances,
            escrows,
            services,
            assets);
    balances.takeReadings(base.height());
    History history = new History(sources.stream().map(witnesses::get).toList(), findings);
    history.replay(
        base,
        top,
        cut -> {
          checks.forEach(check -> check.onCut(cut));
          hindsight.onCut(cut);
        });
    checks.forEach(Check::finish);
    lookBack(history, top, sources);
    if (assets.hasSeenAny()) {
      judgeAssets(assets, history, top, sources);
    }
    if (late.areAwaited()) {
      progress.accept("waiting for the programs that are ending, and their deposits");
      Checkpoint read = top;
      long unclosed;
      // A stall or a flood leaves a queue of timers, which is followed while it gets shorter.
      do {
        unclosed = escrows.countUnclosed();
        read = readOn(history, read, sources, List.of(payments, escrows, services));
      } while (escrows.countUnclosed() < unclosed && escrows.isAnyEnding());
      late.judgeTheRest();
    }
  }

  /** Judges the refusals on purses whose opening balances the record lacks. */
  private void lookBack(History history, Checkpoint top, List<Integer> sources) throws IOException {
    read(batches(hindsight.purses()), sources, top.height())
        .forEach(heard -> hindsight.expect(heard.answer()));
    hindsight.takeReadings(top.height());
    if (hindsight.lastHeightRead() > top.height()) {
      history.replay(top, checkpoint(sources, hindsight.lastHeightRead()), hindsight::onCut);
    }
    hindsight.finish();
  }

  private void judgeAssets(
      AssetCheck assets, History history, Checkpoint top, List<Integer> sources)
      throws IOException {
    Optional<Heard<Long>> read =
        sources.stream()
            .filter(it -> witnesses.get(it) instanceof AssetWitness)
            .flatMap(
                it ->
                    ask(it, _ -> assets.read((AssetWitness) witnesses.get(it), top.height()))
                        .stream())
            .findFirst();
    if (read.isEmpty()) {
      findings.couldNotCheck("the balances in assets, which no validator gave");
      return;
    }
    if (read.get().answer() > top.height()) {
      history.replay(top, checkpoint(sources, read.get().answer()), assets::onCut);
    }
    assets.judge();
  }

  /**
   * Returns the last cut read. The time allowed begins with the next, since a stall may be first.
   */
  private Checkpoint readOn(
      History history, Checkpoint from, List<Integer> sources, List<Check> checks)
      throws IOException {
    if (askInTurn(sources, at -> await(at, it -> it.height() > from.height())).height()
        <= from.height()) {
      return from;
    }
    long dueMs = checkpoint(sources, from.height() + 1).timeMs() + EscrowCheck.OVERDUE_MS;
    Checkpoint due = askInTurn(sources, at -> await(at, it -> it.timeMs() > dueMs));
    List<Checkpoint> read = new ArrayList<>(List.of(from));
    if (due.height() > from.height()) {
      history.replay(
          from,
          due,
          cut -> {
            if (cut.checkpoint().timeMs() <= dueMs) {
              checks.forEach(check -> check.onCut(cut));
              read.add(cut.checkpoint());
            }
          });
    }
    return read.getLast();
  }

  private Checkpoint checkpoint(List<Integer> sources, long height) throws IOException {
    return askInTurn(
        sources,
        validator -> {
          awaitHeight(validator, height);
          return witnesses.get(validator).checkpoint(height);
        });
  }

  private void awaitHeight(int validator, long height) throws IOException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    long reached;
    do {
      reached = witnesses.get(validator).height();
    } while (reached < height && pauseBefore(deadlineNanos));
    if (reached < height) {
      throw new IOException("it is at height " + reached + ", behind " + height);
    }
  }

  private <T> List<Heard<T>> ask(List<Integer> validators, Question<T> question) {
    return validators.stream()
        .gather(Gatherers.mapConcurrent(VALIDATORS_AT_ONCE, validator -> ask(validator, question)))
        .flatMap(Optional::stream)
        .toList();
  }

  private <T> T askInTurn(List<Integer> validators, Question<T> question) throws IOException {
    for (int validator : validators) {
      Optional<Heard<T>> heard = ask(validator, question);
      if (heard.isPresent()) {
        return heard.get().answer();
      }
    }
    AuditResult soFar = findings.result();
    String first =
        soFar.violations().isEmpty()
            ? soFar.unreachable().getFirst().reason()
            : soFar.violations().getFirst().message();
    throw new IOException("no validator can supply the run's checkpoints: " + first);
  }

  private <T> Optional<Heard<T>> ask(int validator, Question<T> question) {
    try {
      return Optional.of(new Heard<>(validator, question.putTo(validator)));
    } catch (Witness.FalseAnswerException e) {
      findings.broke(Promise.STATE_AGREES, "validator " + validator + ": " + e.getMessage());
    } catch (Witness.PrunedException e) {
      findings.couldNotCheck("what validator " + validator + " has pruned");
      findings.unreachable(validator, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      findings.unreachable(validator, String.valueOf(e.getMessage()));
    }
    return Optional.empty();
  }

  /** Waits a moment, unless the deadline has come. */
  private static boolean pauseBefore(long deadlineNanos) throws InterruptedIOException {
    if (System.nanoTime() - deadlineNanos >= 0) {
      return false;
    }
    try {
      Thread.sleep(POLL_MS);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }
}
