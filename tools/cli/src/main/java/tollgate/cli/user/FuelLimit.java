package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.kernel.Notation;
import tollgate.kernel.Program;
import tollgate.protocol.Call;
import tollgate.prover.Markup;

/**
 * Holds a deployment to about the cost that {@code prove} shows, unless its signer agrees to more.
 */
final class FuelLimit {
  /** Enough for a method that works through hundreds of rows. */
  private static final long METHOD_UNASKED_MAX = 10_000;

  @Option(
      names = "--fuel-max",
      paramLabel = "TOKENS",
      description = {
        "Agree to a bound of up to this, whatever tolls others have set.",
        "Default: twice what prove shows, or "
            + Markup.UNASKED_MAX
            + " more, but nothing for open names. For a call: "
            + METHOD_UNASKED_MAX
            + "."
      })
  @Nullable Long tokens;

  /** For one call. */
  void check(Call call, @Nullable Markup markup) {
    long startMs = call.intent().window().fromMs();
    if (tokens != null || (markup != null && !markup.isModest(call.instance(), startMs))) {
      String own =
          markup == null
              ? ""
              : ", where its source alone has " + count(markup.ownBound(call.instance(), startMs));
      requireAgreement(call.bound(), "its bound is " + count(call.bound()) + own, markup);
    }
  }

  /** For a program whose arguments are not known yet. */
  void check(Program program, @Nullable Markup markup) {
    if (tokens != null || (markup != null && !markup.isModest())) {
      requireAgreement(
          program.fuel().constant(),
          "its fuel is " + Notation.of(program.fuel(), program.header()),
          markup);
    }
  }

  /** For a call by name, whose whole bound the service's author has set. */
  void checkMethod(Call call) {
    if (tokens != null || call.bound() > METHOD_UNASKED_MAX) {
      requireAgreement(call.bound(), "its bound is " + count(call.bound()), null);
    }
  }

  private void requireAgreement(long bound, String cost, @Nullable Markup markup) {
    long needed = Math.max(bound, markup == null ? 0 : markup.dearestToll());
    if (tokens == null || tokens < needed) {
      throw Failure.of(
              markup == null ? "over-fuel-max" : "toll-raised",
              markup == null ? cost : markup.cause() + ", and " + cost)
          .with("bound", bound)
          .explained(
              "Nothing was sent. Whoever set a toll may keep it. To agree, add: --fuel-max "
                  + needed);
    }
  }
}
