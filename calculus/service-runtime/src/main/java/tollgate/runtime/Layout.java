package tollgate.runtime;

import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Type;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Value;
import tollgate.runtime.value.ValueCodec;

/** The keys and values in the one ordered map that holds all of a service's state. */
final class Layout {
  /** A key's first byte tells what it is for. After these comes one for each table. */
  static final int CELLS = 3;

  static final int TIMERS = 4;
  static final int FIRST_TABLE = 5;

  /** When the service ends, if that was moved. */
  static final byte[] END_KEY = {0};

  /** The {@link Upgrade} whose notice is running, if any. */
  static final byte[] POSTED_KEY = {0, 0};

  /** Its {@link HeldClock}, while it is behind. */
  static final byte[] CLOCK_KEY = {0, 1};

  /** The ids of the imports that the posted upgrade adds, if any. */
  static final byte[] PARTNERS_KEY = {0, 2};

  /** Its key in the {@link Agenda}, if it has one. */
  static final byte[] TURN_KEY = {1};

  /** Present once {@code on end} has run. */
  static final byte[] WINDING_UP_KEY = {2};

  /** From here on, entries hold tokens. */
  static final byte[] CONTENTS = {CELLS};

  private static final byte[] TIMERS_PREFIX = {TIMERS};

  /**
   * The value under {@link #WINDING_UP_KEY}. It is empty at first.
   *
   * @param hasWaited whether the service has put off leaving for a cut
   * @param lastAsset that of the last account that its {@link Estate} has dealt with, or zeros
   */
  record WindingUp(boolean hasWaited, Hash lastAsset) {
    static WindingUp of(byte[] bytes) {
      return new WindingUp(
          bytes.length > 0 && bytes[0] == 1, bytes.length > 1 ? Hash.read(bytes, 1) : Hash.ZERO);
    }

    byte[] toBytes() {
      Encoder out = new Encoder(1 + Hash.BYTES).u8(hasWaited ? 1 : 0);
      return (lastAsset.equals(Hash.ZERO) ? out : out.hash(lastAsset)).toArray();
    }
  }

  /**
   * A row's value, and whose deposit it has. An upgrade may have added columns since that was paid.
   *
   * @param paidColumns how many the deposit is for. The value may have more, but no fewer
   */
  record Row(Hash depositor, Value value, int paidColumns) {
    static Row of(byte[] bytes) {
      Decoder in = new Decoder(bytes);
      Hash depositor = in.hash();
      Value value = ValueCodec.read(in);
      return new Row(depositor, value, in.remaining() == 0 ? columnsOf(value) : in.u8());
    }

    /** One whose deposit is for all that it has. */
    static Row paidInFull(Hash depositor, Value value) {
      return new Row(depositor, value, columnsOf(value));
    }

    private static int columnsOf(Value value) {
      return value instanceof Value.Items row && !row.isList() ? row.items().length : 0;
    }

    /** What its deposit was paid for. */
    long room(Service.Table table) {
      boolean isNarrow =
          table.value().kind() == Type.Kind.TUPLE && paidColumns < table.value().parts().size();
      return Prices.rowRoom(isNarrow ? table.withColumns(paidColumns) : table);
    }

    byte[] toBytes() {
      Encoder out = new Encoder(2 * Hash.BYTES + (int) value.size());
      ValueCodec.write(value, out.hash(depositor));
      return (paidColumns == columnsOf(value) ? out : out.u8(paidColumns)).toArray();
    }
  }

  /**
   * A stored call.
   *
   * @param cause the deployment whose follow-up tells of it
   * @param payer whose steps and room it holds
   * @param arguments a tuple
   * @param origin see {@link Outliving#originOf}. Only a program that owes an else keeps one
   */
  record Timer(
      long dueMs,
      Hash cause,
      Hash payer,
      long steps,
      long room,
      int method,
      Value arguments,
      @Nullable Value origin) {
    static Timer of(byte[] bytes) {
      return read(new Decoder(bytes), in -> in.remaining() == 0 ? null : ValueCodec.read(in));
    }

    /** It leaves the arguments unread. */
    static int methodOf(byte[] bytes) {
      return read(new Decoder(bytes), _ -> Value.Items.UNIT).method();
    }

    private static Timer read(Decoder in, Function<Decoder, @Nullable Value> next) {
      return new Timer(
          in.nat(),
          in.hash(),
          in.hash(),
          in.nat(),
          in.nat(),
          in.u8(),
          Objects.requireNonNull(next.apply(in)),
          next.apply(in));
    }

    /**
     * Those that were set for the past come first among their time's, in the order asked for.
     *
     * @param isForThePresent whether it was set at its own time. The key then ends in a mark
     */
    byte[] key(long askedMs, long serial, boolean isForThePresent) {
      Encoder key = new Encoder(34).u8(TIMERS).fixed64(dueMs);
      (askedMs < dueMs ? key.fixed64(0).fixed64(askedMs) : key).fixed64(serial);
      return (isForThePresent ? key.u8(1) : key).toArray();
    }

    /** See {@link Deployed#placeMs}. */
    static long placeMsOf(OrderedMap.Entry entry) {
      return new Decoder(entry.value()).nat() + (entry.key().length - 1) % Long.BYTES;
    }

    byte[] toBytes() {
      Encoder out = new Encoder().nat(dueMs).hash(cause).hash(payer);
      ValueCodec.write(arguments, out.nat(steps).nat(room).u8(method));
      return (origin == null ? out : ValueCodec.write(origin, out)).toArray();
    }
  }

  /** What a cell, a timer or a row holds. A cell's deposit is part of the service's own. */
  record Kept(Hash depositor, long steps, long room, Value value) {
    static Kept in(OrderedMap.Entry entry, Service service) {
      int part = entry.key()[0];
      if (part == CELLS) {
        return new Kept(Hash.ZERO, 0, 0, ValueCodec.read(new Decoder(entry.value())));
      }
      if (part == TIMERS) {
        Timer timer = Timer.of(entry.value());
        return new Kept(timer.payer(), timer.steps(), timer.room(), timer.arguments());
      }
      Row row = Row.of(entry.value());
      return new Kept(
          row.depositor(), 0, row.room(service.tables().get(part - FIRST_TABLE)), row.value());
    }
  }

  private Layout() {}

  static byte[] cellKey(int cell) {
    return new byte[] {CELLS, (byte) cell};
  }

  static byte[] rowKey(int table, Value key) {
    return ValueCodec.writeKey(key, rowsOf(table)).toArray();
  }

  /** The start of each of a table's keys. */
  static Encoder rowsOf(int table) {
    return new Encoder(48).u8(FIRST_TABLE + table);
  }

  static Value keyOf(OrderedMap.Entry row) {
    return ValueCodec.read(new Decoder(row.key(), 1, row.key().length - 1));
  }

  static OrderedMap.@Nullable Entry firstTimer(OrderedMap state) {
    return state.first(TIMERS_PREFIX, TIMERS_PREFIX);
  }
}
