package tollgate.load.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.plan.Contracts;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Population;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.protocol.Amount;
import tollgate.protocol.Checkpoint;

/** The run under audit, indexed by the ids and addresses that receipts speak of. */
final class Subject {
  private final Run run;
  private final Population population;
  private final Map<Hash, Line.Sent> sentById = new HashMap<>();
  private final Set<Hash> fuelPurses;
  private final List<Line.Sent> answered;
  private final Map<Long, Long> latestEndsMs = new HashMap<>();
  private long lastAnswerHeight;
  private long lastTimerMs;

  Subject(Run run) {
    this.run = run;
    population = run.header().plan().population();
    answered = run.sent().stream().filter(sent -> sent.answer() != null).toList();
    long endMs = 1000L * run.header().plan().schedule().seconds() + Plan.GRACE_MS;
    for (Line.Sent sent : run.sent()) {
      sentById.put(sent.id(), sent);
      if (sent.answer() != null) {
        lastAnswerHeight = Math.max(lastAnswerHeight, sent.answer().height());
      }
      if (sent.planned().action() instanceof Action.Opening opening
          && opening.closesAtMs() <= endMs) {
        lastTimerMs = Math.max(lastTimerMs, run.header().startMs() + opening.closesAtMs());
      }
    }
    fuelPurses =
        IntStream.range(0, population.users())
            .parallel()
            .mapToObj(user -> address(population.fuelPurse(user)))
            .collect(Collectors.toSet());
  }

  Run run() {
    return run;
  }

  boolean usesServices() {
    return run.header().plan().contractsOrPlain() == Contracts.SERVICES;
  }

  /** When the program that a call is for ends by itself, whichever process opened it. */
  long latestEndMs(Action.Call call) {
    if (latestEndsMs.isEmpty()) {
      for (Planned planned : run.header().plan()) {
        if (planned.action() instanceof Action.Opening opening) {
          latestEndsMs.put(planned.sequence(), run.header().startMs() + opening.closesAtMs());
        }
      }
    }
    return latestEndsMs.getOrDefault(call.opening(), Long.MAX_VALUE);
  }

  List<Line.Sent> answered() {
    return answered;
  }

  boolean hasAnswersAbove(long height) {
    return lastAnswerHeight > height;
  }

  Subject withoutAnswersAbove(long height) {
    List<Line.Sent> kept =
        run.sent().stream()
            .filter(it -> it.answer() == null || it.answer().height() <= height)
            .toList();
    return new Subject(new Run(run.header(), run.openings(), kept));
  }

  /**
   * Whether all answers lie at or below a checkpoint, and the run's own timers were due by then.
   */
  boolean isOverAt(Checkpoint checkpoint) {
    return checkpoint.height() >= lastAnswerHeight && checkpoint.timeMs() >= lastTimerMs;
  }

  Line.@Nullable Sent sent(Hash id) {
    return sentById.get(id);
  }

  Hash address(int purse) {
    return population.purse(purse).address();
  }

  Hash payer(Line.Sent sent) {
    return address(population.payer(sent.planned()));
  }

  boolean paysCompany(Action action) {
    return action.deposits().stream().anyMatch(sum -> population.signers(sum.purse()).isEmpty());
  }

  /** The amounts that are not fuel. */
  List<Amount> money(List<Amount> amounts) {
    return amounts.stream().filter(amount -> !fuelPurses.contains(amount.purse())).toList();
  }

  List<Amount> addressed(List<Action.Sum> sums) {
    return sums.stream().map(sum -> new Amount(address(sum.purse()), sum.tokens())).toList();
  }

  /** What the record saw before the run. */
  List<Witness.Reading> openingBalances() {
    return run.openings().parallelStream()
        .map(
            opening ->
                new Witness.Reading(
                    opening.height(),
                    opening.purses().stream().map(this::address).toList(),
                    opening.balances()))
        .toList();
  }

  /** How a message names a deployment. */
  String describe(Hash id) {
    Line.Sent sent = sent(id);
    return (sent == null ? "deployment" : sent.planned().action().kind()) + " " + id;
  }
}
