package tollgate.machine;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.Tariff;
import tollgate.machine.value.Growth;

/**
 * What the payer puts up for the state that a deployment could add, beside its proved demand. What
 * its run does not keep goes home when the run ends, and the rest with the terms.
 *
 * @param tokensForProgram the part of {@code tokens} that is held while its program is stored
 * @param wayOutUnits the part of {@code units} that is its way out, and of its program's tokens
 * @param growth that of its code with its arguments and imports
 * @param keptId its id, if that must be kept for long. Its tokens are part of {@code tokens}
 */
public record Deposit(
    long units,
    long tokens,
    long tokensForProgram,
    long wayOutUnits,
    Growth growth,
    @Nullable KeptId keptId) {
  public static final Deposit NONE = new Deposit(0, 0, 0, 0, Growth.NONE, null);

  public Deposit keeping(KeptId id) {
    return new Deposit(units, tokens + id.tokens(), tokensForProgram, wayOutUnits, growth, id);
  }

  /** The same, with fewer units for terms: enough to save so many tokens. It must keep no id. */
  public Deposit less(long saved, Tariff tariff) {
    long kept = tariff.unitsFor(tokens - saved);
    return new Deposit(kept, tariff.tokensFor(kept), tokensForProgram, wayOutUnits, growth, keptId);
  }

  long tokensForTerms() {
    return tokens - tokensForProgram - (keptId == null ? 0 : keptId.tokens());
  }
}
