package tollgate.protocol;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/** The addresses of an intent's signers and purses, in its order, hashed once. */
public record Parties(List<Hash> signers, List<Hash> purses) {
  public static Parties of(Intent intent) {
    PublicKey key = intent.signers().get(0);
    Purse paying = intent.purses().get(0);
    boolean isOwn = paying.policy().isOwnedBy(key);
    Hash policy = (isOwn ? paying.policy() : Policy.ownedBy(key)).hash();
    Hash caller = Purse.address(policy, "");
    Hash payer = caller;
    if (!isOwn || !paying.isMain()) {
      payer = isOwn ? Purse.address(policy, paying.label()) : paying.address();
    }
    return of(intent, caller, List.of(payer));
  }

  /** Given the first signer, and the first few purses. Most intents have no other. */
  static Parties of(Intent intent, Hash caller, List<Hash> known) {
    List<PublicKey> keys = intent.signers();
    List<Hash> signers = keys.size() == 1 ? List.of(caller) : signersOf(keys, caller);
    List<Purse> named = intent.purses();
    if (named.size() == known.size()) {
      return new Parties(signers, known);
    }
    Hash[] purses = known.toArray(new Hash[named.size()]);
    for (int i = known.size(); i < purses.length; i++) {
      Purse purse = named.get(i);
      int owner = purse.isMain() ? keys.indexOf(purse.policy().keys().get(0)) : -1;
      if (owner >= 0) {
        purses[i] = signers.get(owner);
      } else {
        purses[i] = purse.equals(named.get(i - 1)) ? purses[i - 1] : purse.address();
      }
    }
    return new Parties(signers, List.of(purses));
  }

  private static List<Hash> signersOf(List<PublicKey> keys, Hash caller) {
    Hash[] signers = new Hash[keys.size()];
    signers[0] = caller;
    for (int i = 1; i < signers.length; i++) {
      signers[i] = Purse.of(keys.get(i)).address();
    }
    return List.of(signers);
  }

  public Hash caller() {
    return signers.getFirst();
  }

  public Hash payer() {
    return purses.getFirst();
  }
}
