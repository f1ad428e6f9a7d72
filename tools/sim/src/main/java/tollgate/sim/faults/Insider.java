package tollgate.sim.faults;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import tollgate.consensus.Tuning;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.Signer;

/** What a liar has to lie with: a member's keys, and what any member knows. */
public record Insider(
    Committee committee, Signer signer, Tuning tuning, RandomGenerator random, LongSupplier nowMs) {
  int self() {
    return committee.indexOf(signer.identity()).orElseThrow();
  }

  Domain domain() {
    return committee.domain();
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
