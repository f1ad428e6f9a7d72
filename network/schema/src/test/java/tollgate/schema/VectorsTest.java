package tollgate.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Votes;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Effects;
import tollgate.protocol.Finality;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Supply;

/**
 * Pins the API's own binary formats. The votes in them are placeholders. After a deliberate change,
 * copy {@code target/api.json} over {@code vectors/api.json}.
 */
class VectorsTest {
  private static final Path FILE = Path.of(System.getProperty("tollgate.root"), "vectors/api.json");
  private static final Hash ADDRESS = Hash.ofText("address");
  private static final List<Receipt> RECEIPTS = List.of(receipt("one"), receipt("two"));
  private static final ReceiptTree TREE = ReceiptTree.of(Hash.ZERO, RECEIPTS);
  private static final Checkpoint GENESIS = checkpoint(0, Hash.ZERO, Hash.ZERO);
  private static final Checkpoint FIRST = checkpoint(1, GENESIS.hash(), TREE.root());
  private static final Votes VOTES = Votes.single(FIRST.ballot(), 0, Bytes.ofText("votes"));
  private static final CertifiedCheckpoint CERTIFIED =
      new CertifiedCheckpoint(List.of(FIRST), VOTES);
  private static final Cuts CUTS =
      new Cuts(List.of(RECEIPTS), new CertifiedCheckpoint(List.of(GENESIS, FIRST), VOTES));
  private static final List<Answer> ANSWERS =
      List.of(
          new Answer.Pending(3),
          new Answer.Rejected(2, new Problem(ErrorCode.NOT_ADMITTED, "busy", "try another")),
          new Answer.Certified(0, proved(0)),
          new Answer.Certified(1, proved(1)));

  private static final Finality FINALITY =
      new Finality(
          bytesOf(new Encoder().u8(1).nat(9).nat(8).hash(Hash.ZERO).nat(1).nat(1_000)), VOTES);
  private static final List<Answer> MIXED_ANSWERS =
      List.of(
          new Answer.Certified(0, provedShort(0)),
          new Answer.Certified(1, provedShort(1)),
          new Answer.Certified(2, proved(1)));

  @Test
  void aFrameKeepsEachReceiptsForm() {
    byte[] whole = Batch.encodeFrame(MIXED_ANSWERS);
    assertThat(Batch.decodeFrame(Arrays.copyOfRange(whole, Integer.BYTES, whole.length)))
        .isEqualTo(MIXED_ANSWERS);
  }

  @Test
  void theBytesAreThoseCommitted() throws IOException {
    BalanceProof absent =
        new BalanceProof(
            ADDRESS,
            List.of(new BalanceProof.Branch(0, List.of(Hash.ZERO, Hash.ZERO, Hash.ZERO))),
            List.of());
    History history = new History(List.of(new History.Item("1.0", proved(0))), "1", false, 0);
    String text =
        Json.toIndentedText(
            Json.object(
                "errorCodes",
                List.of(ErrorCode.values()),
                "batchRequest",
                Bytes.wrap(Batch.encodeRequest(List.of(new byte[] {7}, new byte[2]))),
                "batchFrame",
                Bytes.wrap(Batch.encodeFrame(ANSWERS)),
                "balancesRequest",
                Bytes.wrap(Balances.encodeRequest(List.of(ADDRESS))),
                "balances",
                bytesOf(new Balances(List.of(absent), CERTIFIED).encode(new Encoder())),
                "cuts",
                bytesOf(CUTS.encode(new Encoder())),
                "history",
                bytesOf(history.encode(new Encoder())),
                "receipt",
                Shapes.of(proved(0)),
                "shortBatchFrame",
                Bytes.wrap(Batch.encodeFrame(MIXED_ANSWERS)),
                "shortReceipt",
                Shapes.of(provedShort(0))));
    Files.writeString(Path.of("target/api.json"), text);
    assertThat(FILE).content().isEqualTo(text);
  }

  @Test
  void aFrameDecodesOrIsRefusedWhateverByteChanges() {
    byte[] whole = Batch.encodeFrame(ANSWERS);
    byte[] frame = Arrays.copyOfRange(whole, Integer.BYTES, whole.length);
    assertThat(Batch.decodeFrame(frame)).isEqualTo(ANSWERS);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] changed = frame.clone();
      changed[random.nextInt(changed.length)] ^= (byte) random.nextInt(1, 256);
      try {
        assertThat(Batch.decodeFrame(changed)).isNotNull();
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aListOfCutsCannotLeaveAReceiptOut() {
    Cuts decoded = Decoder.whole(CUTS.encode(new Encoder()).toArray(), Cuts::decode);
    assertThat(decoded.isValid(_ -> true)).isTrue();
    assertThat(decoded.isValid(_ -> false)).isFalse();
    assertThat(new Cuts(List.of(RECEIPTS.subList(0, 1)), CUTS.certified()).isValid(_ -> true))
        .isFalse();
  }

  private static Bytes bytesOf(Encoder encoded) {
    return Bytes.wrap(encoded.toArray());
  }

  private static CertifiedReceipt proved(int index) {
    return new CertifiedReceipt(RECEIPTS.get(index), TREE.path(index), CERTIFIED);
  }

  private static CertifiedReceipt provedShort(int index) {
    return new CertifiedReceipt(RECEIPTS.get(index), TREE.path(index), CERTIFIED, FINALITY);
  }

  private static Receipt receipt(String name) {
    return new Receipt(
        Hash.ofText(name),
        Receipt.Status.EXECUTED,
        1,
        1_000,
        Hash.ofText("program"),
        9,
        7,
        new Charge(7, 0, 2, 0),
        Movements.NONE,
        new Effects(List.of("\"" + name + "\""), List.of(), List.of(), List.of(), List.of()),
        null);
  }

  private static Checkpoint checkpoint(long height, Hash parent, Hash receiptsRoot) {
    Supply supply = new Supply(100, 100, 0, 0);
    return new Checkpoint(
        height, parent, Hash.ZERO, 1_000 * height, Hash.ZERO, receiptsRoot, 0, Hash.ZERO, supply);
  }
}
