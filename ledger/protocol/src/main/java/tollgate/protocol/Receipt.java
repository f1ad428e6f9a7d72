package tollgate.protocol;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * What became of a deployment in one cut. An id gets any number of {@code RUNNING} receipts, then
 * exactly one final receipt, then any number of {@code FOLLOW_UP}s.
 *
 * @param timeMs the time of the cut at {@code height}
 * @param bound the fuel that the proof reserves
 * @param reductions the steps that this run has set off so far, whoever prepaid them
 * @param refusal present exactly when the status is {@code REFUSED}
 */
public record Receipt(
    Hash id,
    Status status,
    long height,
    long timeMs,
    Hash program,
    long bound,
    long reductions,
    Charge charge,
    Movements movements,
    Effects effects,
    @Nullable Refusal refusal) {
  public static final int VERSION = 1;

  private static final Status[] STATUSES = Status.values();

  public enum Status {
    /** Ran to its end. */
    EXECUTED,
    /** Accepted, with work carried over to a later cut. */
    RUNNING,
    /** Never ran, and never will. */
    REFUSED,
    /** Ran to its end, but some activation faulted or some message bounced. */
    FAULTED,
    /** Later news of a deployment that had ended: its timer fired, or its message bounced. */
    FOLLOW_UP;

    /** Whether this is the one receipt that answers the deployment. */
    public boolean isFinal() {
      return this != RUNNING && this != FOLLOW_UP;
    }
  }

  public Receipt {
    Require.that(
        (status == Status.REFUSED) == (refusal != null), "only a refused receipt has a refusal");
  }

  public static Receipt decode(Decoder in) {
    in.version(VERSION, "the receipt");
    return new Receipt(
        in.hash(),
        in.tag(STATUSES),
        in.nat(),
        in.nat(),
        in.hash(),
        in.nat(),
        in.nat(),
        Charge.decode(in),
        Movements.decode(in),
        Effects.decode(in),
        in.bool() ? Refusal.decode(in) : null);
  }

  public Encoder encode(Encoder out) {
    out.u8(VERSION).hash(id).tag(status).nat(height).nat(timeMs);
    out.hash(program).nat(bound).nat(reductions);
    effects.encode(movements.encode(charge.encode(out))).bool(refusal != null);
    if (refusal != null) {
      refusal.encode(out);
    }
    return out;
  }

  public byte[] toBytes() {
    return encode(new Encoder(384)).toArray();
  }
}
