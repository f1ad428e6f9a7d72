package tollgate.protocol;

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
public record BalanceProof(Hash address, List<Branch> branches, List<Entry> leaf) {
  /** A balance under its {@link StateTree#purseKey}. */
  public record Entry(Hash key, long tokens) {
    private static Entry decode(Decoder in) {
      return new Entry(in.hash(), in.nat());
    }

    private void encode(Encoder out) {
      out.hash(key).nat(tokens);
    }
  }

  /** A branch, less the child that leads to the address. */
  public record Branch(int largeChildren, List<Hash> siblings) {
    public Branch {
      Require.that(
          largeChildren >>> StateTree.FAN_OUT == 0 && siblings.size() == StateTree.FAN_OUT - 1,
          "a branch has four children");
    }

    static Branch decode(Decoder in) {
      return new Branch(in.u8(), List.of(in.hash(), in.hash(), in.hash()));
    }

    void encode(Encoder out) {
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
        in.list(StateTree.LEAF_ENTRIES_MAX, Entry::decode));
  }

  public Encoder encode(Encoder out) {
    return out.hash(address).list(branches, Branch::encode).list(leaf, Entry::encode);
  }

  /** The balance under {@link #stateRoot}. */
  public long balance() {
    Hash key = StateTree.purseKey(address);
    return leaf.stream().filter(entry -> entry.key().equals(key)).mapToLong(Entry::tokens).sum();
  }

  /** The root that this proof leads to. */
  public Hash stateRoot() {
    return StateTree.rootAbove(
        StateTree.purseLeaf(leaf), StateTree.PURSES, StateTree.purseKey(address), branches);
  }
}
