package tollgate.machine.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * What the scheduler remembers from cut to cut. It changes only in a cut that does some work.
 *
 * @param promptFullAt when the bucket of work for first slices is full again, on its own clock
 * @param creditFullAt likewise for the room that is lent to runs which have outgrown their deposits
 * @param virtualTicks the time of the slow runs' fair queue
 * @param sweep where the sweep over due timers goes on
 */
public record Pacing(
    long promptFullAt,
    long timersFullAt,
    long slowFullAt,
    long creditFullAt,
    long virtualTicks,
    Timetable.Alarm sweep) {
  public static final Pacing AT_REST = new Pacing(0, 0, 0, 0, 0, Timetable.Alarm.FIRST);

  static Pacing read(Decoder in) {
    return new Pacing(
        in.nat(),
        in.nat(),
        in.nat(),
        in.nat(),
        in.nat(),
        new Timetable.Alarm(in.nat(), in.nat(), in.nat(), 0));
  }

  Encoder write(Encoder out) {
    out.nat(promptFullAt).nat(timersFullAt).nat(slowFullAt).nat(creditFullAt).nat(virtualTicks);
    return out.nat(sweep.dueMs()).nat(sweep.signer()).nat(sweep.author());
  }
}
