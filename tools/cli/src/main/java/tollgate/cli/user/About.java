package tollgate.cli.user;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.ReceiptText;
import tollgate.client.Subject;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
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
  String summarize(Receipt receipt, Hash address) {
    long change =
        sum(receipt.movements().credits(), address) - sum(receipt.movements().debits(), address);
    String moved = (change > 0 ? "+" : "") + ReceiptText.count(change);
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
    Refusal refusal = receipt.refusal();
    if (refusal != null) {
      lines.add(ReceiptText.row("why", refusal.message()));
    }
    ReceiptText.events(receipt.effects(), event -> label != null || event.topic().equals(address))
        .forEach(lines::add);
    receipt.effects().output().forEach(line -> lines.add(ReceiptText.row("output", line)));
    return lines.toString();
  }

  private static long sum(List<Amount> amounts, Hash address) {
    return amounts.stream().filter(a -> a.purse().equals(address)).mapToLong(Amount::tokens).sum();
  }
}
