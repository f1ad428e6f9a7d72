package tollgate.validator.snapshot;

import tollgate.codec.Bytes;
import tollgate.consensus.Anchor;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.LedgerView;
import tollgate.validator.peers.Message;

/** A view of the ledger with its certificate: all that it takes to save a snapshot or serve one. */
public record Source(LedgerView view, Anchor anchor, CertifiedCheckpoint certified) {
  long height() {
    return anchor.height();
  }

  /** The head, which is piece 0, or a chunk. Empty if there is no such piece. */
  Bytes piece(Message.PieceRequest request) {
    int chunk = request.piece() - 1;
    if (chunk < 0) {
      return Bytes.wrap(new Head(anchor, certified, Bytes.wrap(view.manifest())).toBytes());
    }
    if (chunk >= view.chunkCount()) {
      return Bytes.EMPTY;
    }
    long since = request.sinceHeight();
    return Bytes.wrap(since == 0 ? view.chunk(chunk) : view.chunkSince(chunk, since));
  }
}
