package tollgate.protocol;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/** Finds owners for whom no key could sign, since they are owned only by each other. */
final class Circles {
  /** No one pays for this search. What lies past so many accounts is taken to have its keys. */
  private static final int ACCOUNTS_MAX = 32;

  private final Function<Hash, Optional<Owners>> replaced;
  private final Set<PublicKey> above = new HashSet<>();
  private int read;

  private Circles(Function<Hash, Optional<Owners>> replaced) {
    this.replaced = replaced;
  }

  static Optional<String> lackIn(Owners next, Function<Hash, Optional<Owners>> replaced) {
    return new Circles(replaced).canSign(next)
        ? Optional.empty()
        : Optional.of("its new owners are owned by it in turn, so no key could sign for it");
  }

  private boolean canSign(Owners owners) {
    above.add(owners.name());
    int lacking = owners.threshold();
    for (Owner owner : owners.keys()) {
      if (lacking > 0 && (owner.key().equals(owners.name()) || canSign(owner.key()))) {
        lacking--;
      }
    }
    above.remove(owners.name());
    return lacking == 0;
  }

  private boolean canSign(PublicKey name) {
    return !above.contains(name)
        && (++read > ACCOUNTS_MAX
            || replaced.apply(Purse.of(name).address()).map(this::canSign).orElse(true));
  }
}
