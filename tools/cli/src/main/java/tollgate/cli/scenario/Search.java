package tollgate.cli.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tollgate.cli.scenario.Template.Filled;

/** Runs a test as often as it asks, and shrinks the random steps of a run that fails. */
final class Search {
  /** Shrinking ends once it has run so many steps. */
  private static final int SHRINKING_STEPS_MAX = 50_000;

  /** A failure, after the random steps that lead to it. */
  record Finding(Unmet unmet, List<Filled> steps) {}

  private final Script script;
  private final Path file;
  private final Map<List<?>, Object> made;
  private final Set<Template> succeeded = new HashSet<>();
  private long stepsRun;
  private long stepsDone;

  Search(Script script, Path file, Map<List<?>, Object> made) {
    this.script = script;
    this.file = file;
    this.made = made;
  }

  Optional<Finding> run(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Template> templates = script.templates;
    for (int run = 0; run < script.runs; run++) {
      Optional<Finding> found =
          play(
              Stream.generate(() -> templates.get(random.nextInt(templates.size())).fill(random))
                  .limit(script.steps)
                  .toList());
      if (found.isPresent()) {
        return found.map(this::shrink);
      }
    }
    return Optional.empty();
  }

  /** How many random steps went through, since those that abort test little. */
  String summary() {
    List<Integer> idle =
        script.templates.stream()
            .filter(it -> !succeeded.contains(it))
            .map(Template::number)
            .toList();
    return stepsRun == 0
        ? ""
        : " (%d of %d random steps went through%s)"
            .formatted(stepsDone, stepsRun, idle.isEmpty() ? "" : ", but none of lines " + idle);
  }

  private Optional<Finding> play(List<Filled> steps) {
    Trial trial = new Trial(new Stage(script.parties, made), file);
    int taken = 0;
    try {
      script.opening.forEach(trial::run);
      for (Filled step : steps) {
        taken++;
        stepsRun++;
        if (trial.attempt(step.line())) {
          stepsDone++;
          succeeded.add(step.template());
        }
      }
      script.closing.forEach(trial::run);
      return Optional.empty();
    } catch (Unmet unmet) {
      return Optional.of(new Finding(unmet, steps.subList(0, taken)));
    }
  }

  private Finding shrink(Finding found) {
    stepsRun = 0;
    Finding best = found;
    List<Filled> before;
    do {
      before = best.steps();
      best = withLowerPicks(withFewerSteps(best));
    } while (!best.steps().equals(before));
    return best;
  }

  private Finding withFewerSteps(Finding found) {
    Finding best = found;
    for (int size = best.steps().size(); size > 0; size /= 2) {
      for (int until = best.steps().size();
          until >= size;
          until = Math.min(until - size, best.steps().size())) {
        List<Filled> fewer = new ArrayList<>(best.steps());
        fewer.subList(until - size, until).clear();
        best = failsAlike(best, fewer).orElse(best);
      }
    }
    return best;
  }

  private Finding withLowerPicks(Finding found) {
    Finding best = found;
    for (int step = 0; step < best.steps().size(); step++) {
      for (int hole = 0;
          step < best.steps().size() && hole < best.steps().get(step).picks().size();
          hole++) {
        best = withLowest(best, step, hole);
      }
    }
    return best;
  }

  private Finding withLowest(Finding found, int step, int hole) {
    Finding best = found;
    long low = 0;
    long high = best.steps().get(step).picks().get(hole);
    while (low < high && step < best.steps().size()) {
      long pick = low + (high - low) / 2;
      List<Filled> simpler = new ArrayList<>(best.steps());
      simpler.set(step, simpler.get(step).with(hole, pick));
      Optional<Finding> alike = failsAlike(best, simpler);
      best = alike.orElse(best);
      high = alike.isPresent() ? pick : high;
      low = alike.isPresent() ? low : pick + 1;
    }
    return best;
  }

  private Optional<Finding> failsAlike(Finding found, List<Filled> steps) {
    Unmet unmet = found.unmet();
    return stepsRun > SHRINKING_STEPS_MAX
        ? Optional.empty()
        : play(steps)
            .filter(
                it ->
                    it.unmet().line() == unmet.line()
                        && it.unmet().isOutcome() == unmet.isOutcome());
  }
}
