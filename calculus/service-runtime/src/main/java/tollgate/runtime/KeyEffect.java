package tollgate.runtime;

import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.kernel.service.SignerRecord;

/** What a direct call does to its first signer's record. */
public sealed interface KeyEffect {
  /** {@code units} is the most by which the record can grow. */
  record Change(SignerRecord next, long units, Guard guard) implements KeyEffect {}

  /** Judges a change by all accounts' records as they are when it runs. */
  interface Guard {
    /** Why the change must fault, if so. */
    Optional<String> objection(Function<Hash, Optional<SignerRecord>> recordByAddress);
  }

  /**
   * Guardians propose the next version. It leaves the present one, so that they cannot outrace its
   * owners.
   */
  record Proposal(SignerRecord next) implements KeyEffect {}

  /**
   * A limited key has signed.
   *
   * @param draws what the call draws, by meter
   * @param fuelMeter that of the token, if the account pays the fuel and the deposit. Or else zeros
   */
  record Use(Map<Hash, Long> draws, Hash fuelMeter) implements KeyEffect {}
}
