package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.StateTree;

/**
 * One subtree's entries in the order of their keys, after a version byte. A purse is its key and an
 * 8-byte balance, and a record's piece is its blob with a length before it.
 */
final class Chunk {
  static final int VERSION = 1;
  static final int WEIGHT_MAX = 512 * 1024;

  /** What an entry weighs, beside its blob. */
  static final int ENTRY_WEIGHT = Hash.BYTES + Long.BYTES;

  sealed interface Entry {
    Hash key();
  }

  record Balance(Hash key, long tokens) implements Entry {}

  record Piece(Hash key, Part part, Hash blobHash, Bytes blob) implements Entry {}

  private Chunk() {}

  static byte[] write(Store store, Manifest.Subtree subtree) {
    Encoder out = new Encoder(1 + subtree.weight()).u8(VERSION);
    write(store, subtree.section(), subtree.node(), out);
    return out.toArray();
  }

  /** The entries, once they are known to be exactly those expected. */
  static List<Entry> read(byte[] bytes, Manifest.Expected expected) {
    if (bytes.length > 1 + WEIGHT_MAX) {
      throw new MalformedException("the chunk is too large");
    }
    Decoder in = new Decoder(bytes);
    in.version(VERSION, "the snapshot's chunk");
    List<Entry> entries = new ArrayList<>();
    while (in.remaining() > 0) {
      Entry entry =
          expected.section() == Section.PURSES
              ? new Balance(in.hash(), in.fixed64())
              : readPiece(in);
      if (!entries.isEmpty() && entries.getLast().key().compareTo(entry.key()) >= 0) {
        throw new MalformedException("the chunk's keys are out of order");
      }
      entries.add(entry);
    }
    if (!hash(entries, expected.depth()).equals(expected.hash())) {
      throw new MalformedException("the chunk is not the one that the manifest names");
    }
    return entries;
  }

  private static void write(Store store, Section section, int node, Encoder out) {
    Nodes nodes = store.nodes;
    if (Nodes.isBranch(node)) {
      for (int digit = 0; digit < FAN_OUT; digit++) {
        write(store, section, nodes.child(node, digit), out);
      }
      return;
    }
    for (int index = 0; index < nodes.entryCount(node); index++) {
      int entry = Nodes.entry(node, section, index);
      if (section == Section.PURSES) {
        out.raw(nodes.arena.page(entry), Arena.offset(entry), ENTRY_WEIGHT);
      } else {
        out.bytes(store.blobs.get(nodes.arena.word(entry + Section.BLOB_WORD)));
      }
    }
  }

  private static Piece readPiece(Decoder in) {
    byte[] blob = in.bytes(Part.HEADER_BYTES + Part.PAYLOAD_BYTES_MAX);
    Part part = Part.of(blob);
    return new Piece(part.treeKey(), part, Hash.of(blob), Bytes.wrap(blob));
  }

  /** The definition of the tree's hash, with no stored nodes. No child in a chunk is large. */
  private static Hash hash(List<Entry> entries, int depth) {
    if (entries.size() <= StateTree.LEAF_ENTRIES_MAX) {
      return hashLeaf(entries);
    }
    List<Hash> children = new ArrayList<>(FAN_OUT);
    int start = 0;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      int end = start;
      while (end < entries.size() && StateTree.digit(entries.get(end).key(), depth) == digit) {
        end++;
      }
      children.add(hash(entries.subList(start, end), depth + 1));
      start = end;
    }
    if (start < entries.size()) {
      throw new MalformedException("the chunk has keys from outside its subtree");
    }
    return StateTree.branch(0, children);
  }

  private static Hash hashLeaf(List<Entry> entries) {
    Encoder out = new Encoder(1 + 2 * Hash.BYTES * entries.size()).u8(StateTree.LEAF_TAG);
    for (Entry entry : entries) {
      switch (entry) {
        case Balance balance -> out.hash(balance.key()).fixed64(balance.tokens());
        case Piece piece -> out.hash(piece.key()).hash(piece.blobHash());
      }
    }
    return entries.isEmpty() ? Hash.ZERO : out.digest();
  }
}
