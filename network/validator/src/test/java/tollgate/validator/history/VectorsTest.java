package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;
import tollgate.validator.execution.Payload;
import tollgate.validator.peers.Message;
import tollgate.validator.snapshot.SampleSnapshot;

/**
 * Pins the validator's frames and files. After a deliberate change, raise the format's version and
 * copy {@code target/validator.txt} over {@code vectors/validator.txt}.
 */
class VectorsTest {
  private final List<CutRecord> records = Records.upTo(20).all;
  private final List<String> lines = new ArrayList<>();

  @Test
  void theBytesAreThoseThatWereCommitted() throws IOException {
    lines.add("payload " + Bytes.wrap(Payload.of(List.of(new byte[] {1, 2}, new byte[] {3}))));
    lines.add("record " + Bytes.wrap(records.get(6).encode(new Encoder()).toArray()));
    addFrames();
    addFileHashes();

    Files.write(Path.of("target", "validator.txt"), lines);
    assertThat(lines)
        .isEqualTo(
            Files.readAllLines(
                Path.of(System.getProperty("tollgate.root"), "vectors", "validator.txt")));
  }

  private void addFrames() {
    Bytes some = Bytes.ofText("abc");
    for (Message message :
        List.of(
            new Message.Offers(List.of(1200L, 2400L), 2500, true),
            new Message.PieceRequest(1200, 3, 0),
            new Message.PieceRequest(1200, 3, 600),
            new Message.PieceRequest(1200, 3, 600, true),
            new Message.Piece(1200, 3, some),
            new Message.HistoryRequest(900, 5),
            new Message.HistoryRequest(900, 5, 2),
            new Message.HistorySlice(900, 5, 8, some),
            new Message.CertificateRequest(64),
            new Message.CertificateReply(records.get(3).votes()))) {
      assertThat(Decoder.whole(message.toFrame(), Message::decode)).isEqualTo(message);
      lines.add(message.getClass().getSimpleName() + " " + Bytes.wrap(message.toFrame()));
    }
  }

  private void addFileHashes() {
    MemoryDisk disk = new MemoryDisk();
    records.forEach(new Shelf(disk, new Retention(100_000, 8 * 8_600), 42)::add);
    SampleSnapshot.write(
        disk, Records.COMMITTEE, records.get(3).checkpoint(), records.get(3).votes());
    for (String name : disk.names()) {
      Disk.File file = disk.open(name);
      lines.add(name + " sha256 " + Hash.of(file.read(0, (int) file.size())));
    }
  }
}
