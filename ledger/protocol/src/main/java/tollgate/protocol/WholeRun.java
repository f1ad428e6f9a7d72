package tollgate.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tollgate.codec.Hash;

/**
 * Every receipt of one run so far, oldest first. Each has only its own cut's movements and events,
 * and together they have all. That none is left out is checked here.
 */
public record WholeRun(List<Receipt> parts) {
  public WholeRun {
    parts = List.copyOf(parts);
    Require.that(isWhole(parts), "a receipt of the run is missing");
  }

  /** Whether these are a run's first receipt and each that followed it, up to the last of them. */
  public static boolean isWhole(List<Receipt> parts) {
    return !parts.isEmpty()
        && !parts.getFirst().hasEarlier()
        && IntStream.range(1, parts.size()).allMatch(i -> parts.get(i).follows(parts.get(i - 1)));
  }

  public Receipt last() {
    return parts.getLast();
  }

  public List<Amount> debits() {
    return parts.getFirst().movements().debits();
  }

  /** Each purse once, in the order in which they were first credited. */
  public List<Amount> credits() {
    Map<Hash, Long> sums = new LinkedHashMap<>();
    for (Receipt part : parts) {
      part.movements()
          .credits()
          .forEach(each -> sums.merge(each.purse(), each.tokens(), Math::addExact));
    }
    return sums.entrySet().stream().map(sum -> new Amount(sum.getKey(), sum.getValue())).toList();
  }

  /** Each part's. No event, line or fault is in two. */
  public List<Effects> effects() {
    return parts.stream().map(Receipt::effects).toList();
  }
}
