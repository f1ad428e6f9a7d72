package tollgate.validator.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.Deflater;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Workers;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptPath;
import tollgate.protocol.ReceiptTree;
import tollgate.validator.files.Deflation;

/**
 * The directory of a cut whose receipts are stored in groups, so that one can be read and proved
 * without the others. A group is a whole subtree of the cut's receipts.
 *
 * <p>The frame has a mark, whether groups are deflated, the count of receipts, each group's end and
 * hash, and the groups. A group has its receipts' sizes, and then their bytes. A part of a frame
 * has no checksum, so it is checked against the checkpoint's root.
 */
final class Groups {
  private static final int LEVEL = 4;
  static final int SIZE = 1 << LEVEL;

  /** An index has twelve bits for a group, and one of their values means a whole cut. */
  static final int COUNT_MAX = (1 << 12) - 1;

  /** Before these rules a node may still go back to a release that reads no groups. */
  private static final int FIRST_RULES = 8;

  /** No count of receipts is written so. */
  private static final char MARK = 0x8100;

  private static final int START_BYTES = Character.BYTES + 1 + Integer.BYTES;
  private static final int ENTRY_BYTES = Integer.BYTES + Hash.BYTES;

  /** A read is priced by what is stored, so a larger group must not look small. */
  private static final int PACKED_BYTES_MAX = 1 << 20;

  /** Some receipts, still in bytes, and the way from each to the top of their group. */
  static final class Group {
    private final byte[] bytes;
    private final int[] starts;
    private final ReceiptTree tree;

    private Group(byte[] bytes, int count) {
      this.bytes = bytes;
      this.starts = startsIn(bytes, count);
      List<Hash> leaves = new ArrayList<>(count);
      for (int i = 0; i < count; i++) {
        leaves.add(ReceiptTree.leaf(bytes, starts[i], starts[i + 1] - starts[i]));
      }
      this.tree = ReceiptTree.above(Hash.ZERO, leaves);
    }

    int size() {
      return starts.length - 1;
    }

    int bytes() {
      return bytes.length;
    }

    /** It follows a receipt's version. */
    Hash id(int index) {
      return Hash.read(bytes, starts[index] + 1);
    }

    Receipt receipt(int index) {
      return Receipt.decode(new Decoder(bytes, starts[index], starts[index + 1] - starts[index]));
    }
  }

  private final boolean isPacked;
  private final int receipts;

  /** Where each group begins in the frame, and where the last ends. */
  private final int[] starts;

  private final List<Hash> tops;
  private final ReceiptTree above;

  private Groups(ByteBuffer start, byte[] entries, Hash previousRoot) {
    isPacked = start.get(Character.BYTES) != 0;
    receipts = start.getInt(Character.BYTES + 1);
    starts = new int[countFor(receipts) + 1];
    starts[0] = START_BYTES + entries.length;
    tops = new ArrayList<>(count());
    for (int i = 0; i < count(); i++) {
      starts[i + 1] = ByteBuffer.wrap(entries).getInt(i * ENTRY_BYTES);
      require(starts[i + 1] > starts[i]);
      tops.add(Hash.read(entries, i * ENTRY_BYTES + Integer.BYTES));
    }
    above = ReceiptTree.above(previousRoot, tops);
  }

  /** Gives some bytes of a frame, or throws {@link MalformedException}. */
  interface Frame {
    byte[] read(int from, int length);
  }

  static boolean suit(CutRecord record) {
    int count = record.receipts().size();
    return record.checkpoint().rules() >= FIRST_RULES && count > SIZE && count <= SIZE * COUNT_MAX;
  }

  static boolean areIn(byte[] frame) {
    return frame.length >= START_BYTES && ByteBuffer.wrap(frame).getChar() == MARK;
  }

