package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  private static final int VERSION = 1;

  /** Where a chunk hangs. */
  record Slot(Branch parent, Position position) {}

  final List<Slot> chunks = new ArrayList<>();
  private final Encoder out = new Encoder().u8(VERSION);

  Manifest(Branch root, NodeLog log) {
    write(root, Position.ROOT, log);
  }

  /** Branches that hold only hashes, and their large children. */
  static Branch read(byte[] bytes, Hash stateRoot) {
    Decoder in = new Decoder(bytes);
    in.version(VERSION, "the snapshot's manifest");
    Branch root = readBranch(in, 0);
    in.finish();
    if (!root.hash().equals(stateRoot)) {
      throw new MalformedException("the manifest is not that of state root " + stateRoot);
    }
    return root;
  }

  byte[] toBytes() {
    return out.toArray();
  }

  private void write(Branch branch, Position position, NodeLog log) {
    out.u8(branch.largeChildren());
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if (branch.isLarge(digit)) {
        write((Branch) Objects.requireNonNull(branch.peek(digit, log)), position.below(digit), log);
        continue;
      }
      out.hash(branch.hashOf(digit));
      if (branch.summaryOf(digit) != Summary.EMPTY) {
        chunks.add(new Slot(branch, position.below(digit)));
      }
    }
  }

  private static Branch readBranch(Decoder in, int childDepth) {
    int largeChildren = in.u8();
    if (largeChildren >>> FAN_OUT != 0 || childDepth > StateTree.DEPTH_MAX) {
      throw new MalformedException("the manifest is not a tree");
    }
    Branch branch = new Branch();
    branch.body[0] = (byte) (StateTree.BRANCH_TAG + largeChildren);
    for (int digit = 0; digit < FAN_OUT; digit++) {
      Branch child = branch.isLarge(digit) ? readBranch(in, childDepth + 1) : null;
      (child == null ? in.hash() : child.hash()).write(branch.body, Branch.hashAt(digit));
      if (child != null) {
        branch.put(digit, child);
      }
    }
    return branch;
  }
}
