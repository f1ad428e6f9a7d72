package tollgate.cli.statement;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.protocol.Booking;
import tollgate.protocol.Item;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.protocol.Reference;
import tollgate.schema.Json;

/**
 * A statement's CSV. What strangers chose, a label, an asset's name or a reference, comes after who
 * chose it. So no cell begins with their text, and none can be read as a formula, number or date.
 */
final class Sheet {
  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180
          .builder()
          .setQuoteMode(QuoteMode.NON_NUMERIC)
          .setHeader(
              "time,height,receipt,status,asset,asset_id,kind,amount,balance,counterparty,contract,note,reference"
                  .split(","))
          .get();

  /**
   * Where the separator is a semicolon or a tab, one would begin a cell. And a file in ASCII reads
   * the same in every code page. A bar parts the names in a cell.
   */
  private static final Pattern UNSAFE = Pattern.compile("[^ -~]|[;|\\\\]");

  private final CSVPrinter printer;
  private final Function<Hash, String> nameOf;

  Sheet(Appendable out, Function<Hash, String> nameOf) throws IOException {
    this.printer = new CSVPrinter(out, FORMAT);
    this.nameOf = nameOf;
  }

  void item(Posting posting, Item item, long balance) throws IOException {
    StringJoiner cell = new StringJoiner(" | ");
    for (Booking it : posting.bookings()) {
      if (it.isOn(item)) {
        cell.add(shown(it.reference(), Math.abs(item.amount())));
      }
    }
    row(posting, item.asset(), item, balance, cell.length() == 0 ? null : cell.toString());
  }

  /** A row for a reference to the purse that is on none of its payments. */
  void unplaced(Posting posting, Reference reference, long balance) throws IOException {
    row(posting, reference.asset(), null, balance, shown(reference, 0));
  }

  private void row(
      Posting posting, Hash asset, @Nullable Item item, long balance, @Nullable String references)
      throws IOException {
    List<Name> contracts = posting.contracts();
    Hash other = item == null ? null : item.counterparty();
    printer.printRecord(
        Instant.ofEpochMilli(posting.timeMs()),
        posting.height(),
        posting.id(),
        posting.status(),
        name(asset),
        id(asset),
        item == null ? "reference" : Json.word(item.kind()),
        item == null ? 0 : item.amount(),
        balance,
        other == null ? null : TextForm.ADDRESS.format(other),
        contracts == null ? null : listed(contracts),
        contracts == null ? "the receipt or program that names its contract is pruned" : null,
        references);
  }

  private static String shown(Reference it, long rowAmount) {
    String giver = it.payer() == null ? "deployment " + it.emitter() : "payer";
    String part = it.amount() == rowAmount ? "" : " for " + it.amount();
    return giver + part + ": " + escaped(it.text());
  }

  /** A row that moves nothing. */
  void mark(String kind, @Nullable Instant time, Hash asset, @Nullable Long balance, String note)
      throws IOException {
    printer.printRecord(
        time,
        null,
        null,
        null,
        name(asset),
        id(asset),
        kind,
        null,
        balance,
        null,
        null,
        note,
        null);
  }

  private String name(Hash asset) {
    return asset.equals(Movements.TOKEN) ? "token" : escaped(nameOf.apply(asset));
  }

  /** The token's is all zeros, which would become a number. */
  private static @Nullable Hash id(Hash asset) {
    return asset.equals(Movements.TOKEN) ? null : asset;
  }

  private static String listed(List<Name> names) {
    return names.stream()
        .map(it -> TextForm.ADDRESS.format(it.publisher()) + "/" + escaped(it.label()))
        .collect(Collectors.joining(" | "));
  }

  private static String escaped(String text) {
    return UNSAFE.matcher(text).replaceAll(it -> "\\\\u{%X}".formatted(it.group().codePointAt(0)));
  }
}
