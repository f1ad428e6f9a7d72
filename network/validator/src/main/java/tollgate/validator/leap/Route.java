package tollgate.validator.leap;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.consensus.Anchor;
import tollgate.crypto.Committee;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.state.store.RecentChanges;

/**
 * All of a leap but its changes.
 *
 * @param anchor the cut where it lands
 * @param way the checkpoints from where it starts, past there, to one that has a certificate
 */
record Route(Anchor anchor, CertifiedCheckpoint way, int changesBytes) {
  static Route decode(Decoder in) {
    return new Route(
        Anchor.decode(in),
        CertifiedCheckpoint.decode(in),
        in.natUpTo(RecentChanges.MERGED_BYTES_MAX));
  }

  byte[] toBytes() {
    return way.encode(anchor.encode(new Encoder())).nat(changesBytes).toArray();
  }

  long toHeight() {
    return anchor.height();
  }

  /** How much of the network's time it passes over. */
  long spanMicros() {
    return 1000 * (passed().getLast().timeMs() - way.checkpoint().timeMs());
  }

  /** How many receipts it passes over, for one who has come so far by itself. */
  long receiptsAbove(long height) {
    List<Checkpoint> left = passed().stream().filter(it -> it.height() >= height).toList();
    return left.isEmpty() ? 0 : left.getLast().receiptCount() - left.getFirst().receiptCount();
  }

  CertifiedCheckpoint landing() {
    List<Checkpoint> chain = way.chain();
    return new CertifiedCheckpoint(chain.subList(passed().size() - 1, chain.size()), way.votes());
  }

  /** The checkpoints from where it starts to where it lands. */
  List<Checkpoint> passed() {
    return way.chain().stream().takeWhile(it -> it.height() <= toHeight()).toList();
  }

  /** Throws {@link MalformedException} unless this committee stands behind it all. */
  void check(long afterHeight, Committee committee) {
    Checkpoint first = way.checkpoint();
    Checkpoint last = toHeight() > first.height() ? passed().getLast() : first;
    if (first.height() != afterHeight
        || last.height() <= Math.max(afterHeight, committee.start().height())
        || last.height() != anchor.height()
        || !last.cutHash().equals(anchor.cut().hash())
        || last.rules() != first.rules()
        || !way.isValid(committee)) {
      throw new MalformedException("the way is not certified within this epoch and these rules");
    }
  }
}
