package tollgate.protocol;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/** The addresses of an intent's signers and purses, in its order, hashed once. */
public record Parties(List<Hash> signers, List<Hash> purses) {
  public static Parties of(Intent intent) {
    return of(intent, intent.purses().getFirst().address());
  }

  /** Given the address of the first purse. Most intents have no other. */
  static Parties of(Intent intent, Hash payer) {
    List<PublicKey> keys = intent.signers();
    List<Purse> named = intent.purses();
    Hash[] signers = new Hash[keys.size()];
    for (int i = 0; i < signers.length; i++) {
      boolean pays = named.getFirst().isMainOf(keys.get(i));
      signers[i] = pays ? payer : Purse.of(keys.get(i)).address();
    }
    Hash[] purses = new Hash[named.size()];
    purses[0] = payer;
    for (int i = 1; i < purses.length; i++) {
      Purse purse = named.get(i);
      int owner = purse.isMain() ? keys.indexOf(purse.policy().keys().getFirst()) : -1;
      purses[i] = owner < 0 ? purse.address() : signers[owner];
    }
    return new Parties(List.of(signers), List.of(purses));
  }

  public Hash caller() {
    return signers.getFirst();
  }

  public Hash payer() {
    return purses.getFirst();
  }
}
