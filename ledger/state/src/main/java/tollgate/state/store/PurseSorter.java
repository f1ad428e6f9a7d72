package tollgate.state.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import tollgate.codec.Hash;

/**
 * Groups more balances than fit in memory by the start of their keys, so that the tree can be built
 * one part at a time. Full batches wait in the log, which forgets them as it does any old node.
 */
final class PurseSorter {
  static final int GROUPS = 1 << 10;

  private static final int BATCH_ENTRIES = 400;

  private static final class Group {
    final List<Long> places = new ArrayList<>();
    ByteBuffer batch = newBatch();
    int count;
  }

  private final NodeLog log;
  private final Group[] groups = new Group[GROUPS];

  PurseSorter(NodeLog log) {
    this.log = log;
    Arrays.setAll(groups, _ -> new Group());
  }

  void add(Hash key, long tokens) {
    Group group = groups[(int) (key.w0() >>> Long.numberOfLeadingZeros(GROUPS - 1))];
    group.batch.put(Entry.ofPurse(key, tokens).bytes());
    if (++group.count == BATCH_ENTRIES) {
      group.places.add(Frames.append(log, group.batch));
      group.batch = newBatch();
      group.count = 0;
    }
  }

  void forEachIn(int index, ObjLongConsumer<Hash> action) {
    Group group = groups[index];
    group.places.forEach(place -> forEach(Frames.read(log, place), BATCH_ENTRIES, action));
    int start = group.batch.position() - group.count * Entry.PURSE_BYTES;
    forEach(group.batch.position(start), group.count, action);
  }

  private static ByteBuffer newBatch() {
    return Frames.begin(BATCH_ENTRIES * Entry.PURSE_BYTES);
  }

  private static void forEach(ByteBuffer batch, int count, ObjLongConsumer<Hash> action) {
    for (int i = 0; i < count; i++) {
      Hash key = new Hash(batch.getLong(), batch.getLong(), batch.getLong(), batch.getLong());
      action.accept(key, batch.getLong());
    }
  }
}
