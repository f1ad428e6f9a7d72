package tollgate.cli.statement;

import java.util.List;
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
 * @param contract the first name that it imported, published or heard from, or empty
 */
record Posting(
    Hash id, long height, long timeMs, String status, String contract, List<Item> items) {
  private static final Item.Kind[] KINDS = Item.Kind.values();

  static Posting of(Receipt receipt, Hash purse) {
    return new Posting(
        receipt.id(),
        receipt.height(),
        receipt.timeMs(),
        Json.word(receipt.status()),
        receipt.effects().names().stream()
            .findFirst()
            .map(it -> TextForm.ADDRESS.format(it.publisher()) + "/" + it.label())
            .orElse(""),
        receipt.items().stream().filter(it -> it.purse().equals(purse)).toList());
  }

  static Posting decode(Decoder in) {
    return new Posting(
        in.hash(),
        in.nat(),
        in.nat(),
        in.text(in.remaining()),
        in.text(in.remaining()),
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
    out.hash(id).nat(height).nat(timeMs).text(status).text(contract).nat(items.size());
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
