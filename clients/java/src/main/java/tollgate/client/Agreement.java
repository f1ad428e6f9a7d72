package tollgate.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.PublicKey;

/** Takes the first answer that enough validators give alike. */
final class Agreement<T> implements Tally<T> {
  private final Witnesses witnesses;
  private final Function<T, ?> gist;
  private final BinaryOperator<T> choose;
  private final Map<Object, Set<PublicKey>> sayers = new HashMap<>();
  private final Map<Object, T> chosen = new HashMap<>();
  private @Nullable T leading;
  private Set<PublicKey> leaders = Set.of();
  private boolean awaitsEveryone;
  private boolean isProved;

  /** Two answers are alike if they have the same {@code gist}. */
  Agreement(Witnesses witnesses, Function<T, ?> gist) {
    this(witnesses, gist, (_, later) -> later);
  }

  /** {@code choose} says which of two answers that are alike is given. */
  Agreement(Witnesses witnesses, Function<T, ?> gist, BinaryOperator<T> choose) {
    this.witnesses = witnesses;
    this.gist = gist;
    this.choose = choose;
  }

  static <T> Agreement<T> ofProof() {
    Agreement<T> one = ofOne();
    one.isProved = true;
    return one;
  }

  /** A reader of cuts cannot go on without the next, so it loses nothing by waiting for it. */
  static <T> Agreement<T> ofCuts() {
    Agreement<T> one = ofProof();
    one.awaitsEveryone = true;
    return one;
  }

  @Override
  public Witnesses witnesses() {
    return witnesses;
  }

  @Override
  public boolean awaitsEveryone() {
    return awaitsEveryone;
  }

  @Override
  public boolean isProved() {
    return isProved;
  }

  /** For an answer that is known to be one validator's word. */
  static <T> Agreement<T> ofOne() {
    return new Agreement<>(() -> 1, _ -> true);
  }

  @Override
  public boolean asksAgain() {
    return sayers.size() > 1;
  }

  @Override
  public void hear(PublicKey validator, T answer) {
    Object said = gist.apply(answer);
    T best = chosen.merge(said, answer, choose);
    Set<PublicKey> alike = sayers.computeIfAbsent(said, _ -> new HashSet<>());
    alike.add(validator);
    if (alike.size() > leaders.size() || witnesses.missing(alike) == 0) {
      leading = best;
      leaders = Set.copyOf(alike);
    }
  }

  @Override
  public int wanted() {
    int missing = witnesses.missing(leaders);
    // An answer that changes with each cut is alike only from those who are asked together.
    return missing > 0 && asksAgain() ? missing + witnesses.fewest() + 1 : missing;
  }

  @Override
  public Optional<T> verdict(boolean haveOthersPruned) {
    return Optional.ofNullable(wanted() == 0 ? leading : null);
  }
}
