package tollgate.client;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.MalformedException;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.protocol.Intent;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;

/** An account, and those of its owners' keys that are at hand. */
public record Signatory(Owners owners, List<SigningKey> keys) {
  public Signatory {
    keys = List.copyOf(keys);
    for (SigningKey key : keys) {
      if (owners.find(key.publicKey()).isEmpty()) {
        throw new MalformedException(
            "key " + key.publicKey().toText() + " is no owner of that account");
      }
    }
  }

  /** A key that signs for itself. */
  public static Signatory of(SigningKey key) {
    return new Signatory(Owners.first(key.publicKey()), List.of(key));
  }

  /** It stands for the account as a signer, and in purses. */
  public PublicKey name() {
    return owners.name();
  }

  /** Whether enough keys are at hand. */
  public boolean isComplete() {
    return keys.stream().map(SigningKey::publicKey).distinct().count() >= owners.threshold();
  }

  /**
   * Lists as many of its owners as must sign: those at hand, then those that are {@code willing},
   * then any.
   */
  public Intent approving(Intent intent, Collection<PublicKey> willing) {
    return intent.approvedBy(
        name(),
        Stream.of(
                keys.stream().map(SigningKey::publicKey),
                willing.stream(),
                owners.keys().stream().map(Owner::key))
            .flatMap(it -> it)
            .distinct()
            .flatMap(key -> owners.find(key).stream())
            .limit(owners.threshold())
            .toList());
  }
}
