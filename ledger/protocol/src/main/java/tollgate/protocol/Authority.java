package tollgate.protocol;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;

/**
 * Whether the keys that sign an intent may do so for its signers. Unlike {@link Authorized}, this
 * depends on the state, so the answer can change either way while a window is open.
 */
public final class Authority {
  private Authority() {}

  /**
   * Why they may not, if so.
   *
   * @param replaced gives the owners behind a signer's address, unless it has its first key
   */
  public static Optional<String> lackIn(
      Intent intent, Parties parties, Function<Hash, Optional<Owners>> replaced) {
    for (int i = 0; i < intent.signers().size(); i++) {
      Hash address = parties.signers().get(i);
      Optional<Owners> found = replaced.apply(address);
      if (found.isEmpty() && !intent.concernsOwners()) {
        continue;
      }
      Owners owners = found.orElse(Owners.first(intent.signers().get(i)));
      List<Owner> approvers = intent.approversOf(i);
      for (Owner approver : approvers) {
        if (!owners.keys().contains(approver)) {
          return lack(address, "key " + approver.key().toText() + " does not sign for it now");
        }
      }
      if (approvers.size() < owners.threshold()) {
        return lack(address, owners.threshold() + " of its owners must sign");
      }
      if (i == 0 && intent.change().filter(next -> !next.follow(owners)).isPresent()) {
        return lack(address, "its owners are not those that this would replace");
      }
    }
    return Optional.empty();
  }

  private static Optional<String> lack(Hash address, String why) {
    return Optional.of("account " + TextForm.ADDRESS.format(address) + ": " + why);
  }
}
