package tollgate.validator.door;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.merge.Merge;
import tollgate.protocol.Admitted;
import tollgate.protocol.Deployment;
import tollgate.protocol.Verdict;
import tollgate.state.Glimpse;
import tollgate.state.Ledger;
import tollgate.state.Rules;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.Entry;
import tollgate.validator.execution.Verdicts;

/** How far a submission has got through the two checks that are made off the loop. */
sealed interface Inspection {
  Unavailable PROGRAM_NEEDED =
      new Unavailable(
          Unavailable.Reason.PROGRAM_NEEDED, "send the deployment again with its program's bytes");

  Submission submission();

  record Answered(Submission submission, Admission admission) implements Inspection {}

  /** The ledger has judged it, perhaps so long ago that its receipt is no longer kept. */
  record Judged(Submission submission) implements Inspection {}

  /**
   * The ledger has not judged it, and this is what it knows of its payer and program.
   *
   * @param idDeposit what its payer must have for it to be judged at all
   * @param drawn the balances of its purses, but only while {@link Overdrafts} are too many
   */
  record Fresh(
      Submission submission,
      long balance,
      long idDeposit,
      Optional<Drawable> drawn,
      Optional<VerifiedProgram> known,
      Rules rules,
      long wideFormulasFromMs)
      implements Inspection {}

  /**
   * It is valid.
   *
   * @param lack why its purses fall short, if they do. It is then turned away, unless its payer has
   *     run lately. For then others have just emptied it, and it is owed a certified refusal
   */
  record Passed(Submission submission, long balance, Pending pending, @Nullable Unavailable lack)
      implements Inspection {}

  /** The first check on any thread, if it is plain that all would pass it. */
  static Optional<List<Inspection>> against(Glimpse glimpse, List<Submission> batch) {
    List<Hash> payers = new ArrayList<>(batch.size());
    for (Submission each : batch) {
      if (!glimpse.isNew(each.deployment())) {
        return Optional.empty();
      }
      payers.add(each.payer());
    }
    long[] balances = glimpse.balances(payers);
    List<Inspection> results = new ArrayList<>(batch.size());
    for (int i = 0; i < balances.length; i++) {
      if (balances[i] == 0) {
        return Optional.empty();
      }
      Submission each = batch.get(i);
      results.add(
          new Fresh(
              each,
              balances[i],
              0,
              Optional.empty(),
              each.known(),
              glimpse.rules(),
              glimpse.wideFormulasFromMs()));
    }
    return Optional.of(results);
  }

  /** The first check in full, on the worker that owns the ledger. */
  static List<Inspection> against(Ledger ledger, List<Submission> batch, boolean checksDraws) {
    long[] balances = ledger.balances(batch.stream().map(Submission::payer).toList());
    List<Inspection> results = new ArrayList<>(batch.size());
    long wideFormulasFromMs = ledger.wideFormulasFromMs();
    for (int i = 0; i < balances.length; i++) {
      results.add(against(ledger, batch.get(i), balances[i], checksDraws, wideFormulasFromMs));
    }
    return results;
  }

  private static Inspection against(
      Ledger ledger,
      Submission submission,
      long balance,
      boolean checksDraws,
      long wideFormulasFromMs) {
    Deployment deployment = submission.deployment();
    Hash id = deployment.id();
    if (ledger.isJudged(deployment)) {
      return new Judged(submission);
    }
    if (ledger.isDelayed(id)) {
      return new Answered(submission, new Admission.Admitted(id, false));
    }
    Optional<String> lack = ledger.lackOfAuthority(deployment.intent());
    if (lack.isPresent()) {
      Unavailable why = new Unavailable(Unavailable.Reason.NOT_AUTHORIZED, lack.get());
      return new Answered(submission, new Admission.NotAdmitted(why));
    }
    if (ledger.remembersTooMany()) {
      return new Answered(submission, new Admission.NotAdmitted(Denial.IDS.answer));
    }
    if (!ledger.hasRoomForId(deployment.intent())) {
      return new Answered(submission, new Admission.NotAdmitted(Denial.LONG_WINDOW.answer));
    }
    if (ledger.isQueueFullFor(deployment.intent(), submission.payer())) {
      return new Answered(submission, new Admission.NotAdmitted(Denial.PAYER_QUEUED.answer));
    }
    if (mustWaitInACrowd(ledger, deployment)) {
      return new Answered(submission, new Admission.NotAdmitted(Denial.CROWDED.answer));
    }
    return new Fresh(
        submission,
        balance,
        ledger.idDeposit(deployment.window()),
        checksDraws ? Optional.of(Drawable.of(deployment.intent(), ledger)) : Optional.empty(),
        ledger.program(deployment.programHash()),
        ledger.rules(),
        wideFormulasFromMs);
  }

