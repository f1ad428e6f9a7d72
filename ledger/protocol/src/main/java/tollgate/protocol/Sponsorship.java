package tollgate.protocol;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Header;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;

/**
 * Whether a signature gives only fuel and deposit. The ledger lets a program draw on every purse
 * that was signed for, so it is the signer who has to look. See journal/bugs/sponsor-pays-bond.md.
 */
public final class Sponsorship {
  private Sponsorship() {}

  /** Whether a key signs for an owner of the purse that pays the fuel, and the caller is none. */
  public static boolean isSponsor(Intent intent, PublicKey key) {
    return intent.signersBehind(key).stream().anyMatch(signer -> sponsors(intent, signer));
  }

  private static boolean sponsors(Intent intent, PublicKey key) {
    List<PublicKey> owners = intent.purses().getFirst().policy().keys();
    return owners.contains(key) && !owners.contains(intent.signers().getFirst());
  }

  /** What a key's signature would give beyond the fuel and the deposit, if anything. */
  public static Optional<String> excess(Deployment deployment, PublicKey key) {
    return forEachSigner(deployment, key, signer -> asSponsor(deployment, signer));
  }

  /** The same, but for a key whose holder means it to sign for the caller too. */
  public static Optional<String> excessBesideCalling(Deployment deployment, PublicKey key) {
    PublicKey caller = deployment.intent().signers().getFirst();
    return forEachSigner(
        deployment, key, it -> it.equals(caller) ? Optional.empty() : asSponsor(deployment, it));
  }

  /** One signature counts for every account for which the intent lists its key. */
  private static Optional<String> forEachSigner(
      Deployment deployment, PublicKey key, Function<PublicKey, Optional<String>> excess) {
    Intent intent = deployment.intent();
    List<PublicKey> signers =
        intent.keys().contains(key) ? intent.signersBehind(key) : List.of(key);
    return signers.stream().flatMap(it -> excess.apply(it).stream()).findFirst();
  }

  private static Optional<String> asSponsor(Deployment deployment, PublicKey key) {
    Intent intent = deployment.intent();
    List<PublicKey> owners = intent.purses().getFirst().policy().keys();
    if (!owners.contains(key)) {
      return Optional.of("this key signs for someone who does not own the paying purse");
    }
    if (owners.contains(intent.signers().getFirst())) {
      return Optional.of("the caller owns the paying purse, so it can speak for the sponsor");
    }
    return useOf(deployment, purse -> intent.purses().get(purse).policy().keys().contains(key));
  }

  /**
   * The same for a key in any role. Its owner is taken to mean a joint purse that it shares with
   * the first signer, and nothing else, since whoever wrote the deployment chose the roles.
   */
  public static Optional<String> excessInAnyRole(Deployment deployment, PublicKey key) {
    return forEachSigner(deployment, key, signer -> inAnyRole(deployment, signer));
  }

  private static Optional<String> inAnyRole(Deployment deployment, PublicKey key) {
    Intent intent = deployment.intent();
    if (sponsors(intent, key)) {
      return asSponsor(deployment, key);
    }
    PublicKey first = intent.signers().getFirst();
    IntPredicate isJoint =
        purse -> {
          Policy policy = intent.purses().get(purse).policy();
          return policy.threshold() > 1 && policy.keys().contains(first);
        };
    if (first.equals(key)) {
      return Optional.of(
          intent.change().isPresent()
              ? "it replaces the owners of an account that this key signs for"
              : "this key is the caller, so the program speaks for it");
    }
    IntPredicate isOwn =
        purse -> intent.purses().get(purse).policy().keys().contains(key) && !isJoint.test(purse);
    return IntStream.range(0, intent.purses().size()).anyMatch(isOwn)
        ? useOf(deployment, isOwn)
        : Optional.empty();
  }

  private static Optional<String> useOf(Deployment deployment, IntPredicate isOwn) {
    Intent intent = deployment.intent();
    Program program =
        deployment
            .programBytes()
            .filter(bytes -> Hash.of(bytes.array()).equals(intent.program()))
            .map(bytes -> ProgramCodec.decode(bytes.array()))
            .orElse(null);
    if (program == null || program.header().purses().size() != intent.purses().size()) {
      return Optional.of("its program is not attached, so what it draws is unknown");
    }
    // A draw that calls itself fuel counts too: the checker lets it be paid out like any stack.
    for (Header.Draw draw : program.header().draws()) {
      if (isOwn.test(draw.purse())) {
        return Optional.of(
            draw.purse() == 0
                ? "the program draws on payer, which is the sponsor's purse"
                : "a purse that the program draws on is the sponsor's");
      }
    }
    if (intent.isJoint() && isOwn.test(0)) {
      return Optional.of("all who sign own the paying purse, so the program speaks for it");
    }
    // A service or an atomic block may speak for any purse but the payer, with no draw.
    return program.direct() != null && IntStream.range(1, intent.purses().size()).anyMatch(isOwn)
        ? Optional.of("the program can speak for a purse of the sponsor's")
        : Optional.empty();
  }
}
