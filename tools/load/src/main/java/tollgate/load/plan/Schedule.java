package tollgate.load.plan;

import java.util.List;
import java.util.stream.IntStream;

/** The rate over time: steps that follow one another. */
public record Schedule(List<Step> steps) {
  public static final int RATE_MAX = 1_000_000;
  public static final int SECONDS_MAX = 86_400;

  private static final int RAMP_STEPS_MAX = 9;

  /** Exactly {@code rate} deployments in each of {@code seconds} seconds. */
  public record Step(int rate, int seconds) {
    public Step {
      if (rate < 1 || rate > RATE_MAX) {
        throw new IllegalArgumentException("a rate must be from 1 to " + RATE_MAX + " a second");
      }
      if (seconds < 1 || seconds > SECONDS_MAX) {
        throw new IllegalArgumentException("a step must last from 1 to " + SECONDS_MAX + " s");
      }
    }
  }

  public Schedule {
    steps = List.copyOf(steps);
    if (steps.isEmpty() || steps.stream().mapToLong(Step::seconds).sum() > SECONDS_MAX) {
      throw new IllegalArgumentException("a run must last from 1 to " + SECONDS_MAX + " s");
    }
  }

  public static Schedule steady(int rate, int seconds) {
    return new Schedule(List.of(new Step(rate, seconds)));
  }

  /** Steps that rise evenly to just short of a rate. */
  public static List<Step> ramp(int rate, int seconds) {
    if (seconds == 0) {
      return List.of();
    }
    Step whole = new Step(rate, seconds);
    int count = Math.min(whole.seconds(), RAMP_STEPS_MAX);
    return IntStream.rangeClosed(1, count)
        .mapToObj(
            i -> new Step(Math.ceilDiv(whole.rate() * i, count + 1), (seconds + i - 1) / count))
        .toList();
  }

  public int seconds() {
    return steps.stream().mapToInt(Step::seconds).sum();
  }

  public int peakRate() {
    return steps.stream().mapToInt(Step::rate).max().orElseThrow();
  }

  public long deployments() {
    return steps.stream().mapToLong(step -> (long) step.rate() * step.seconds()).sum();
  }

  /** The rate during a second, counted from 0. It is 0 after the end. */
  public int rateAt(long second) {
    long end = 0;
    for (Step step : steps) {
      end += step.seconds();
      if (second < end) {
        return step.rate();
      }
    }
    return 0;
  }
}
