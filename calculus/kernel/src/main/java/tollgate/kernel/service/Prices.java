package tollgate.kernel.service;

import java.util.List;
import tollgate.kernel.Limits;
import tollgate.kernel.Shape;
import tollgate.kernel.Steps;
import tollgate.kernel.Tariff;

/**
 * What each term costs in steps, room and ticks. The checker and the machine both read this table.
 * Where a price depends on a {@link Type size}, the machine gives that of the value, and the
 * checker the greatest that it can have. Room never depends on a value, steps only for output, and
 * nothing depends on how state is stored.
 */
public final class Prices {
  /** The steps of starting a routine. They are part of its own cost. */
  public static final int CALL = 1;

  public static final int BRANCH = 1;
  public static final int TURN = 1;
  public static final int ASSIGN = 1;

  /** The steps for each row that is touched. */
  public static final int ROW = 1;

  /** The steps of setting a timer. */
  public static final int SCHEDULE = 1;

  /** The most that the entry of an upgrade may take. Whoever posts it pays. */
  public static final Cost UPGRADE_ENTRY = new Cost(256, 16, ServiceLimits.WORK_MAX);

  /** The steps of handing a message to the machine. */
  public static final int SEND = 1;

  /** The room of a payment or a new home, which may open a balance. */
  public static final int HOME_ROOM = 1;

  /** The ticks of each term that is evaluated, and of each node of a binder. */
  public static final int TERM_TICKS = 2;

  /** The ticks of reaching another service. */
  public static final int INVOKE_TICKS = 200;

  private static final int SIGNATURE_STEPS = 32;
  private static final int PRIMITIVE_TICKS = 8;
  private static final int ROW_TICKS = 1000;

  /** Each stack that is made may end as a payment. */
  private static final int PAYMENT_TICKS = 400;

  /** What a row, a timer or a service weighs besides its values. */
  private static final int RECORD_BYTES = 96;

  /** The record of an asset, with its name and its issuer's label. */
  private static final int ISSUE_BYTES = 2 * RECORD_BYTES + 2 * Limits.LABEL_BYTES_MAX;

  private static final int FREE_OUTPUT_BYTES = 256;

  /** About what a small call adds to the history for each of its steps. */
  private static final int OUTPUT_BYTES_PER_STEP = 64;

  /** The records of an upgrade, with the name of each method. */
  private static final int UPGRADE_BYTES =
      1024 + ServiceLimits.MEMBERS_MAX * Limits.LABEL_BYTES_MAX;

  /** More than the program that sends one message has. */
  private static final int LETTER_BYTES = 512;

  /** What a small call of a plain contract keeps. A run that needs more borrows, as any does. */
  private static final int LETTER_ROOM_BYTES = 4096;

  private static final int LETTER_TICKS = 16_000;

  /** A word, an asset and an address. */
  private static final int FREEZE_EVENT_BYTES = 104;

  private Prices() {}

  public static int steps(Primitive op) {
    return switch (op) {
      case MOVE -> 0;
      case VERIFY_ED25519, VERIFY_SECP256K1 -> SIGNATURE_STEPS;
      default -> 1;
    };
  }

  /** The steps of a primitive whose operands, but for its places, have this size together. */
  public static long steps(Primitive op, long operandBytes) {
    boolean isShown = op == Primitive.EMIT || op == Primitive.ANNOUNCE;
    return steps(op) + (isShown ? outputSteps(operandBytes) : 0);
  }

  /** The steps of showing a value of this size in a receipt, which every validator keeps. */
  public static long outputSteps(long bytes) {
    return Math.max(0, bytes - FREE_OUTPUT_BYTES) / OUTPUT_BYTES_PER_STEP;
  }

  public static int room(Primitive op) {
    return switch (op) {
      case JOIN, REHOME, DEPOSIT, MINT, FREEZE, ESTATE -> HOME_ROOM;
      default -> 0;
    };
  }

  /** The ticks of a primitive whose operands, but for its places, have this size together. */
  public static long ticks(Primitive op, long operandBytes) {
    return fixedTicks(op) + ticksPerWord(op) * (operandBytes / Limits.NODE_BYTES);
  }

  /** The ticks for each 8 bytes of the operands. Where it is 0, no one need weigh them. */
  public static int ticksPerWord(Primitive op) {
    return switch (op) {
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL -> 1;
      case CONCAT, SLICE, CONTAINS, TO_UTF8_BYTES -> 1;
      case TO_BYTE_ARRAY, TO_TEXT, SHA_256, VERIFY_ED25519, VERIFY_SECP256K1 -> 4;
      case KECCAK_256, BLAKE2B_256 -> 8;
      case EMIT, ANNOUNCE, UPGRADE -> 128;
      default -> 0;
    };
  }

