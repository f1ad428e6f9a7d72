package tollgate.cli.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.protocol.Item;
import tollgate.protocol.Receipt;
import tollgate.schema.Json;

/**
 * What one receipt did to one purse.
 *
 * @param contract the first name that its deployment imported, published or heard from, or empty.
 *     Null if that is not known
 */
record Posting(
    Hash id, long height, long timeMs, String status, @Nullable String contract, List<Item> items) {
  private static final Item.Kind[] KINDS = Item.Kind.values();

  /** A follow-up lists none of its deployment's names, so those come from the {@code origin}. */
  static Posting of(Receipt receipt, Receipt origin, Hash purse) {
    return new Posting(
        receipt.id(),
        receipt.height(),
        receipt.timeMs(),
        Json.word(receipt.status()),
        origin.effects().names().stream()
            .findFirst()
            .map(it -> TextForm.ADDRESS.format(it.publisher()) + "/" + it.label())
            .orElse(origin.status() == Receipt.Status.FOLLOW_UP ? null : ""),
        receipt.items().stream().filter(it -> it.purse().equals(purse)).toList());
  }

  static Posting decode(Decoder in) {
    return new Posting(
        in.hash(),
        in.nat(),
        in.nat(),
        in.text(in.remaining()),
        in.bool() ? in.text(in.remaining()) : null,
        in.list(
            in.remaining(),
            _ ->
                new Item(
                    in.hash(),
                    in.hash(),
                    in.tag(KINDS),
                    in.signed(),
                    in.bool() ? in.hash() : null)));
  }

  void encode(Encoder out) {
    out.hash(id).nat(height).nat(timeMs).text(status).bool(contract != null);
    if (contract != null) {
      out.text(contract);
    }
    out.nat(items.size());
    for (Item item : items) {
      Hash other = item.counterparty();
      out.hash(item.purse()).hash(item.asset()).tag(item.kind()).signed(item.amount());
      out.bool(other != null);
      if (other != null) {
        out.hash(other);
      }
    }
  }
}
