package tollgate.validator.snapshot;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.consensus.Anchor;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.LedgerView;
import tollgate.state.store.ChangedKeys;
import tollgate.validator.peers.Message;

/** A view of the ledger with its certificate: all that it takes to serve a snapshot. */
final class Source {
  private final LedgerView view;
  private final ChangedKeys keys;
  private final Anchor anchor;
  private final CertifiedCheckpoint certified;
  private byte @Nullable [] head;

  Source(LedgerView view, ChangedKeys keys, Anchor anchor, CertifiedCheckpoint certified) {
    this.view = view;
    this.keys = keys;
    this.anchor = anchor;
    this.certified = certified;
  }

  long height() {
    return anchor.height();
  }

  LedgerView view() {
    return view;
  }

  /** The same snapshot, read through another view. */
  Source through(LedgerView other) {
    return new Source(other, keys, anchor, certified);
  }

  /** The head, which is piece 0, or a chunk. Empty if there is no such piece. */
  Bytes piece(Message.PieceRequest request, StateSizes sizes) {
    int chunk = request.piece() - 1;
    if (chunk < 0) {
      if (head == null) {
        head = new Head(anchor, certified, Bytes.wrap(view.manifest())).toBytes();
      }
      return Bytes.wrap(HeadSlices.answer(head, request.headOffset(), sizes.pieceBytes()));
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
