package tollgate.state.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;

/** Rebuilds a store from a manifest and chunks, trusting nothing but the state root. */
public final class StoreLoader {
  private final Hash stateRoot;
  private final List<Manifest.Expected> chunks;
  private final BitSet added = new BitSet();
  private final Store store = new Store();
  private final List<Chunk.Piece> pieces = new ArrayList<>();

  public StoreLoader(Hash stateRoot, byte[] manifest) {
    this.stateRoot = stateRoot;
    this.chunks = Manifest.read(manifest, stateRoot);
  }

  public int chunkCount() {
    return chunks.size();
  }

  public boolean isComplete() {
    return added.cardinality() == chunks.size();
  }

  /** A wrong chunk is refused as malformed and changes nothing. A repeated one is ignored. */
  public void add(int index, byte[] chunk) {
    List<Chunk.Entry> entries = Chunk.read(chunk, chunks.get(index));
    if (added.get(index)) {
      return;
    }
    added.set(index);
    for (Chunk.Entry entry : entries) {
      switch (entry) {
        case Chunk.Balance balance -> store.moveAt(balance.key(), 0, balance.tokens());
        case Chunk.Piece piece -> {
          store.putBlob(piece.key(), piece.blobHash(), piece.blob().array());
          pieces.add(piece);
        }
      }
    }
    // Hashing now, while the nodes are in the cache, also keeps the last step short.
    store.commit();
  }

  public Store finish() {
    Invariant.check(isComplete(), "every chunk was added");
    Invariant.check(store.commit().equals(stateRoot), "verified chunks rebuild their root");
    return store;
  }

  /** The whole records of one kind, in the order of their keys. */
  public List<byte[]> records(RecordKind kind) {
    List<Chunk.Piece> wanted =
        pieces.stream()
            .filter(piece -> piece.part().kind() == kind)
            .sorted(Comparator.comparing(Chunk.Piece::part))
            .toList();
    List<byte[]> values = new ArrayList<>();
    Encoder value = new Encoder();
    for (Chunk.Piece piece : wanted) {
      byte[] blob = piece.blob().array();
      value.raw(blob, Part.HEADER_BYTES, blob.length - Part.HEADER_BYTES);
      if (!Part.isFollowed(blob)) {
        values.add(value.toArray());
        value.reset();
      }
    }
    return values;
  }
}
