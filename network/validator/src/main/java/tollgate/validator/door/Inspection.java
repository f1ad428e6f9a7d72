package tollgate.validator.door;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.merge.Merge;
import tollgate.protocol.Admitted;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.protocol.Verdict;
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

  /** The ledger has not judged it, and this is what it knows of its payer and program. */
  record Fresh(Submission submission, long balance, Optional<VerifiedProgram> known, Rules rules)
      implements Inspection {}

  record Passed(Submission submission, long balance, Pending pending) implements Inspection {}

  /** The first check, on the worker that owns the ledger. */
  static Inspection against(Ledger ledger, Submission submission) {
    Deployment deployment = submission.deployment();
    Hash id = deployment.id();
    if (ledger.isJudged(deployment) || ledger.isDelayed(id)) {
      return new Answered(submission, new Admission.Admitted(id, false));
    }
    if (mustWaitInACrowd(ledger, deployment)) {
      return new Answered(submission, new Admission.NotAdmitted(Denial.CROWDED.answer));
    }
    return new Fresh(
        submission,
        ledger.balance(submission.payer()),
        ledger.program(deployment.programHash()),
        ledger.rules());
  }

  /**
   * The second check, on the door's worker. A payer that lacks the fuel is turned away, unless it
   * {@code hasRunLately}. Then others have just emptied it, and it is owed a certified refusal.
   */
  default Inspection withProofs(Verdicts verdicts, boolean hasRunLately) {
    if (!(this instanceof Fresh(Submission submission, long balance, var known, Rules rules))) {
      return this;
    }
    if (balance == 0 && !hasRunLately) {
      return shortOfFunds(submission, 0);
    }
    if (known.isEmpty() && submission.deployment().programBytes().isEmpty()) {
      return new Answered(submission, new Admission.NotAdmitted(PROGRAM_NEEDED));
    }
    Verdict<Pending> verdict =
        verdicts
            .check(submission.bytes().array())
            .then(entry -> price(submission, entry, known, rules));
    return switch (verdict) {
      case Verdict.Rejected<Pending>(var reason) ->
          new Answered(submission, new Admission.Rejected(reason));
      case Verdict.Valid<Pending>(Pending pending) ->
          pending.fuel > balance && !hasRunLately
              ? shortOfFunds(submission, balance)
              : new Passed(submission, balance, pending);
    };
  }

  /** Shipping it would cost every validator, only for the merge to drop it. */
  private static boolean mustWaitInACrowd(Ledger ledger, Deployment deployment) {
    List<Import> imports = deployment.intent().imports();
    return !imports.isEmpty()
        && ledger.sizes().delayed() >= Merge.DELAYED_MAX / 4
        && imports.stream()
            .anyMatch(it -> ledger.published(it.name()).isEmpty() && !ledger.isJudged(it.pin()));
  }

  private static Verdict<Pending> price(
      Submission submission, Entry entry, Optional<VerifiedProgram> known, Rules rules) {
    VerifiedProgram program = entry.attached() != null ? entry.attached() : known.orElseThrow();
    return rules
        .admit(program)
        .then(_ -> Admitted.check(entry.authorized(), program))
        .then(
            admitted ->
                new Verdict.Valid<>(new Pending(admitted, program, submission.submittedMicros())));
  }

  private static Inspection shortOfFunds(Submission submission, long balance) {
    String message =
        "purse " + submission.payer() + " holds " + balance + " here, too little for the fuel";
    return new Answered(
        submission,
        new Admission.NotAdmitted(new Unavailable(Unavailable.Reason.SHORT_OF_FUNDS, message)));
  }
}
