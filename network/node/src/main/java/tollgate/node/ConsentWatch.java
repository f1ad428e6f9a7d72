package tollgate.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.List;
import tollgate.consensus.Warnings;
import tollgate.host.Loop;
import tollgate.node.host.ConsentSlip;
import tollgate.validator.Validator;

/**
 * Says for whom a restarted validator waits in a stall, and brings it its operator's consent. It
 * touches the disk from the loop, but only at a start and around such a wait.
 */
final class ConsentWatch {
  private static final System.Logger LOG = System.getLogger("tollgate.node");
  private static final long TICK_MICROS = 250_000;
  private static final long REMINDER_MICROS = 10_000_000;

  private final Loop loop;
  private final Validator validator;
  private final ConsentSlip slip;
  private boolean mayHaveSlip = true;
  private long remindMicros;

  ConsentWatch(Loop loop, Validator validator, ConsentSlip slip) {
    this.loop = loop;
    this.validator = validator;
    this.slip = slip;
    remindMicros = loop.nowMicros();
  }

  void tick() {
    loop.after(TICK_MICROS, this::tick);
    List<Integer> awaited =
        validator.isReady() ? List.of() : validator.status().warnings().awaited();
    boolean isWaiting = !awaited.isEmpty();
    if (isWaiting && loop.nowMicros() >= remindMicros) {
      remindMicros = loop.nowMicros() + REMINDER_MICROS;
      LOG.log(Level.WARNING, NodeMain.WAITING + awaited + ": " + Warnings.AWAITED_ADVICE);
    }
    try {
      if ((isWaiting || mayHaveSlip) && slip.poll(isWaiting)) {
        boolean isTaken = validator.vouchForDisk();
        LOG.log(
            Level.WARNING,
            "the operator vouches for this disk"
                + (isTaken ? "" : ", but it is a copy, and waits"));
        slip.answer(isTaken);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    mayHaveSlip = isWaiting;
  }
}
