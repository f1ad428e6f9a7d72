package tollgate.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The programs of recent deployments, which later ones may name by hash alone.
 *
 * <p>A program leaves only by going unused. A full table takes no more, so a flood of programs
 * cannot push out those in use; the newcomers just go on travelling with their bytes.
 */
public final class ProgramTable {
  static final int PROGRAMS_MAX = 4096;
  static final int BYTES_MAX = 2 << 20;
  static final long IDLE_MINUTES_MAX = 10;

  private static final long MINUTE_MS = 60_000;

  private record Kept(VerifiedProgram program, long lastUsedMinute) {}

  private final Store store;
  // Other threads look programs up.
  private final Map<Hash, Kept> programs = new ConcurrentHashMap<>();
  private int bytes;
  private long prunedMinute = -1;

  ProgramTable(Store store) {
    this.store = store;
  }

  public @Nullable VerifiedProgram find(Hash hash) {
    Kept kept = programs.get(hash);
    return kept == null ? null : kept.program();
  }

  int size() {
    return programs.size();
  }

  public void noteUse(VerifiedProgram program, long timeMs) {
    long minute = timeMs / MINUTE_MS;
    Kept kept = programs.get(program.hash());
    if (kept == null) {
      if (programs.size() == PROGRAMS_MAX || bytes + program.bytes().length > BYTES_MAX) {
        return;
      }
      bytes += program.bytes().length;
      store.put(RecordKind.PROGRAM, program.hash(), program.bytes());
    } else if (kept.lastUsedMinute() == minute) {
      return;
    }
    programs.put(program.hash(), new Kept(kept == null ? program : kept.program(), minute));
    byte[] use = new Encoder().hash(program.hash()).nat(minute).toArray();
    store.put(RecordKind.PROGRAM_USE, program.hash(), use);
  }

  public void prune(long timeMs) {
    long minute = timeMs / MINUTE_MS;
    if (minute == prunedMinute) {
      return;
    }
    prunedMinute = minute;
    for (Kept kept : List.copyOf(programs.values())) {
      if (minute - kept.lastUsedMinute() > IDLE_MINUTES_MAX) {
        Hash hash = kept.program().hash();
        programs.remove(hash);
        bytes -= kept.program().bytes().length;
        store.remove(RecordKind.PROGRAM, hash);
        store.remove(RecordKind.PROGRAM_USE, hash);
      }
    }
  }

  /** Takes up what the store has. A program that is here already is not checked again. */
  void restore() {
    Map<Hash, Kept> stored = new HashMap<>();
    for (byte[] record : store.records(RecordKind.PROGRAM_USE)) {
      Decoder use = new Decoder(record);
      Hash hash = use.hash();
      VerifiedProgram known = find(hash);
      stored.put(hash, new Kept(known == null ? load(hash) : known, use.nat()));
    }
    programs.putAll(stored);
    programs.keySet().retainAll(stored.keySet());
    bytes = stored.values().stream().mapToInt(kept -> kept.program().bytes().length).sum();
    prunedMinute = -1;
  }

  private VerifiedProgram load(Hash hash) {
    return Checker.check(Objects.requireNonNull(store.get(RecordKind.PROGRAM, hash))).orThrow();
  }
}
