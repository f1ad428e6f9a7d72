package tollgate.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
 * counts against every lane that has a call of it queued, in equal parts. Rules 8 count it against
 * the lane that first needed it until no one does.
 */
final class QueuedPrograms {
  private static final class Kept {
    final int lane;
    final int bytes;
    final Map<Integer, Integer> usersByLane = new HashMap<>();

    Kept(int lane, int bytes) {
      this.lane = lane;
      this.bytes = bytes;
    }
  }

  private final Store store;
  private final ProgramTable table;
  private final boolean isShared;
  private final Map<Hash, Kept> kept = new HashMap<>();
  private final Map<Integer, Long> bytesByLane = new HashMap<>();

  QueuedPrograms(Store store, ProgramTable table, boolean isShared) {
    this.isShared = isShared;
    this.store = store;
    this.table = table;
    store.forEach(
        RecordKind.QUEUED_PROGRAM,
        record -> {
          Decoder in = new Decoder(record);
          byte[] code = in.bytes(Limits.PROGRAM_BYTES_MAX);
          kept.put(Hash.of(code), new Kept(in.natUpTo(Integer.MAX_VALUE), code.length));
        });
  }

  Map<Integer, Long> bytesByLane() {
    return bytesByLane;
  }

  void keep(VerifiedProgram program, int lane) {
    if (!kept.containsKey(program.hash())) {
      byte[] record = new Encoder().bytes(program.bytes()).nat(lane).toArray();
      store.put(RecordKind.QUEUED_PROGRAM, program.hash(), record);
      kept.put(program.hash(), new Kept(lane, program.bytes().length));
    }
  }

  void addUser(Hash program, int lane) {
    countUser(Objects.requireNonNull(kept.get(program)), lane, 1);
  }

  void removeUser(Hash program, int lane) {
    Kept its = Objects.requireNonNull(kept.get(program));
    countUser(its, lane, -1);
    if (its.usersByLane.isEmpty()) {
      kept.remove(program);
      store.remove(RecordKind.QUEUED_PROGRAM, program);
    }
  }

  private void countUser(Kept its, int lane, int sign) {
    int users = its.usersByLane.getOrDefault(lane, 0);
    boolean changesLanes = users == 0 || users + sign == 0;
    if (changesLanes) {
      charge(its, -1);
    }
    its.usersByLane.compute(lane, (_, _) -> users + sign == 0 ? null : users + sign);
    if (changesLanes) {
      charge(its, 1);
    }
  }

  private void charge(Kept its, int sign) {
    Set<Integer> lanes =
        isShared || its.usersByLane.isEmpty() ? its.usersByLane.keySet() : Set.of(its.lane);
    for (int lane : lanes) {
      long part = (long) sign * Math.ceilDiv(its.bytes, lanes.size());
      bytesByLane.merge(lane, part, (sum, more) -> sum + more == 0 ? null : sum + more);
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
}
