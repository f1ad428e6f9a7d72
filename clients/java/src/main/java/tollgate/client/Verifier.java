package tollgate.client;

import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Finality;

/** Checks certificates against a committee, once for each ballot. Any thread may use it. */
final class Verifier {
  private static final int REMEMBERED_MAX = 4096;
  private static final int REFUTED_MAX = 256;

  private final Supplier<Committee> latest;
  private final Recent<Hash, Votes> verified = new Recent<>(REMEMBERED_MAX);

  /**
   * Votes that failed, each hashed with its epoch. Every answer brings some until a handover is
   * known.
   */
  private final Recent<Hash, Boolean> refuted = new Recent<>(REFUTED_MAX);

  Verifier(Supplier<Committee> latest) {
    this.latest = latest;
  }

  /**
   * The checkpoint, if it is true. It then carries the votes that were verified, which may be an
   * earlier answer's, so that it also holds for someone who has seen no other.
   */
  Optional<CertifiedCheckpoint> verified(CertifiedCheckpoint claim) {
    return verified(claim, Committee::quorum);
  }

  /** The receipt, if it is true and in the full form. */
  Optional<CertifiedReceipt> verified(CertifiedReceipt claim) {
    return claim.finality() == null ? verifiedInEitherForm(claim) : Optional.empty();
  }

  Optional<CertifiedReceipt> verifiedInEitherForm(CertifiedReceipt claim) {
    if (!claim.isValid(_ -> true, _ -> true)) {
      return Optional.empty();
    }
    Finality finality = claim.finality();
    if (finality == null) {
      return verified(claim.certified()).map(certified -> with(claim, certified, null));
    }
    return trusted(finality.votes(), claim.certified(), Committee::quorum)
        .map(votes -> new Finality(finality.cut(), votes))
        .flatMap(
            finalized ->
                verified(claim.certified(), Committee::overlap)
                    .map(certified -> with(claim, certified, finalized)));
  }

  Committee committee() {
    return latest.get();
  }

  private static CertifiedReceipt with(
      CertifiedReceipt claim, CertifiedCheckpoint certified, @Nullable Finality finality) {
    return new CertifiedReceipt(claim.receipt(), claim.path(), certified, finality);
  }

  private Optional<CertifiedCheckpoint> verified(
      CertifiedCheckpoint claim, ToIntFunction<Committee> votersMin) {
    return Optional.of(claim)
        .filter(linked -> linked.isValid(_ -> true))
        .flatMap(linked -> trusted(linked.votes(), linked, votersMin))
        .map(votes -> new CertifiedCheckpoint(claim.chain(), votes));
  }

  private Optional<Votes> trusted(
      Votes claim, CertifiedCheckpoint about, ToIntFunction<Committee> votersMin) {
    Committee voters = committee().at(about.chain().getLast().height());
    return trusted(claim, voters, votersMin.applyAsInt(voters));
  }

  private synchronized Optional<Votes> trusted(Votes claim, Committee voters, int votersMin) {
    Votes known = verified.get(claim.ballot().digest());
    if (known != null && known.ballot().equals(claim.ballot()) && known.count() >= votersMin) {
      return Optional.of(known);
    }
    Hash trial = claim.encode(new Encoder().nat(voters.domain().epoch())).digest();
    if (claim.count() < votersMin || refuted.get(trial) != null) {
      return Optional.empty();
    }
    if (!voters.verifies(claim)) {
      refuted.put(trial, true);
      return Optional.empty();
    }
    verified.put(claim.ballot().digest(), claim);
    return Optional.of(claim);
  }
}
