package tollgate.validator.execution;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.Votes;
import tollgate.host.Disk;

/**
 * A certificate that contradicts our own result.
 *
 * @param suspects our cuts since the last that agreed, up to the certificate's height
 */
public record Drift(Votes certified, List<Executed> suspects) {
  private static final String PREFIX = "drift-";
  private static final int FILES_MAX = 16;
  private static final int CUTS_SHOWN_MAX = 64;

  public long height() {
    return certified.ballot().number();
  }

  public String fileName() {
    return String.format(Locale.ROOT, "%s%016d.txt", PREFIX, height());
  }

  public String summary() {
    return "DRIFT at height %d: a quorum certified checkpoint %s, but this validator computed %s"
        .formatted(height(), certified.ballot().digest(), suspects.getLast().checkpoint().hash());
  }

  /** Writes what went in and what came out, as text for a person, and keeps the newest few. */
  public void keepEvidence(Disk disk) {
    try (Disk.File file = disk.open(fileName())) {
      file.truncate(0);
      file.append(report().getBytes(StandardCharsets.UTF_8));
      file.sync();
    }
    List<String> kept = disk.names().stream().filter(name -> name.startsWith(PREFIX)).toList();
    kept.subList(0, Math.max(0, kept.size() - FILES_MAX)).forEach(disk::delete);
    disk.syncNames();
  }

  /** With the invalid ones. */
  private static List<byte[]> entriesOf(CheckedBlock block) {
    return block.count() == 0
        ? List.of()
        : Decoder.whole(block.entries().source(), Payload::decode);
  }

  private String report() {
    HexFormat hex = HexFormat.of();
    StringBuilder text = new StringBuilder(summary());
    text.append("\ncertificate ").append(hex.formatHex(certified.encode(new Encoder()).toArray()));
    text.append("\nlast agreed ").append(suspects.getFirst().previous());
    for (Executed cut : suspects.subList(0, Math.min(suspects.size(), CUTS_SHOWN_MAX))) {
      text.append("\n\ncomputed ").append(cut.checkpoint());
      for (CheckedBlock block : cut.blocks()) {
        for (byte[] entry : entriesOf(block)) {
          text.append("\nlane ").append(block.lane()).append(' ').append(hex.formatHex(entry));
        }
      }
      cut.applied().receipts().forEach(receipt -> text.append('\n').append(receipt));
    }
    return text.append('\n').toString();
  }
}
