package tollgate.cli.user;

import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.protocol.Consent;
import tollgate.protocol.Deployment;
import tollgate.protocol.Sponsorship;

/** Keeps a key that pays for another's call from giving more than fuel and deposit. */
final class SponsorLimit {
  @Option(
      names = {"--allow-draws", "--allow-sponsor-draws"},
      description =
          "Let the program draw on, or speak for, a payer who is not the caller, or a key that signs a file.")
  boolean allowsDraws;

  /** {@code isCallers} says that the key was also given as one of the caller's owners. */
  Deployment sign(Deployment deployment, UserKey key, boolean isCallers) {
    if (allowsDraws || !Sponsorship.isSponsor(deployment.intent(), key.publicKey())) {
      return deployment.fundedBy(key);
    }
    requireOnlyFuel(
        isCallers
            ? Sponsorship.excessBesideCalling(deployment, key.publicKey())
            : Sponsorship.excess(deployment, key.publicKey()));
    return deployment.fundedBy(key);
  }

  /** For a file, whose writer chose this key's role. To sign again gives nothing more. */
  Deployment coSign(Deployment deployment, UserKey key, List<PublicKey> meant) {
    if (!deployment.awaitedSigners().contains(key.publicKey())) {
      return deployment.fundedBy(key, deployment.intent().signers());
    }
    requireConsent(deployment, key, meant);
    if (!allowsDraws) {
      requireOnlyFuel(Sponsorship.excessInAnyRole(deployment, key.publicKey()));
    }
    return deployment.fundedBy(key, meant);
  }

  static Deployment sponsor(Deployment deployment, UserKey key, List<PublicKey> meant) {
    requireOnlyFuel(Sponsorship.excess(deployment, key.publicKey()));
    requireConsent(deployment, key, meant);
    return deployment.fundedBy(key, meant);
  }

  private static void requireConsent(Deployment deployment, UserKey key, List<PublicKey> meant) {
    Optional<String> excess = Consent.excess(deployment, key.publicKey(), meant);
    if (excess.isPresent()) {
      throw Failure.of("signs-for-another", excess.get())
          .explained(
              "Nothing was signed. To see for whom each key signs, leave --key out. If you mean them all, give a --key for each: an account's file, or the key's own.");
    }
  }

  /** For a file whose deposit nothing bounds, before its new signatures are saved. */
  void checkUnknownDeposit(Deployment before, Deployment signed) {
    boolean hasPayerSigned =
        before.awaitedSigners().stream()
            .filter(it -> !signed.awaitedSigners().contains(it))
            .flatMap(it -> signed.intent().signersBehind(it).stream())
            .anyMatch(signed.intent().purses().getFirst().policy().keys()::contains);
    if (hasPayerSigned && !allowsDraws) {
      throw Failure.of(
              "deposit-unknown",
              "this key would pay a deposit that is not known, since the file has no ceiling")
          .explained(
              "Nothing was signed. Give the network's file with --network. For a plain program with imports, a validator must be in reach too.");
    }
  }

  private static void requireOnlyFuel(Optional<String> excess) {
    if (excess.isPresent()) {
      throw Failure.of(
              "sponsor-gives-more", "a sponsor gives only fuel and deposit, but " + excess.get())
          .explained(
              "Nothing was signed. If the deployment is your own, or you mean to give that, sign with --key and --allow-draws. To be sponsored, the user signs first, and the program draws on a `purse wallet`.");
    }
  }
}
