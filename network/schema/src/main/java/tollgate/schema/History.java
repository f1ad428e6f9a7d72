package tollgate.schema;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.protocol.CertifiedReceipt;

/**
 * A page of the receipts about a purse or a published name. Each is proved, but that none was left
 * out is the validator's word.
 *
 * @param cursor where to go on from, on any validator
 * @param more whether the search stopped before the end of what the validator keeps
 */
public record History(List<Item> items, String cursor, boolean more, long retainedFromHeight) {
  public static final int ITEMS_MAX = 200;

  /**
   * More than all the lists of any true answer hold: a page ends after 2.5 MB, and the work of the
   * cut that comes last makes under 1.5 million. A liar's 32 MiB must not become a gigabyte.
   */
  public static final int ANSWER_ITEMS_MAX = 4 << 20;

  private static final int VERSION = 1;
  private static final int CURSOR_BYTES_MAX = 40;

  /** A receipt, and the cursor that leads just past it. */
  public record Item(String cursor, CertifiedReceipt receipt) {
    public Map<String, @Nullable Object> toJson() {
      Map<String, @Nullable Object> json = Shapes.of(receipt);
      json.put("cursor", cursor);
      return json;
    }
  }

  public static History decode(Decoder in) {
    in.version(VERSION, "the history");
    return new History(
        in.list(
            ITEMS_MAX,
            next -> new Item(next.text(CURSOR_BYTES_MAX), CertifiedReceipt.decode(next))),
        in.text(CURSOR_BYTES_MAX),
        in.bool(),
        in.nat());
  }

  public Encoder encode(Encoder out) {
    out.u8(VERSION).list(items, (item, next) -> item.receipt().encode(next.text(item.cursor())));
    return out.text(cursor).bool(more).nat(retainedFromHeight);
  }

  public Object toJson() {
    return toJson(Item::toJson);
  }

  public Object toJson(Function<Item, Object> shape) {
    return Json.object(
        "receipts", Json.each(items, shape),
        "cursor", cursor,
        "more", more,
        "retainedFromHeight", retainedFromHeight);
  }
}
