package tollgate.schema;

import java.util.List;
import java.util.function.Predicate;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;

/**
 * All the receipts of some heights in a row, with proof that none is left out.
 *
 * @param receipts for each height
 * @param certified a chain that starts one below the first of those heights
 */
public record Cuts(List<List<Receipt>> receipts, CertifiedCheckpoint certified) {
  /** The heights in one page of cuts. */
  public static final int HEIGHTS_MAX = 1000;

  private static final int VERSION = 1;

  public Cuts {
    if (receipts.size() >= certified.chain().size()) {
      throw new MalformedException("there are fewer checkpoints than cuts");
    }
  }

  public static Cuts decode(Decoder in) {
    in.version(VERSION, "the list of cuts");
    return new Cuts(
        in.list(HEIGHTS_MAX, next -> next.list(next.remaining(), Receipt::decode)),
        CertifiedCheckpoint.decode(in));
  }

  public Encoder encode(Encoder out) {
    out.u8(VERSION).list(receipts, (cut, next) -> next.list(cut, Receipt::encode));
    return certified.encode(out);
  }

  /** One for each list of receipts. */
  public List<Checkpoint> checkpoints() {
    return certified.chain().subList(1, receipts.size() + 1);
  }

  /** Where the following page starts. */
  public long nextHeight() {
    return certified.checkpoint().height() + receipts.size() + 1;
  }

  public boolean isValid(Predicate<Votes> isCertificate) {
    for (int i = 0; i < receipts.size(); i++) {
      Hash root = ReceiptTree.of(certified.chain().get(i).receiptsRoot(), receipts.get(i)).root();
      if (!root.equals(certified.chain().get(i + 1).receiptsRoot())) {
        return false;
      }
    }
    return certified.isValid(isCertificate);
  }
}
