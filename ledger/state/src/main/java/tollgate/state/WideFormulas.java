package tollgate.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Call;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * When a deployment's formulas may pass 64 bits on the way. Release 0.6.0 called such a one invalid
 * for good once its window was open, so the window must open after that release's last cut.
 */
public final class WideFormulas {
  private static final Gate ARE_KNOWN = Gate.since(7);

  private WideFormulas() {}

  /**
   * Whether a cut drops the call, if only windows from {@code fromMs} on may have such formulas.
   */
  public static boolean bar(Call call, Window window, long fromMs) {
    return call.instance().needsWideFormulas() && window.fromMs() < fromMs;
  }

  static void allowAfter(long timeMs, Store store) {
    store.put(RecordKind.SWITCH, Hash.ZERO, new Encoder().nat(timeMs).toArray());
  }

  /** The earliest start of such a window. */
  static long fromMs(Books books) {
    if (!books.has(ARE_KNOWN)) {
      return Long.MAX_VALUE;
    }
    byte[] since = books.store().get(RecordKind.SWITCH, Hash.ZERO);
    return since == null ? 0 : new Decoder(since).nat() + 1;
  }
}