  /** Adds the frame of a record that they {@link #suit}. */
  static void writeFrame(CutRecord record, boolean mayPack, Encoder out) {
    EncodedReceipts all = EncodedReceipts.of(record.receipts(), Workers.NONE);
    List<Hash> tops = all.tree(record.previous().receiptsRoot(), Workers.NONE).level(LEVEL);
    boolean packs = mayPack && all.sizes().asLongStream().sum() < PACKED_BYTES_MAX;
    ByteBuffer head = ByteBuffer.allocate(START_BYTES + ENTRY_BYTES * tops.size());
    head.putChar(MARK).put((byte) (packs ? 1 : 0)).putInt(all.size());
    int start = out.size();
    out.raw(head.array());
    try (Deflation.Packer packer = new Deflation.Packer(Deflater.BEST_SPEED)) {
      for (int i = 0; i < tops.size(); i++) {
        if (packs) {
          packer.pack(List.of(writeGroup(all, i, new Encoder(8 << 10)).toArray()), out);
        } else {
          writeGroup(all, i, out);
        }
        head.putInt(out.size() - start).put(tops.get(i).toBytes());
      }
    }
    out.writeTo((bytes, _) -> head.get(0, bytes, start, head.capacity()));
  }

  private static Encoder writeGroup(EncodedReceipts all, int number, Encoder out) {
    int end = Math.min(all.size(), (number + 1) * SIZE);
    for (int i = number * SIZE; i < end; i++) {
      out.nat(all.sizeOf(i));
    }
    for (int i = number * SIZE; i < end; i++) {
      all.encode(i, out);
    }
    return out;
  }

  /** The directory of a record's frame, unless its receipts are not in groups. */
  static Optional<Groups> of(CutRecord head, Frame frame) {
    byte[] start = frame.read(0, START_BYTES);
    if (!areIn(start)) {
      return Optional.empty();
    }
    int receipts = ByteBuffer.wrap(start).getInt(Character.BYTES + 1);
    require(receipts > SIZE && receipts <= SIZE * COUNT_MAX);
    byte[] entries = frame.read(START_BYTES, ENTRY_BYTES * countFor(receipts));
    Groups groups = new Groups(ByteBuffer.wrap(start), entries, head.previous().receiptsRoot());
    require(groups.above.root().equals(head.checkpoint().receiptsRoot()));
    return Optional.of(groups);
  }

  /** All the receipts of a whole frame that they {@linkplain #areIn are in}, as an encoded list. */
  static byte[] listIn(CutRecord head, byte[] whole) {
    Frame frame =
        (from, length) -> {
          require(length <= whole.length - from);
          return Arrays.copyOfRange(whole, from, from + length);
        };
    Groups groups = of(head, frame).orElseThrow();
    Encoder list = new Encoder(whole.length).nat(groups.receipts);
    for (int i = 0; i < groups.count(); i++) {
      byte[] group = groups.bytesOf(i, frame);
      int from = startsIn(group, groups.sizeOf(i))[0];
      list.raw(group, from, group.length - from);
    }
    return list.toArray();
  }

  int count() {
    return starts.length - 1;
  }

  int storedBytes(int group) {
    return starts[group + 1] - starts[group];
  }

  Group read(int number, Frame frame) {
    Group group = new Group(bytesOf(number, frame), sizeOf(number));
    require(group.tree.top().equals(tops.get(number)));
    return group;
  }

  /** The same as the whole cut's tree would give. */
  ReceiptPath path(int number, Group group, int index) {
    List<ReceiptPath.Step> steps = new ArrayList<>(group.tree.path(index).steps());
    steps.removeLast();
    steps.addAll(above.path(number).steps());
    return new ReceiptPath(steps);
  }

  private byte[] bytesOf(int group, Frame frame) {
    byte[] stored = frame.read(starts[group], storedBytes(group));
    return isPacked ? Deflation.unpack(stored, 0) : stored;
  }

  private int sizeOf(int group) {
    return Math.min(SIZE, receipts - group * SIZE);
  }

  private static int[] startsIn(byte[] group, int count) {
    Decoder in = new Decoder(group);
    int[] starts = new int[count + 1];
    for (int i = 0; i < count; i++) {
      starts[i + 1] = starts[i] + in.natUpTo(group.length - starts[i]);
    }
    require(in.remaining() == starts[count]);
    Arrays.setAll(starts, i -> starts[i] + in.position());
    return starts;
  }

  private static int countFor(int receipts) {
    return Math.ceilDiv(receipts, SIZE);
  }

  private static void require(boolean isWhole) {
    if (!isWhole) {
      throw new MalformedException("a group of receipts is damaged");
    }
  }
}
