package tollgate.validator.history;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;

/**
 * What proves any of a cut's receipts by its id. They stay encoded, so that seconds of cuts take
 * little memory, and little of the collector's time. See journal/six-cores.md.
 */
final class PackedCut {
  /** A receipt's two nodes in the tree, its end and its id's first word. */
  private static final int OVERHEAD_BYTES = 100;

  private final byte[] bytes;
  private final int[] ends;
  private final long[] idWords;
  private final ReceiptTree tree;
  private final CertifiedCheckpoint certified;

  PackedCut(List<Receipt> receipts, ReceiptTree tree, CertifiedCheckpoint certified) {
    EncodedReceipts encoded = EncodedReceipts.of(receipts, Workers.NONE);
    this.bytes = Encoder.bytesOf(out -> EncodedReceipts.encode(encoded, out));
    int countBytes = bytes.length - encoded.sizes().sum();
    this.ends = IntStream.concat(IntStream.of(countBytes), encoded.sizes()).toArray();
    Arrays.setAll(ends, i -> i == 0 ? ends[0] : ends[i - 1] + ends[i]);
    this.idWords = receipts.stream().mapToLong(receipt -> receipt.id().w0()).toArray();
    this.tree = tree;
    this.certified = certified;
  }

  /** About what it takes of the heap. */
  long sizeBytes() {
    return bytes.length + (long) OVERHEAD_BYTES * ends.length + 1024L * certified.chain().size();
  }

  List<CertifiedReceipt> receiptsOf(Hash id) {
    return IntStream.range(0, idWords.length)
        .filter(i -> idWords[i] == id.w0())
        .mapToObj(this::proof)
        .filter(proof -> proof.receipt().id().equals(id))
        .toList();
  }

  private CertifiedReceipt proof(int index) {
    byte[] own = Arrays.copyOfRange(bytes, ends[index], ends[index + 1]);
    return new CertifiedReceipt(Decoder.whole(own, Receipt::decode), tree.path(index), certified);
  }
}
