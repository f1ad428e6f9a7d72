package tollgate.cli.user;

import java.io.IOException;
import java.time.Instant;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.ReceiptText;
import tollgate.client.Subject;
import tollgate.codec.Hash;
import tollgate.protocol.AssetFlow;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.schema.Json;

/** The purse or published name whose receipts a command lists. */
final class About {
  @Parameters(paramLabel = "ADDRESS", description = References.ADDRESS_HELP)
  String purse;

  @Option(
      names = "--name",
      paramLabel = "LABEL",
      description = "Not the purse, but a name that was published under this address.")
  @Nullable String label;

  Hash address() throws IOException {
    return References.address(purse);
  }

  Subject subject(Hash address) {
    return label == null ? Subject.purse(address) : Subject.name(new Name(address, label));
  }

  /** A receipt in brief: what it did to the purse, and what it had to say. */
  String summarize(Receipt receipt, Hash address, Session session) {
    String moved = signed(receipt.movements().tokens().changes().getOrDefault(address, 0L));
    StringJoiner lines = new StringJoiner("\n");
    lines.add(
        "%-24s  height %-7s %-9s %s  %s"
            .formatted(
                Instant.ofEpochMilli(receipt.timeMs()),
                receipt.height(),
                Json.word(receipt.status()),
                receipt.id(),
                label == null ? moved : "")
            .stripTrailing());
    for (AssetFlow flow : receipt.movements().assets()) {
      long change = flow.changes().getOrDefault(address, 0L);
      if (label == null && change != 0) {
        lines.add(
            ReceiptText.row(
                "asset", signed(change) + " of " + AssetNames.shown(flow.asset(), session)));
      }
    }
    receipt.references().stream()
        .filter(it -> label != null || address.equals(it.payee()) || address.equals(it.payer()))
        .forEach(it -> lines.add(ReceiptText.describe(it)));
    Refusal refusal = receipt.refusal();
    if (refusal != null) {
      lines.add(ReceiptText.row("why", ReceiptText.why(refusal)));
    }
    ReceiptText.events(receipt.effects(), event -> label != null || event.topic().equals(address))
        .forEach(lines::add);
    receipt.effects().output().forEach(line -> lines.add(ReceiptText.row("output", line)));
    return lines.toString();
  }

  private static String signed(long change) {
    return (change > 0 ? "+" : "") + ReceiptText.count(change);
  }
}
