package tollgate.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;

/**
 * Whether a signature counts only for those for whom it is meant. One key may sign for itself and
 * for several accounts, and whoever wrote the deployment chose for which.
 */
public final class Consent {
  private Consent() {}

  /**
   * For whom else a key would sign, if anyone. It may sign for one account that is not named, as
   * its owner or guardian, and then give no more of its own than fuel and deposit.
   *
   * @param meant the key itself, or the names of the accounts as whose owner it is given
   */
  public static Optional<String> excess(
      Deployment deployment, PublicKey key, Collection<PublicKey> meant) {
    Intent intent = deployment.intent();
    List<PublicKey> all = intent.signersBehind(key);
    boolean mayCountForOneMore =
        all.size() == 1 || Sponsorship.excessBesideCalling(deployment, key).isEmpty();
    List<PublicKey> others = all.stream().filter(it -> !meant.contains(it)).toList();
    if (others.size() == 1
        && mayCountForOneMore
        && (all.size() == 1 || others.getFirst().equals(intent.signers().getFirst()))
        && isSignedThrough(intent, others.getFirst(), meant)) {
      return Optional.empty();
    }
    return others.stream()
        .findFirst()
        .map(
            it ->
                "key %s would sign for %s, which was not named"
                    .formatted(key.toText(), TextForm.ADDRESS.format(Purse.of(it).address())));
  }

  private static boolean isSignedThrough(
      Intent intent, PublicKey signer, Collection<PublicKey> owners) {
    return intent
        .clauses()
        .seatsBehind(signer, intent.approversOf(intent.signers().indexOf(signer)))
        .stream()
        .anyMatch(it -> owners.contains(it.name()));
  }
}
