package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.StateTree;

/**
 * One subtree of a snapshot, in one of three forms. {@link ChangedKeys} has the third.
 *
 * <p>A <i>whole</i> chunk is the byte 1 and the entries in the order of their keys. A purse is its
 * key and an 8-byte balance, and a record's piece is its blob with a length before it.
 *
 * <p>A chunk of <i>changes</i>, for a reader who has an earlier version, is the byte 2 and a {@link
 * Shape}.
 */
final class Chunk {
  static final int WHOLE = 1;
  static final int CHANGES = 2;
  static final int KEYS = 3;
  static final int WEIGHT_MAX = 512 * 1024;

  /** What an entry weighs, beside its blob. */
  static final int ENTRY_WEIGHT = Hash.BYTES + Long.BYTES;

  /** Each shape may cost its reader a read of the disk, and takes only a byte. */
  static final int SHAPES_MAX = 4096;

  enum Shape {
    /** The subtree is as the reader has it. */
    KEPT,
    /** Its entries follow, with their length before them. */
    ENTRIES,
    /** Its four children's shapes follow. */
    BRANCH
  }

  private Chunk() {}

  static byte[] whole(Branch parent, int digit, NodeLog log) {
    Encoder out = new Encoder(1 + (int) Summary.weight(parent.summaryOf(digit))).u8(WHOLE);
    return writeEntries(parent.peek(digit, log), log, out).toArray();
  }

  /** What has changed after a height, or the whole if that is no dearer. */
  static byte[] changes(Branch parent, int digit, long sinceHeight, NodeLog log) {
    Encoder out = new Encoder().u8(CHANGES);
    int shapes = writeChanges(parent, digit, sinceHeight, log, out);
    return shapes <= SHAPES_MAX && out.size() <= WEIGHT_MAX
        ? out.toArray()
        : whole(parent, digit, log);
  }

  /** Reads the rest as entries, which must all lie in one subtree at this depth. */
  static Page readEntries(Decoder in, Section section, int depth) {
    Page page = new Page(section, depth);
    Hash last = null;
    while (in.remaining() > 0) {
      Entry entry =
          section == Section.PURSES ? Entry.ofPurse(in.hash(), in.fixed64()) : readPiece(in);
      if (last != null && last.compareTo(entry.key()) >= 0) {
        throw new MalformedException("the chunk's keys are out of order");
      }
      last = entry.key();
      page.insert(page.length, entry);
    }
    // Keys that differ only above the subtree could never be split into leaves.
    for (int above = 0; last != null && above < depth; above++) {
      if (page.digitAt(0, above) != StateTree.digit(last, above)) {
        throw new MalformedException("the chunk has keys from outside its subtree");
      }
    }
    return page;
  }

  static byte[] readBlob(Decoder in) {
    return in.bytes(Part.HEADER_BYTES + Part.PAYLOAD_BYTES_MAX);
  }

  private static Entry readPiece(Decoder in) {
    byte[] blob = readBlob(in);
    return Entry.ofPiece(Part.of(blob, 0).treeKey(), blob);
  }

  private static Encoder writeEntries(@Nullable Node node, NodeLog log, Encoder out) {
    if (node instanceof Branch branch) {
      branch.expectChildren(log, _ -> true);
      for (int digit = 0; digit < FAN_OUT; digit++) {
        writeEntries(branch.peek(digit, log), log, out);
      }
    } else if (node instanceof Page page && page.section == Section.PURSES) {
      out.raw(page.body, 0, page.length);
    } else if (node instanceof Page page) {
      for (int at = 0; at < page.length; at = page.next(at)) {
        out.bytes(page.blobAt(at, log));
      }
    }
    return out;
  }

  /** Returns how many shapes it wrote. */
  private static int writeChanges(
      Branch parent, int digit, long sinceHeight, NodeLog log, Encoder out) {
    if (parent.changedHeightOf(digit) <= sinceHeight) {
      out.tag(Shape.KEPT);
      return 1;
    }
    Node node = parent.peek(digit, log);
    if (!(node instanceof Branch branch)) {
      out.tag(Shape.ENTRIES).bytes(writeEntries(node, log, new Encoder()).toArray());
      return 1;
    }
    out.tag(Shape.BRANCH);
    branch.expectChildren(log, next -> branch.changedHeightOf(next) > sinceHeight);
    int shapes = 1;
    for (int next = 0; next < FAN_OUT; next++) {
      shapes += writeChanges(branch, next, sinceHeight, log, out);
    }
    return shapes;
  }
}
