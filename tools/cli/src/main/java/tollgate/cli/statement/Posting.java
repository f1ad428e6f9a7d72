package tollgate.cli.statement;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Booking;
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
    List<Booking> bookings) {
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
        Booking.of(receipt).stream()
            .filter(it -> purse.equals(it.reference().payee()) || purse.equals(it.from()))
            .toList());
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
            _ -> new Item(in.hash(), in.hash(), in.tag(KINDS), in.signed(), decodePurse(in))),
        in.list(in.remaining(), Posting::decodeBooking));
  }

  private static Booking decodeBooking(Decoder in) {
    return new Booking(
        new Reference(
            in.hash(), in.hash(), in.nat(), in.text(in.remaining()), in.hash(), decodePurse(in)),
        decodePurse(in));
  }

  private static void encodeBooking(Booking booking, Encoder out) {
    Reference it = booking.reference();
    out.hash(it.payee()).hash(it.asset()).nat(it.amount()).text(it.text()).hash(it.emitter());
    encodePurse(it.payer(), out);
    encodePurse(booking.from(), out);
  }

  private static @Nullable Hash decodePurse(Decoder in) {
    return in.bool() ? in.hash() : null;
  }

  private static void encodePurse(@Nullable Hash purse, Encoder out) {
    out.bool(purse != null);
    if (purse != null) {
      out.hash(purse);
    }
  }

  void encode(Encoder out) {
    out.hash(id).nat(height).nat(timeMs).text(status).bool(contracts != null);
    if (contracts != null) {
      out.list(contracts, Name::encode);
    }
    out.nat(items.size());
    for (Item item : items) {
      out.hash(item.purse()).hash(item.asset()).tag(item.kind()).signed(item.amount());
      encodePurse(item.counterparty(), out);
    }
    out.list(bookings, Posting::encodeBooking);
  }
}
