package tollgate.client;

import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.PublicKey;

/**
 * Witnesses for a read that is too frequent to put to a third of a large committee. The members are
 * drawn in a random order. The first twelve are enough, and each that is passed over, for whatever
 * reason, takes three more. So liars gain nothing by answering first: see
 * journal/witnesses-by-lot.md for the odds.
 */
final class Sample implements Witnesses {
  private static final int SIZE = 12;
  private static final int MORE_PER_MISS = 3;

  private final IntSupplier sure;
  private final Supplier<List<PublicKey>> draw;
  private @Nullable List<PublicKey> drawn;

  /** It draws when first asked, by when the committee is known. */
  Sample(IntSupplier sure, Supplier<List<PublicKey>> draw) {
    this.sure = sure;
    this.draw = draw;
  }

  @Override
  public int sure() {
    return sure.getAsInt();
  }

  @Override
  public int fewest() {
    return Math.min(SIZE, sure());
  }

  @Override
  public int missing(Set<PublicKey> alike) {
    int lead = 0;
    for (PublicKey member : drawn()) {
      lead += alike.contains(member) ? 1 : -MORE_PER_MISS;
      if (lead == SIZE) {
        return 0;
      }
    }
    // Half as many again reach a third of any committee in a few round trips.
    int more = alike.size() < SIZE ? SIZE - alike.size() : alike.size() / 2;
    return Math.min(more, Witnesses.super.missing(alike));
  }

  @Override
  public List<PublicKey> drawn() {
    if (drawn == null) {
      drawn = sure() > SIZE ? draw.get() : List.of();
    }
    return drawn;
  }
}
