package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.StateTree;

/**
 * The top of the tree, down to the subtrees that are a snapshot's chunks. Each branch is written as
 * its large children's bits, then for each child its hash or, if it is large, the branch itself.
 * Those bits are hashed, so a state root has exactly one manifest.
 */
final class Manifest {
  static final int VERSION = 1;

  /** A chunk as its reader knows it. */
  record Expected(Section section, int depth, Hash hash) {}

  /** A chunk as its writer knows it. */
  record Subtree(Section section, int node, int weight) {}

  private Manifest() {}

  static void write(Nodes nodes, int branch, Encoder out) {
    out.u8(nodes.largeChildren(branch));
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if (isLarge(nodes.largeChildren(branch), digit)) {
        write(nodes, nodes.child(branch, digit), out);
      } else {
        out.hash(nodes.childHash(branch, digit));
      }
    }
  }

  static List<Subtree> subtrees(Nodes nodes, int root) {
    List<Subtree> found = new ArrayList<>();
    for (Section section : Section.values()) {
      collect(nodes, root, section.ordinal(), section, found);
    }
    return found;
  }

  /** The chunks that make up the state with this root. */
  static List<Expected> read(byte[] bytes, Hash stateRoot) {
    Decoder in = new Decoder(bytes);
    in.version(VERSION, "the snapshot's manifest");
    List<Expected> chunks = new ArrayList<>();
    Hash root = readBranch(in, Section.PURSES, 0, chunks);
    in.finish();
    if (!root.equals(stateRoot)) {
      throw new MalformedException("the manifest is not that of state root " + stateRoot);
    }
    return chunks;
  }

  private static void collect(
      Nodes nodes, int branch, int digit, Section section, List<Subtree> found) {
    int child = nodes.child(branch, digit);
    if (isLarge(nodes.largeChildren(branch), digit)) {
      for (int next = 0; next < FAN_OUT; next++) {
        collect(nodes, child, next, section, found);
      }
    } else if (child != Nodes.EMPTY) {
      found.add(new Subtree(section, child, nodes.childWeight(branch, digit)));
    }
  }

  /** At {@code childDepth} 0 this is the state root, whose children each begin a section. */
  private static Hash readBranch(
      Decoder in, Section within, int childDepth, List<Expected> chunks) {
    int largeChildren = in.u8();
    if (largeChildren >>> FAN_OUT != 0 || childDepth > StateTree.DEPTH_MAX) {
      throw new MalformedException("the manifest is not a tree");
    }
    List<Hash> children = new ArrayList<>();
    for (int digit = 0; digit < FAN_OUT; digit++) {
      Section section = childDepth == 0 && digit == StateTree.RECORDS ? Section.RECORDS : within;
      if (isLarge(largeChildren, digit)) {
        children.add(readBranch(in, section, childDepth + 1, chunks));
      } else {
        children.add(in.hash());
        if (!children.getLast().equals(Hash.ZERO)) {
          chunks.add(new Expected(section, childDepth, children.getLast()));
        }
      }
    }
    return StateTree.branch(largeChildren, children);
  }

  private static boolean isLarge(int largeChildren, int digit) {
    return (largeChildren & 1 << digit) != 0;
  }
}
