package tollgate.validator.snapshot;

import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.consensus.Anchor;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.LedgerView;
import tollgate.state.store.ChangedKeys;
import tollgate.validator.peers.Message;

/** A view of the ledger with its certificate: all that it takes to serve a snapshot. */
record Source(LedgerView view, ChangedKeys keys, Anchor anchor, CertifiedCheckpoint certified) {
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
    if (since == 0) {
      return Bytes.wrap(view.chunk(chunk));
    }
    Optional<byte[]> changed =
        request.takesKeys() ? keys.chunkSince(chunk, since) : Optional.empty();
    return Bytes.wrap(changed.orElseGet(() -> view.chunkSince(chunk, since)));
  }
}
