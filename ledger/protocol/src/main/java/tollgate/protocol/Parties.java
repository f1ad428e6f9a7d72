package tollgate.protocol;

import java.util.List;
import tollgate.codec.Hash;

/** The addresses of an intent's signers and purses, in its order, hashed once. */
public record Parties(List<Hash> signers, List<Hash> purses) {
  public static Parties of(Intent intent) {
    return new Parties(
        intent.signers().stream().map(key -> Purse.of(key).address()).toList(),
        intent.purses().stream().map(Purse::address).toList());
  }

  public Hash caller() {
    return signers.getFirst();
  }

  public Hash payer() {
    return purses.getFirst();
  }
}
