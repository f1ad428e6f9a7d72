package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * The leaf of the {@link StateTree} where an address belongs, and the way to it. An address that is
 * not in that leaf has a balance of 0.
 *
 * @param branches from the state root down
 */
public record BalanceProof(Hash address, List<Branch> branches, List<Amount> leaf) {
  /** A branch, less the child that leads to the address. */
  public record Branch(int largeChildren, List<Hash> siblings) {
    public Branch {
      Require.that(
          largeChildren >>> StateTree.FAN_OUT == 0 && siblings.size() == StateTree.FAN_OUT - 1,
          "a branch has four children");
    }

    private static Branch decode(Decoder in) {
      return new Branch(in.u8(), List.of(in.hash(), in.hash(), in.hash()));
    }

    private void encode(Encoder out) {
      out.u8(largeChildren);
      siblings.forEach(out::hash);
    }
  }

  public BalanceProof {
    Require.count(branches, 1, StateTree.DEPTH_MAX, "branches in a proof");
  }

  public static BalanceProof decode(Decoder in) {
    return new BalanceProof(
        in.hash(),
        in.list(StateTree.DEPTH_MAX, Branch::decode),
        in.list(StateTree.LEAF_ENTRIES_MAX, Amount::decode));
  }

  public Encoder encode(Encoder out) {
    return out.hash(address).list(branches, Branch::encode).list(leaf, Amount::encode);
  }

  /** The balance under {@link #stateRoot}. */
  public long balance() {
    return leaf.stream()
        .filter(entry -> entry.purse().equals(address))
        .mapToLong(Amount::tokens)
        .sum();
  }

  /** The root that this proof leads to. */
  public Hash stateRoot() {
    Hash node = StateTree.purseLeaf(leaf);
    for (int level = branches.size() - 1; level >= 0; level--) {
      List<Hash> children = new ArrayList<>(branches.get(level).siblings());
      children.add(level == 0 ? StateTree.PURSES : StateTree.digit(address, level - 1), node);
      node = StateTree.branch(branches.get(level).largeChildren(), children);
    }
    return node;
  }
}
