package tollgate.sim;

import java.util.Optional;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs the first small seeds that draw a named fault or lie, until one fails in the way that is
 * sought. One bug may show in several ways, and which comes first changes with any change of
 * timing.
 */
public final class Hunt implements BiFunction<String, String, Optional<String>> {
  private static final int SEEDS_MAX = 60;

  private final Traffic traffic;

  public Hunt(String traffic) {
    this.traffic = Traffic.valueOf(traffic);
  }

  @Override
  public Optional<String> apply(String fault, String sought) {
    return LongStream.iterate(1, seed -> seed + 1)
        .mapToObj(seed -> Scenario.of(seed).with(traffic))
        .filter(it -> it.size() <= 5 && draws(it, fault))
        .limit(SEEDS_MAX)
        .map(Simulation::run)
        .filter(outcome -> outcome.failure() != null)
        .map(outcome -> "seed " + outcome.scenario().seed() + ": " + outcome.failure())
        .filter(Pattern.compile(sought).asPredicate())
        .findFirst();
  }

  private static boolean draws(Scenario scenario, String name) {
    return Stream.concat(scenario.faults().stream(), scenario.liars().values().stream())
        .anyMatch(drawn -> drawn.name().equals(name));
  }
}
