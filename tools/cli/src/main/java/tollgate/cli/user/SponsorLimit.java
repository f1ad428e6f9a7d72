package tollgate.cli.user;

import java.util.Optional;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.crypto.SigningKey;
import tollgate.protocol.Deployment;
import tollgate.protocol.Sponsorship;

/** Keeps a key that pays for another's call from giving more than fuel and deposit. */
final class SponsorLimit {
  @Option(
      names = "--allow-sponsor-draws",
      description = "Let the program draw on the purses of a payer who is not the caller.")
  boolean allowsDraws;

  Deployment sign(Deployment deployment, SigningKey key) {
    return !allowsDraws && Sponsorship.isSponsor(deployment.intent(), key.publicKey())
        ? sponsor(deployment, key)
        : deployment.fundedBy(key);
  }

  static Deployment sponsor(Deployment deployment, SigningKey key) {
    Optional<String> excess = Sponsorship.excess(deployment, key.publicKey());
    if (excess.isPresent()) {
      throw Failure.of(
              "sponsor-gives-more", "a sponsor gives only fuel and deposit, but " + excess.get())
          .explained(
              "Nothing was signed. The user should sign first, and the program should declare `purse wallet` and draw on that. To give more, sign with --key and --allow-sponsor-draws.");
    }
    return deployment.fundedBy(key);
  }
}
