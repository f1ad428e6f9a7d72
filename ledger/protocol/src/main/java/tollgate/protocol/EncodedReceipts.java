package tollgate.protocol;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Workers;

/** A cut's receipts with their bytes, which are made once for its tree and for the history. */
public final class EncodedReceipts extends AbstractList<Receipt> implements RandomAccess {
  private static final int RECEIPTS_IN_A_JOB = 32;

  private final List<Receipt> receipts;
  private final byte[][] runs;
  private final Hash[] leaves;
  private final int[] sizes;
  private volatile @Nullable ReceiptTree tree;

  public EncodedReceipts(List<Receipt> receipts, Workers workers) {
    this.receipts = receipts;
    this.runs = new byte[Math.ceilDiv(receipts.size(), RECEIPTS_IN_A_JOB)][];
    this.leaves = new Hash[receipts.size()];
    this.sizes = new int[receipts.size()];
    workers.forEach(runs.length, job -> runs[job] = Encoder.bytesOf(out -> encodeRun(job, out)));
  }

  /**
   * Reads what {@link #encode} wrote. Hashing those bytes costs far less than making them again.
   */
  public EncodedReceipts(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    Receipt[] read = new Receipt[in.count(in.remaining() / Hash.BYTES)];
    this.runs = new byte[][] {Arrays.copyOfRange(encoded, in.position(), encoded.length)};
    this.leaves = new Hash[read.length];
    this.sizes = new int[read.length];
    for (int i = 0; i < read.length; i++) {
      int from = in.position();
      read[i] = Receipt.decode(in);
      leaves[i] = in.hashSince(from, ReceiptTree.LEAF_TAG);
      sizes[i] = in.position() - from;
    }
    in.finish();
    this.receipts = Arrays.asList(read);
  }

  /** Encodes them, unless they have been. */
  public static EncodedReceipts of(List<Receipt> receipts, Workers workers) {
    return receipts instanceof EncodedReceipts it ? it : new EncodedReceipts(receipts, workers);
  }

  /** As a list, however they are held. */
  public static Encoder encode(List<Receipt> receipts, Encoder out) {
    if (!(receipts instanceof EncodedReceipts encoded)) {
      return out.list(receipts, Receipt::encode);
    }
    out.nat(encoded.size());
    for (byte[] run : encoded.runs) {
      out.raw(run);
    }
    return out;
  }

  /** It is kept, since history stores one of its levels. */
  public ReceiptTree tree(Hash previousRoot, Workers workers) {
    ReceiptTree known = tree;
    if (known == null || !known.previousRoot().equals(previousRoot)) {
      known = new ReceiptTree(previousRoot, Arrays.asList(leaves), workers);
      tree = known;
    }
    return known;
  }

  /** Of each, in bytes. */
  public IntStream sizes() {
    return Arrays.stream(sizes);
  }

  @Override
  public Receipt get(int index) {
    return receipts.get(index);
  }

  @Override
  public int size() {
    return receipts.size();
  }

  private void encodeRun(int job, Encoder run) {
    Encoder leaf = new Encoder(512);
    int end = Math.min(leaves.length, (job + 1) * RECEIPTS_IN_A_JOB);
    for (int i = job * RECEIPTS_IN_A_JOB; i < end; i++) {
      leaves[i] = receipts.get(i).encode(leaf.reset().u8(ReceiptTree.LEAF_TAG)).digest();
      sizes[i] = leaf.size() - 1;
      leaf.writeTo((bytes, size) -> run.raw(bytes, 1, size - 1));
    }
  }
}
