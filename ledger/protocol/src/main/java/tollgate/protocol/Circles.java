package tollgate.protocol;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import tollgate.crypto.PublicKey;

/**
 * Keeps accounts from being owned only by each other. If keys can sign for every account, and for
 * one account's next owners without it, then they can for every account afterwards. So each change
 * is judged when it runs, by all that came before it. See journal/replacing-keys.md.
 */
public final class Circles {
  /**
   * The names that are looked up behind each owner: as many as a deployment has seats and
   * signatures. No owner can use up another's.
   */
  private static final int NAMES_MAX = Seat.COUNT_MAX + Intent.SIGNERS_MAX;

  private final Function<PublicKey, Optional<Owners>> replaced;
  private final Set<PublicKey> above = new HashSet<>();
  private int namesLeft;

  private Circles(Function<PublicKey, Optional<Owners>> replaced) {
    this.replaced = replaced;
  }

  /**
   * Why an account may not pass to these owners, if so.
   *
   * @param replaced gives the owners behind a name, unless it has its first key
   */
  public static Optional<String> lackIn(
      Owners next, Function<PublicKey, Optional<Owners>> replaced) {
    Owners present = replaced.apply(next.name()).orElse(Owners.first(next.name()));
    boolean takesNothingAway =
        next.threshold() <= present.threshold() && next.keys().containsAll(present.keys());
    return takesNothingAway || new Circles(replaced).canSign(next)
        ? Optional.empty()
        : Optional.of(
            "no key could sign for the account: its new owners are owned by it in turn, or through too many others");
  }

  private boolean canSign(Owners owners) {
    above.add(owners.name());
    int lacking = owners.threshold();
    for (Owner owner : owners.keys()) {
      namesLeft = above.size() == 1 ? NAMES_MAX : namesLeft;
      if (lacking > 0 && (owner.key().equals(owners.name()) || canSign(owner.key()))) {
        lacking--;
      }
    }
    above.remove(owners.name());
    return lacking == 0;
  }

  private boolean canSign(PublicKey name) {
    return !above.contains(name)
        && namesLeft-- > 0
        && replaced.apply(name).map(this::canSign).orElse(true);
  }
}
