package tollgate.validator.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The heights that a validator keeps.
 *
 * @param spans rising, with a gap between each and the next
 */
public record Coverage(List<Span> spans) {
  public static final Coverage NONE = new Coverage(List.of());

  /** The span that reaches the present. */
  public Span newest() {
    return spans.isEmpty() ? Span.NONE : spans.getLast();
  }

  /** The lowest height that is kept, or 0 if none is. */
  public long low() {
    return spans.isEmpty() ? 0 : spans.getFirst().low();
  }

  public long high() {
    return newest().high();
  }

  public long bytes() {
    return spans.stream().mapToLong(Span::bytes).sum();
  }

  /** Whether every receipt since the genesis is here. */
  public boolean isWhole() {
    return spans.size() == 1 && low() <= 1;
  }

  public Optional<Span> spanAt(long height) {
    return spans.stream().filter(span -> span.holds(height)).findFirst();
  }

  /** The gap that a height is in, which may be all that lies under the oldest span. */
  public Optional<Gap> gapAt(long height) {
    return spans.stream()
        .filter(span -> span.high() >= height)
        .findFirst()
        .filter(span -> span.low() > height)
        .map(this::gapUnder);
  }

  boolean isTopOfGap(long height) {
    return spans.stream().anyMatch(span -> span.low() == height + 1);
  }

  /** The gaps between spans, rising. */
  public List<Gap> gaps() {
    return spans.stream().skip(1).map(this::gapUnder).toList();
  }

  Gap gapUnder(Span span) {
    int index = spans.indexOf(span);
    return new Gap(index == 0 ? 0 : spans.get(index - 1).high() + 1, span.low() - 1);
  }

  /** These heights and some that were not among them. */
  Coverage with(Span added) {
    List<Span> joined = new ArrayList<>();
    Span grown = added;
    for (Span span : spans) {
      if (added.touches(span.low()) || added.touches(span.high())) {
        grown = grown.with(span);
      } else {
        joined.add(span);
      }
    }
    joined.add(grown);
    joined.sort(Comparator.comparingLong(Span::low));
    return new Coverage(List.copyOf(joined));
  }
}
