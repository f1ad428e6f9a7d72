package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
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
    Surcharge surcharge,
    Charge charge,
    Movements movements,
    Effects effects,
    @Nullable Refusal refusal) {
  /** A receipt has the lowest version that can say all of it, so 0.1.0's keep their bytes. */
  private static final int FIRST_VERSION = 1;

  /** It adds the surcharge, emitters and the refusal {@code no-room}. */
  private static final int SECOND_VERSION = 2;

  private static final Status[] STATUSES = Status.values();

  public enum Status {
    /** Ran to its end. */
    EXECUTED,
    /** Accepted, with work carried over to a later cut, or {@linkplain #isQueued queued}. */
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

  /** One with no surcharge. */
  public Receipt(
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
    this(
        id,
        status,
        height,
        timeMs,
        program,
        bound,
        reductions,
        Surcharge.NONE,
        charge,
        movements,
        effects,
        refusal);
  }

  public static Receipt decode(Decoder in) {
    int version = in.u8();
    Require.that(
        version == FIRST_VERSION || version == SECOND_VERSION,
        "the receipt has a version that this release cannot read");
    Receipt receipt = decodeBody(in, version == SECOND_VERSION);
    Require.that(receipt.version() == version, "a receipt has the lowest version that fits it");
    if (receipt.refusal != null || receipt.effects.names().isEmpty()) {
      return receipt;
    }
    List<Name> names = new ArrayList<>(receipt.effects.names());
    Movements noted = MovementNotes.takeFrom(names, receipt.movements);
    return noted.legs() == null ? receipt : receipt.with(noted, receipt.effects.withNames(names));
  }

  private static Receipt decodeBody(Decoder in, boolean isSecond) {
    return new Receipt(
        in.hash(),
        in.tag(STATUSES),
        in.nat(),
        in.nat(),
        in.hash(),
        in.nat(),
        in.nat(),
        isSecond ? Surcharge.decode(in) : Surcharge.NONE,
        Charge.decode(in),
        Movements.decode(in),
        Effects.decode(in, isSecond),
        in.bool() ? Refusal.decode(in) : null);
  }

  public Encoder encode(Encoder out) {
    int version = version();
    boolean isSecond = version == SECOND_VERSION;
    out.u8(version).hash(id).tag(status).nat(height).nat(timeMs);
    out.hash(program).nat(bound).nat(reductions);
    if (isSecond) {
      surcharge.encode(out);
    }
    movements.encode(charge.encode(out));
    encodeNames(effects.encodeBeforeNames(out, isSecond)).bool(refusal != null);
    if (refusal != null) {
      refusal.encode(out);
    }
    return out;
  }

  /** The names as they are encoded, with all that is noted among them. */
  public List<Name> namesAndNotes() {
    Decoder in = new Decoder(Encoder.bytesOf(this::encodeNames));
    return in.list(in.remaining(), Name::decode);
  }

  private Encoder encodeNames(Encoder out) {
    List<Name> names = effects.names();
    int count = names.size();
    byte[] moves = MovementNotes.textOf(movements);
    out.nat((long) count + MovementNotes.namesFor(moves) + effects.notes().nameCount());
    for (int i = 0; i < count; i++) {
      names.get(i).encode(out);
    }
    return effects.notes().encodeNames(MovementNotes.encodeNames(moves, out));
  }

  /** What each balance that it moved gained or lost, for what, and to or from whom. */
  public List<Item> items() {
    return Item.of(this);
  }

  /** The texts that came with its payments. */
  public List<Reference> references() {
    return Reference.of(this);
  }

  /** The purse that this receipt debits for the fuel and the deposit, if it does. */
  @Nullable Hash payer() {
    return status == Status.FOLLOW_UP || movements.debits().isEmpty()
        ? null
        : movements.debits().getFirst().purse();
  }

  public Receipt with(Movements moved, Effects said) {
    return new Receipt(
        id,
        status,
        height,
        timeMs,
        program,
        bound,
        reductions,
        surcharge,
        charge,
        moved,
        said,
        refusal);
  }

  /**
   * Whether it only says that the deployment is final and waits for its turn. It is no part of the
   * run, whose receipts follow as if it were not there. A refusal may follow instead.
   */
  public boolean isQueued() {
    return status == Status.RUNNING && bound == 0 && reductions == 0 && !hasEarlier();
  }

  /** Whether it begins the run of a message that a service sent, which no one signed. */
  public boolean isOfMessage() {
    boolean isOfRun = status != Status.REFUSED && status != Status.FOLLOW_UP;
    return isOfRun && !isQueued() && !hasEarlier() && movements.debits().isEmpty();
  }

  /** Whether its run began in an earlier cut. See {@link WholeRun}. */
  public boolean hasEarlier() {
    boolean isOfRun = status != Status.REFUSED && status != Status.FOLLOW_UP;
    // Under rules 3, which made no notes, only the lack of debits tells.
    boolean goesOnUnderRules3 =
        !effects.notes().isTyped() && bound > 0 && movements.debits().isEmpty();
    return isOfRun && (effects.notes().previousHeight() > 0 || goesOnUnderRules3);
  }

  /**
   * Whether this comes right after another receipt of its run. It names that one's height, except
   * under rules 3, and its count of steps goes on from that one's.
   */
  public boolean follows(Receipt earlier) {
    long previousHeight = effects.notes().previousHeight();
    return hasEarlier()
        && earlier.id.equals(id)
        && earlier.status == Status.RUNNING
        && (previousHeight == 0 ? earlier.height < height : earlier.height == previousHeight)
        && earlier.reductions + movements.burnt() == reductions;
  }

  public byte[] toBytes() {
    return Encoder.bytesOf(this::encode);
  }

  private int version() {
    boolean needsSecond =
        surcharge.deposit() != 0
            || surcharge.fee() != 0
            || refusal instanceof Refusal.NoRoom
            || effects.nameEmitters();
    return needsSecond ? SECOND_VERSION : FIRST_VERSION;
  }
}
