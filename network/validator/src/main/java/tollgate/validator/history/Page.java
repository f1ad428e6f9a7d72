package tollgate.validator.history;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.CertifiedReceipt;

/**
 * Some of the receipts about a topic. A page may be short, or empty, and still not be the last.
 *
 * @param next where to go on from, or none if the search reached the end of what is kept
 * @param retained what was there to search; anything older has been pruned
 */
public record Page(List<Item> items, @Nullable Cursor next, Span retained) {
  public static final int ITEMS_MAX = 1000;

  public record Item(Cursor cursor, CertifiedReceipt receipt) {}
}
