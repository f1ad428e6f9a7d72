package tollgate.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.PublicKey;

/**
 * Takes the first answer that enough validators give alike. They may give it of different moments.
 * Then enough must have given it at or before the one that is taken, and enough at or after, so
 * that it lies between two honest validators' moments.
 */
final class Agreement<T> implements Tally<T> {
  /** When an answer is said to have held. */
  record Moment(long height, long timeMs) {
    Moment(long height) {
      this(height, 0);
    }

    boolean isUpTo(Moment other) {
      return height <= other.height && timeMs <= other.timeMs;
    }
  }

  private record Claim<T>(T answer, Set<PublicKey> sayers) {}

  private final Witnesses witnesses;
  private final Function<T, ?> gist;
  private final BinaryOperator<T> choose;
  private final Map<Object, Map<Moment, Claim<T>>> claims = new HashMap<>();
  private Function<T, Moment> momentOf = _ -> new Moment(0);
  private @Nullable T agreed;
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

  /** For answers that name a moment, and do not prove it. */
  static <T> Agreement<T> dated(
      Witnesses witnesses, Function<T, ?> gist, Function<T, Moment> momentOf) {
    Agreement<T> dated = new Agreement<>(witnesses, gist);
    dated.momentOf = momentOf;
    return dated;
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
    return claims.values().stream().mapToInt(Map::size).sum() > 1;
  }

  @Override
  public void hear(PublicKey validator, T answer) {
    Map<Moment, Claim<T>> alike = claims.computeIfAbsent(gist.apply(answer), _ -> new HashMap<>());
    alike
        .merge(
            momentOf.apply(answer),
            new Claim<>(answer, new HashSet<>()),
            (old, _) -> new Claim<>(choose.apply(old.answer(), answer), old.sayers()))
        .sayers()
        .add(validator);
    Set<PublicKey> all = sayersAmong(alike, _ -> true);
    if (all.size() > leaders.size()) {
      leaders = all;
    }
    alike.forEach(
        (moment, claim) -> {
          if (witnesses.missing(sayersAmong(alike, it -> it.isUpTo(moment))) == 0
              && witnesses.missing(sayersAmong(alike, moment::isUpTo)) == 0) {
            agreed = claim.answer();
          }
        });
  }

  private Set<PublicKey> sayersAmong(Map<Moment, Claim<T>> alike, Predicate<Moment> counts) {
    return alike.entrySet().stream()
        .filter(it -> counts.test(it.getKey()))
        .flatMap(it -> it.getValue().sayers().stream())
        .collect(Collectors.toSet());
  }

  @Override
  public int wanted() {
    if (agreed != null) {
      return 0;
    }
    int missing = witnesses.missing(leaders);
    // An answer that changes with each cut is alike only from those who are asked together.
    return missing == 0 || claims.size() > 1 ? missing + witnesses.fewest() + 1 : missing;
  }

  @Override
  public Optional<T> verdict(boolean haveOthersPruned) {
    return Optional.ofNullable(agreed);
  }
}
