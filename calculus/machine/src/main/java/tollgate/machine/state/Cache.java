package tollgate.machine.state;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.value.Code;

/** Checked programs, the least recently used first. What it holds changes no result. */
final class Cache {
  private static final int ENTRY_BYTES = 256;

  private final LinkedHashMap<Hash, Code> programs = new LinkedHashMap<>(16, 0.75f, true);
  private final long bytesMax;
  private long bytes;

  Cache(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  @Nullable Code get(Hash key) {
    return programs.get(key);
  }

  /** For one that it lacks. */
  void put(Hash key, Code code) {
    programs.put(key, code);
    bytes += heapBytesOf(code);
  }

  void trim() {
    while (bytes > bytesMax) {
      bytes -= heapBytesOf(programs.pollFirstEntry().getValue());
    }
  }

  private static long heapBytesOf(Code code) {
    return ENTRY_BYTES + 2 * code.footprint();
  }
}