  /**
   * The second check, on the door's worker. A payer with nothing gets no signature checked, unless
   * it {@code hasRunLately}.
   */
  static List<Inspection> withProofs(
      List<Inspection> batch, Verdicts verdicts, Predicate<Hash> hasRunLately, Workers workers) {
    List<Inspection> results = new ArrayList<>(batch.size());
    List<Deployment> unanswered = new ArrayList<>(batch.size());
    List<byte[]> encoded = new ArrayList<>(batch.size());
    for (Inspection each : batch) {
      results.add(each instanceof Fresh fresh ? screen(fresh, hasRunLately) : each);
      if (results.getLast() instanceof Fresh) {
        unanswered.add(each.submission().deployment());
        encoded.add(each.submission().bytes().array());
      }
    }
    Iterator<Verdict<Entry>> checked =
        verdicts.checkAll(encoded, i -> new Verdict.Valid<>(unanswered.get(i)), workers).iterator();
    results.replaceAll(each -> each instanceof Fresh fresh ? judge(fresh, checked.next()) : each);
    return results;
  }

  /** Answers what needs no signature checked. */
  private static Inspection screen(Fresh fresh, Predicate<Hash> hasRunLately) {
    Submission submission = fresh.submission();
    Optional<Unavailable> notYet = LaterRules.neededBy(submission.deployment(), fresh.rules());
    if (notYet.isPresent()) {
      return new Answered(submission, new Admission.NotAdmitted(notYet.get()));
    }
    if (fresh.balance() == 0 && !hasRunLately.test(submission.payer())) {
      return shortOfFunds(submission, 0, "the fuel");
    }
    if (!submission.deployment().intent().letsPayerPutUp(fresh.idDeposit())) {
      String why =
          "its signed ceiling is below the "
              + fresh.idDeposit()
              + " tokens that its long window takes, so it can run only in the last ten minutes of that. Sign it with a higher ceiling, or a shorter window";
      return new Answered(
          submission,
          new Admission.NotAdmitted(new Unavailable(Unavailable.Reason.TOO_EARLY, why)));
    }
    if (fresh.balance() < fresh.idDeposit()) {
      return shortOfFunds(submission, fresh.balance(), "the deposit that its long window takes");
    }
    if (fresh.known().isEmpty() && submission.deployment().programBytes().isEmpty()) {
      return new Answered(submission, new Admission.NotAdmitted(PROGRAM_NEEDED));
    }
    return fresh;
  }

  private static Inspection judge(Fresh fresh, Verdict<Entry> checked) {
    Verdict<Inspection> verdict = checked.then(entry -> price(fresh, entry));
    return switch (verdict) {
      case Verdict.Rejected<Inspection>(var reason) ->
          new Answered(fresh.submission(), new Admission.Rejected(reason));
      case Verdict.Valid<Inspection>(Inspection priced) -> priced;
    };
  }

  private static @Nullable Unavailable lackOf(Fresh fresh, Admitted call) {
    Optional<String> lack =
        call.bound() > fresh.balance()
            ? Optional.of(
                Drawable.tooLittle(fresh.submission().payer(), fresh.balance(), "the fuel"))
            : fresh.drawn().flatMap(it -> it.lackOf(call.call()));
    return lack.map(why -> new Unavailable(Unavailable.Reason.SHORT_OF_FUNDS, why)).orElse(null);
  }

  /** Shipping it would cost every validator, only for it to wait. */
  private static boolean mustWaitInACrowd(Ledger ledger, Deployment deployment) {
    return !deployment.intent().imports().isEmpty()
        && ledger.delayedCount() >= Merge.DELAYED_MAX / 4
        && awaitsImport(ledger, deployment);
  }

  static boolean awaitsImport(Ledger ledger, Deployment deployment) {
    return deployment.intent().imports().stream()
        .anyMatch(it -> !ledger.isPublished(it.name()) && !ledger.isJudged(it.pin()));
  }

  private static Verdict<Inspection> price(Fresh fresh, Entry entry) {
    Submission submission = fresh.submission();
    VerifiedProgram program =
        entry.attached() != null ? entry.attached() : fresh.known().orElseThrow();
    return fresh
        .rules()
        .admit(program)
        .then(_ -> Admitted.check(entry.authorized(), program))
        .then(
            call -> {
              Optional<Unavailable> notYet =
                  LaterRules.neededBy(
                      submission.deployment(), call.call(), fresh.wideFormulasFromMs());
              if (notYet.isPresent()) {
                return new Verdict.Valid<>(
                    new Answered(submission, new Admission.NotAdmitted(notYet.get())));
              }
              Pending pending = new Pending(entry.with(call), program, submission);
              return new Verdict.Valid<>(
                  new Passed(submission, fresh.balance(), pending, lackOf(fresh, call)));
            });
  }

  private static Inspection shortOfFunds(Submission submission, long balance, String purpose) {
    String message = Drawable.tooLittle(submission.payer(), balance, purpose);
    return new Answered(
        submission,
        new Admission.NotAdmitted(new Unavailable(Unavailable.Reason.SHORT_OF_FUNDS, message)));
  }
}
