package tollgate.validator.history;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.CertifiedReceipt;

/**
 * Some of the receipts about a subject. A page may be short, or empty, and still not be the last.
 *
 * @param next where to go on from, or none if the search reached the end of what is kept
 * @param kept what there was to search
 * @param lacking present if what lies just past the cursor is not kept, and nothing was searched
 */
public record Page(List<Item> items, @Nullable Cursor next, Coverage kept, @Nullable Gap lacking) {
  public static final int ITEMS_MAX = 1000;

  public record Item(Cursor cursor, CertifiedReceipt receipt) {}
}