  /** The ticks of showing a block's result in its receipt, which are an event's for each byte. */
  public static long outputTicks(Type result) {
    return ticksPerWord(Primitive.EMIT) * (result.bytesMax() / Limits.NODE_BYTES);
  }

  /** The ticks of testing or keeping a value of this size. */
  public static long valueTicks(long bytes) {
    return bytes / Limits.NODE_BYTES;
  }

  /**
   * The ticks of touching a row whose key and value have this size, which is 0 if it is missing.
   */
  public static long rowTicks(long bytes) {
    return ROW_TICKS + bytes;
  }

  /** The deposit for a row, whatever it holds. */
  public static long rowRoom(Service.Table table) {
    return rowRoom(table, table.value().bytesMax());
  }

  /** The same for a row whose value has this size. */
  public static long rowRoom(Service.Table table, long valueBytes) {
    return Tariff.units(RECORD_BYTES + table.key().bytesMax() + valueBytes);
  }

  /**
   * Beyond {@link #SCHEDULE}: the steps that a timer holds, the room for itself and its method, and
   * the ticks of storing it.
   */
  public static Cost timer(Signature method) {
    long bytes = bytesMax(method.parameters());
    Cost held = method.cost();
    return new Cost(
        held.steps(), held.room() + Tariff.units(RECORD_BYTES + bytes), rowTicks(bytes));
  }

  /**
   * Beyond {@link #SEND}: the fuel and the room with which a message of so many bytes starts its
   * own run, and the ticks of starting that.
   */
  public static Cost letter(Shape shape, long bytes) {
    long fuel = Steps.unwrap(LETTER_BYTES + bytes) + Steps.SEND + shape.toll().constant();
    return new Cost(fuel, Tariff.units(LETTER_ROOM_BYTES + 2 * bytes), LETTER_TICKS + 4 * bytes);
  }

  /** What a posted program of so many bytes holds, if its cells take so many bytes more. */
  public static Cost upgrade(long programBytes, long cellBytes) {
    long units = Tariff.units(UPGRADE_BYTES + programBytes + cellBytes);
    return new Cost(UPGRADE_ENTRY.steps(), UPGRADE_ENTRY.room() + units, 0);
  }

  /** The deposit for a service's own record, with its arguments, its cells and its assets. */
  public static long serviceRoom(List<Type> parameters, Service service) {
    return Tariff.units(recordBytes(parameters, service));
  }

  /**
   * What deploying a service takes besides its entry: its record, and what {@code on end} holds.
   */
  public static Cost birth(List<Type> parameters, Service service) {
    Cost end = service.ending() == null ? Cost.ZERO : service.ending().onEnd().cost();
    long bytes = recordBytes(parameters, service);
    return new Cost(end.steps(), end.room() + Tariff.units(bytes), rowTicks(bytes));
  }

  /** The greatest size of all these together. */
  public static long bytesMax(List<Field> fields) {
    long bytes = 0;
    for (Field field : fields) {
      bytes += field.type().bytesMax();
    }
    return bytes;
  }

  private static long recordBytes(List<Type> parameters, Service service) {
    long bytes =
        2 * RECORD_BYTES + bytesMax(service.cells()) + (long) ISSUE_BYTES * service.assets().size();
    for (Type type : parameters) {
      // The end may open its heir's account of each asset that it was given.
      boolean isInherited = service.ending() != null && type.kind() == Type.Kind.ASSET;
      bytes += type.bytesMax() + (isInherited ? HOME_ROOM * Tariff.UNIT_BYTES : 0);
    }
    return bytes;
  }

  private static int fixedTicks(Primitive op) {
    return switch (op) {
      case MULTIPLY, DIVIDE, REMAINDER -> 3 * PRIMITIVE_TICKS;
      case TO_TEXT, SHA_256, KECCAK_256, BLAKE2B_256 -> 128;
      case UPGRADE -> 4 * ROW_TICKS;
      case EMIT, ANNOUNCE -> 200;
      case VERIFY_ED25519 -> 6_000;
      case VERIFY_SECP256K1 -> 24_000;
      case MOVE, SPLIT, JOIN, REHOME, DEPOSIT, BURN -> PAYMENT_TICKS;
      case END_AT, COLLECT, MINT, ESTATE -> ROW_TICKS;
      case FREEZE -> ROW_TICKS + (int) ticks(Primitive.EMIT, FREEZE_EVENT_BYTES);
      default -> PRIMITIVE_TICKS;
    };
  }
}
