package tollgate.state.store;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/** The two halves of the tree, in the order of the state root's children. */
enum Section {
  PURSES(Hash.BYTES + Long.BYTES),
  RECORDS(2 * Hash.BYTES);

  static final List<Section> ALL = List.of(values());

  /** The depth of the state root, whose children begin the sections. */
  static final int ROOT_DEPTH = -1;

  /** How much of the start of an entry is hashed: its key and its value. */
  final int hashedBytes;

  Section(int hashedBytes) {
    this.hashedBytes = hashedBytes;
  }

  /** Which child of a branch at some depth leads to a key. */
  int slotOf(Hash key, int depth) {
    return depth == ROOT_DEPTH ? ordinal() : StateTree.digit(key, depth);
  }
}
