package tollgate.state.store;

import tollgate.codec.Hash;
import tollgate.codec.Invariant;

/**
 * Where a subtree lies: under the keys of a section that begin with so many digits.
 *
 * @param prefix those digits, from the top bit on, and then zeros
 */
record Position(Section section, long prefix, int depth) {
  /** A large subtree below this would take more grinding than there is in the world. */
  private static final int DEPTH_MAX = Long.SIZE / 2 - 1;

  /** Above both sections. */
  static final Position ROOT = new Position(Section.PURSES, 0, Section.ROOT_DEPTH);

  /** The deepest on the way to a key. */
  static Position of(Section section, Hash key) {
    return new Position(section, key.w0(), DEPTH_MAX).above(DEPTH_MAX);
  }

  Position below(int digit) {
    Invariant.check(depth < DEPTH_MAX, "large subtrees are not deep");
    return depth == Section.ROOT_DEPTH
        ? new Position(Section.ALL.get(digit), 0, 0)
        : new Position(section, prefix | (long) digit << shiftAt(depth + 1), depth + 1);
  }

  Position above(int lesserDepth) {
    return new Position(section, prefix & ~(-1L >>> (2 * lesserDepth)), lesserDepth);
  }

  /** Which child of its parent it is. */
  int digit() {
    return digitAt(depth);
  }

  /** The same for the subtree above it at some depth. */
  int digitAt(int lesserDepth) {
    return lesserDepth == 0 ? section.ordinal() : (int) (prefix >>> shiftAt(lesserDepth)) & 3;
  }

  /** The greatest first word of a key in it. */
  long last() {
    return prefix | -1L >>> (2 * depth);
  }

  boolean holds(long firstWord) {
    return (firstWord | -1L >>> (2 * depth)) == last();
  }

  /** The branch whose child it is, or would be if the tree had more entries. */
  Branch parentUnder(Branch root, NodeLog log) {
    Branch parent = root;
    for (int above = 0; above < depth; above++) {
      parent = parent.branchAt(digitAt(above), log);
    }
    return parent;
  }

  private static int shiftAt(int depth) {
    return Long.SIZE - 2 * depth;
  }
}
