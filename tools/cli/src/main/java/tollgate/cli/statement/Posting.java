package tollgate.cli.statement;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Item;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Reference;
import tollgate.schema.Json;

/**
 * What one receipt did to one purse.
 *
 * @param contracts see {@link Contracts}. Null if they are not known
 * @param items those that add come first, so a running balance never dips below both of its ends
 */
record Posting(
    Hash id,
    long height,
    long timeMs,
    String status,
    @Nullable List<Name> contracts,
    List<Item> items,
    List<Reference> references) {
  private static final Item.Kind[] KINDS = Item.Kind.values();

  static Posting of(Receipt receipt, Contracts contracts, Hash purse) {
    List<Item> items =
        receipt.items().stream()
            .filter(it -> it.purse().equals(purse))
            .sorted(Comparator.comparing(it -> it.amount() < 0))
            .toList();
    return new Posting(
        receipt.id(),
        receipt.height(),
        receipt.timeMs(),
        Json.word(receipt.status()),
        contracts.of(receipt).orElse(null),
        items,
        receipt.references().stream().filter(it -> items.stream().anyMatch(it::concerns)).toList());
  }

  static Posting decode(Decoder in) {
    return new Posting(
        in.hash(),
        in.nat(),
        in.nat(),
        in.text(in.remaining()),
        in.bool() ? in.list(in.remaining(), Name::decode) : null,
        in.list(
            in.remaining(),
            _ ->
                new Item(
                    in.hash(),
                    in.hash(),
                    in.tag(KINDS),
                    in.signed(),
                    in.bool() ? in.hash() : null)),
        in.list(in.remaining(), Posting::decodeReference));
  }

  private static Reference decodeReference(Decoder in) {
    return new Reference(
        in.hash(),
        in.hash(),
        in.nat(),
        in.text(in.remaining()),
        in.hash(),
        in.bool() ? in.hash() : null);
  }

  private static void encodeReference(Reference it, Encoder out) {
    Hash payer = it.payer();
    out.hash(it.payee()).hash(it.asset()).nat(it.amount()).text(it.text()).hash(it.emitter());
    out.bool(payer != null);
    if (payer != null) {
      out.hash(payer);
    }
  }

  void encode(Encoder out) {
    out.hash(id).nat(height).nat(timeMs).text(status).bool(contracts != null);
    if (contracts != null) {
      out.list(contracts, Name::encode);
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
    out.list(references, Posting::encodeReference);
  }
}
