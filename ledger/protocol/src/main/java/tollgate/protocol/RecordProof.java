package tollgate.protocol;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * One record of the services, or that there is none, with the way to each of its pieces in the
 * {@link StateTree}.
 *
 * @param value empty if there is no such record
 */
public record RecordProof(Hash key, Bytes value, List<Way> ways) {
  /** The store cuts a record into pieces of this size. */
  public static final int PIECE_BYTES = 32 << 10;

  private static final int PIECES_MAX = 16;

  /** The store's number for the records of services. */
  private static final int RECORD_KIND = 6;

  /** The branches from the state root down, and the leaf below them. */
  public record Way(List<BalanceProof.Branch> branches, List<AssetProof.Entry> leaf) {
    public Way {
      Require.count(branches, 1, StateTree.DEPTH_MAX, "branches in a proof");
    }

    static Way decode(Decoder in) {
      return new Way(
          in.list(StateTree.DEPTH_MAX, BalanceProof.Branch::decode),
          in.list(StateTree.LEAF_ENTRIES_MAX, _ -> new AssetProof.Entry(in.hash(), in.hash())));
    }

    void encode(Encoder out) {
      out.list(branches, BalanceProof.Branch::encode).list(leaf, AssetProof.Entry::encode);
    }

    /** Whether the tree has this blob under a key, or nothing if that is null. */
    private boolean shows(Hash treeKey, @Nullable Hash blob, Hash stateRoot) {
      boolean isInLeaf =
          blob == null
              ? leaf.stream().noneMatch(entry -> entry.key().equals(treeKey))
              : leaf.contains(new AssetProof.Entry(treeKey, blob));
      Encoder out = new Encoder(1024).u8(StateTree.LEAF_TAG);
      leaf.forEach(entry -> entry.encode(out));
      Hash leafHash = leaf.isEmpty() ? Hash.ZERO : out.digest();
      return isInLeaf
          && StateTree.rootAbove(leafHash, StateTree.RECORDS, treeKey, branches).equals(stateRoot);
    }
  }

  public static RecordProof decode(Decoder in) {
    return new RecordProof(
        in.hash(),
        Bytes.wrap(in.bytes(PIECES_MAX * PIECE_BYTES)),
        in.list(PIECES_MAX, Way::decode));
  }

  public Encoder encode(Encoder out) {
    return out.hash(key).bytes(value.array()).list(ways, Way::encode);
  }

  /** A record that is absent has one too. */
  public static int piecesOf(Bytes value) {
    return Math.max(1, Math.ceilDiv(value.length(), PIECE_BYTES));
  }

  public static Hash treeKey(Hash recordKey, int piece) {
    return withName(recordKey, piece, new Encoder()).digest();
  }

  /** Whether the record is just so in the state with this root. */
  public boolean isIn(Hash stateRoot) {
    return ways.size() == piecesOf(value)
        && IntStream.range(0, ways.size())
            .allMatch(i -> ways.get(i).shows(treeKey(key, i), blobOf(i), stateRoot));
  }

  /** A piece's blob says whether another follows. */
  private @Nullable Hash blobOf(int piece) {
    int from = piece * PIECE_BYTES;
    return value.length() == 0
        ? null
        : withName(key, piece, new Encoder().bool(piece + 1 < ways.size()))
            .raw(value.array(), from, Math.min(PIECE_BYTES, value.length() - from))
            .digest();
  }

  private static Encoder withName(Hash recordKey, int piece, Encoder out) {
    return out.u8(RECORD_KIND).hash(recordKey).fixed64(piece);
  }
}
