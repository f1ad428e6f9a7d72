package tollgate.protocol;

import java.util.List;
import tollgate.codec.Hash;

/** The addresses of an intent's signers and purses, in its order, hashed once. */
public record Parties(List<Hash> signers, List<Hash> purses) {
  public static Parties of(Intent intent) {
    Hash[] signers = new Hash[intent.signers().size()];
    for (int i = 0; i < signers.length; i++) {
      signers[i] = Purse.of(intent.signers().get(i)).address();
    }
    Hash[] purses = new Hash[intent.purses().size()];
    for (int i = 0; i < purses.length; i++) {
      Purse purse = intent.purses().get(i);
      int owner = purse.isMain() ? intent.signers().indexOf(purse.policy().keys().getFirst()) : -1;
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
