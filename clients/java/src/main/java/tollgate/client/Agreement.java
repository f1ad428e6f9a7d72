package tollgate.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the first answer that enough validators give alike. */
final class Agreement<T> implements Tally<T> {
  private final IntSupplier witnesses;
  private final Function<T, ?> gist;
  private final Map<Object, Integer> counts = new HashMap<>();
  private @Nullable T leading;
  private int leadingCount;

  /** Two answers are alike if they have the same {@code gist}. */
  Agreement(IntSupplier witnesses, Function<T, ?> gist) {
    this.witnesses = witnesses;
    this.gist = gist;
  }

  /** For an answer that proves itself, or that is known to be one validator's word. */
  static <T> Agreement<T> ofOne() {
    return new Agreement<>(() -> 1, _ -> true);
  }

  @Override
  public void hear(T answer) {
    int count = counts.merge(gist.apply(answer), 1, Integer::sum);
    if (count > leadingCount) {
      leading = answer;
      leadingCount = count;
    }
  }

  @Override
  public int wanted() {
    return Math.max(0, witnesses.getAsInt() - leadingCount);
  }

  @Override
  public Optional<T> verdict(boolean haveOthersPruned) {
    return Optional.ofNullable(wanted() == 0 ? leading : null);
  }
}
