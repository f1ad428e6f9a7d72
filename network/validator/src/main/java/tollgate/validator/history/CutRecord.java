package tollgate.validator.history;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Votes;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;

/**
 * What one height added to history.
 *
 * @param previous the checkpoint below, or at the genesis the same one
 * @param votes the certificate of this very height, if one was kept
 */
public record CutRecord(
    Checkpoint checkpoint, Checkpoint previous, List<Receipt> receipts, @Nullable Votes votes) {

  public long height() {
    return checkpoint.height();
  }

  public CutRecord withVotes(@Nullable Votes others) {
    return new CutRecord(checkpoint, previous, receipts, others);
  }

  ReceiptTree receiptTree() {
    return ReceiptTree.of(previous.receiptsRoot(), receipts);
  }

  /** Whether this is, apart from its votes, the one record that a checkpoint's hash allows. */
  boolean matches(Hash checkpointHash) {
    boolean follows =
        height() == 0 ? previous.equals(checkpoint) : previous.hash().equals(checkpoint.parent());
    return follows
        && checkpoint.hash().equals(checkpointHash)
        && receiptTree().root().equals(checkpoint.receiptsRoot());
  }

  /** The decoder was given all of {@code bytes}. */
  static CutRecord decode(Decoder in, byte[] bytes) {
    return decodeHead(in).withReceipts(new EncodedReceipts(in, bytes));
  }

  Encoder encode(Encoder out) {
    return encodeReceipts(encodeHead(out));
  }

  /** Reads all but the receipts, which are stored apart because a chain needs none of them. */
  static CutRecord decodeHead(Decoder in) {
    return new CutRecord(
        Checkpoint.decode(in),
        Checkpoint.decode(in),
        List.of(),
        in.bool() ? Votes.decode(in) : null);
  }

  public CutRecord withReceipts(List<Receipt> others) {
    return new CutRecord(checkpoint, previous, others, votes);
  }

  Encoder encodeHead(Encoder out) {
    previous.encode(checkpoint.encode(out)).bool(votes != null);
    return votes == null ? out : votes.encode(out);
  }

  Encoder encodeReceipts(Encoder out) {
    return EncodedReceipts.encode(receipts, out);
  }
}
