package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * The shape and hashing of the tree under the state root, which depend on its contents alone.
 *
 * <p>Keys are hashes, read two bits at a time from the top. The entries under a prefix are one leaf
 * if they are few enough, and otherwise a branch with four children. No entries hash to zero. The
 * state root is itself a branch: purses, other records, and two empty children.
 */
public final class StateTree {
  public static final int FAN_OUT = 4;
  public static final int LEAF_ENTRIES_MAX = 12;
  public static final int DEPTH_MAX = Hash.BYTES * FAN_OUT;

  /** The children of the state root. */
  public static final int PURSES = 0;

  public static final int RECORDS = 1;

  /** A leaf hashes this byte, then each key and its value in ascending order. */
  public static final int LEAF_TAG = 0;

  /**
   * A branch hashes this byte plus a bit for each child that is too large to be one chunk of a
   * snapshot, then its children's hashes. So the root also fixes how a snapshot is cut up.
   */
  public static final int BRANCH_TAG = 0x10;

  private StateTree() {}

  /** Which child of a branch at this depth leads to the key. */
  public static int digit(Hash key, int depth) {
    long word =
        switch (depth >>> 5) {
          case 0 -> key.w0();
          case 1 -> key.w1();
          case 2 -> key.w2();
          default -> key.w3();
        };
    return (int) (word >>> (62 - 2 * (depth & 31))) & 3;
  }

  public static Hash branch(int largeChildren, List<Hash> children) {
    Encoder out = new Encoder(1 + FAN_OUT * Hash.BYTES).u8(BRANCH_TAG + largeChildren);
    children.forEach(out::hash);
    return out.digest();
  }

  /**
   * A purse's key. Programs can pay to any 32 bytes, so bare addresses could be chosen to make the
   * tree 128 levels deep. Behind a hash, each extra level takes four times the grinding.
   */
  public static Hash purseKey(Hash address) {
    return address.hashed();
  }

  /** The state root over the leaf where a key belongs, under one of the root's children. */
  static Hash rootAbove(Hash leaf, int child, Hash key, List<BalanceProof.Branch> branches) {
    Hash node = leaf;
    for (int level = branches.size() - 1; level >= 0; level--) {
      List<Hash> children = new ArrayList<>(branches.get(level).siblings());
      children.add(level == 0 ? child : digit(key, level - 1), node);
      node = branch(branches.get(level).largeChildren(), children);
    }
    return node;
  }

  static Hash purseLeaf(List<BalanceProof.Entry> balances) {
    Encoder out = new Encoder(512).u8(LEAF_TAG);
    balances.forEach(balance -> out.hash(balance.key()).fixed64(balance.tokens()));
    return balances.isEmpty() ? Hash.ZERO : out.digest();
  }
}
