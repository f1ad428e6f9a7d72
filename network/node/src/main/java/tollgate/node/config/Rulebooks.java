package tollgate.node.config;

import java.time.Instant;
import tollgate.kernel.Tariff;
import tollgate.node.host.SetupException;
import tollgate.rules3.Rules3;
import tollgate.schema.FirstRules;
import tollgate.state.Rulebook;

/** The rules that this release has for a network, by those that it was founded with. */
final class Rulebooks {
  private Rulebooks() {}

  static Rulebook of(FirstRules first, Tariff tariff, long nowMs) {
    if (first.version() > 3) {
      return Rulebook.from(first.version(), tariff);
    }
    long fromMs = first.reachedRules3Ms().orElse(Long.MAX_VALUE);
    if (fromMs > nowMs) {
      throw new SetupException(
          "old-rules",
          ("this network runs rules 1 or 2, which this release does not have. With release 0.3.0, "
                  + "%s, make a payment after that time, let it run for two minutes more, and then upgrade.")
              .formatted(
                  fromMs == Long.MAX_VALUE
                      ? "set rules3FromMs in every network file"
                      : "wait for its rules3FromMs (" + Instant.ofEpochMilli(fromMs) + ")"));
    }
    return Rulebook.from(4, tariff).after(Rules3.from(fromMs));
  }
}
