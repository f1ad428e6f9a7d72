package tollgate.cli.network;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.launch.Devnet;
import tollgate.launch.Devnet.Shape;
import tollgate.protocol.DevelopmentPurses;

/** The options that describe a new development network. */
final class ShapeOptions {
  enum Regions {
    ONE,
    FOUR
  }

  @Option(names = "--validators", paramLabel = "N", description = "How many. Default: 4.")
  @Nullable Integer validators;

  @Option(
      names = "--purses",
      paramLabel = "N",
      description = "Funded purses, two or more for each dev:N. Default: 1000.")
  @Nullable Integer purses;

  @Option(
      names = "--regions",
      paramLabel = "one|four",
      description = "With four, links have the delays of the reference network.")
  @Nullable Regions regions;

  /** The shape asked for, with {@code usual} standing in for the options not given. */
  Shape or(Shape usual) {
    Shape shape =
        new Shape(
            validators == null ? usual.validators() : validators,
            purses == null ? usual.purses() : purses,
            regions == null ? usual.fourRegions() : regions == Regions.FOUR);
    Failure.checkRange("--validators", shape.validators(), 1, Devnet.VALIDATORS_MAX);
    checkPurses(shape.purses());
    return shape;
  }

  static void checkPurses(int count) {
    Failure.checkRange("--purses", count, DevelopmentPurses.COUNT_MIN, DevelopmentPurses.COUNT_MAX);
  }
}
