package tollgate.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The programs of queued deployments, which the table may lack or drop. Each is stored once, and
 * counts against the lane that first needed it until no one does.
 */
final class QueuedPrograms {
  private static final class Kept {
    final int lane;
    final int bytes;
    int users;

    Kept(int lane, int bytes) {
      this.lane = lane;
      this.bytes = bytes;
    }
  }

  private final Store store;
  private final ProgramTable table;
  private final Map<Hash, Kept> kept = new HashMap<>();
  private final Map<Integer, Long> bytesByLane = new HashMap<>();

  QueuedPrograms(Store store, ProgramTable table) {
    this.store = store;
    this.table = table;
    store.forEach(
        RecordKind.QUEUED_PROGRAM,
        record -> {
          Decoder in = new Decoder(record);
          byte[] code = in.bytes(Limits.PROGRAM_BYTES_MAX);
          list(Hash.of(code), new Kept(in.natUpTo(Integer.MAX_VALUE), code.length));
        });
  }

  Map<Integer, Long> bytesByLane() {
    return bytesByLane;
  }

  void keep(VerifiedProgram program, int lane) {
    if (!kept.containsKey(program.hash())) {
      byte[] record = new Encoder().bytes(program.bytes()).nat(lane).toArray();
      store.put(RecordKind.QUEUED_PROGRAM, program.hash(), record);
      list(program.hash(), new Kept(lane, program.bytes().length));
    }
  }

  void addUser(Hash program) {
    Objects.requireNonNull(kept.get(program)).users++;
  }

  void removeUser(Hash program) {
    Kept its = Objects.requireNonNull(kept.get(program));
    if (--its.users == 0) {
      kept.remove(program);
      bytesByLane.computeIfPresent(its.lane, (_, sum) -> sum == its.bytes ? null : sum - its.bytes);
      store.remove(RecordKind.QUEUED_PROGRAM, program);
    }
  }

  VerifiedProgram load(Hash program) {
    VerifiedProgram known = table.find(program);
    if (known != null) {
      return known;
    }
    byte[] record = Objects.requireNonNull(store.get(RecordKind.QUEUED_PROGRAM, program));
    return Checker.check(new Decoder(record).bytes(Limits.PROGRAM_BYTES_MAX)).orThrow();
  }

  private void list(Hash program, Kept its) {
    kept.put(program, its);
    bytesByLane.merge(its.lane, (long) its.bytes, Long::sum);
  }
}
