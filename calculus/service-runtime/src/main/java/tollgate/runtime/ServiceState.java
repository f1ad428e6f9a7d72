package tollgate.runtime;

import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Type;
import tollgate.machine.Clock;
import tollgate.machine.edition.Gate;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Functions;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;
import tollgate.runtime.value.ValueCodec;

/**
 * One service's state during one transaction. Rows and timers are written at once, to records that
 * can be rolled back. Cells and the end are read once, and written at the commit.
 */
final class ServiceState {
  /** Earlier rules let an end go back before timers that were due, and no late timer move it. */
  private static final Gate SPARES_DUE_TIMERS = Gate.since(7);

  /** A cell that has been read. A stack in it shrinks in place. */
  private static final class Cell {
    final long storedTokens;
    final Hash storedHome;
    Value value;
    boolean isAssigned;

    Cell(Value stored) {
      value = stored;
      storedTokens = stored instanceof Stack stack ? stack.count() : 0;
      storedHome = stored instanceof Stack stack ? stack.home() : Hash.ZERO;
    }

    boolean hasChanged() {
      return isAssigned || (value instanceof Stack stack && stack.count() != storedTokens);
    }
  }

  private record FreedDeposit(Hash depositor, long units, int columns) {
    static FreedDeposit of(Layout.Row row, Service.Table table) {
      return new FreedDeposit(row.depositor(), row.room(table), row.paidColumns());
    }
  }

  final Deployed deployed;
  private final Transaction transaction;
  private final Accounts accounts;
  private final OrderedMap map;
  private final @Nullable Cell[] cells;

  /** By the key of each removed row. They go home at the commit, unless the row is put back. */
  private @Nullable Map<Bytes, FreedDeposit> freed;

  // The row that was read last, since it is often written next.
  private byte @Nullable [] lastKey;
  private byte @Nullable [] lastRow;

  private final long storedEndMs;
  private OptionalLong movedEndMs = OptionalLong.empty();
  private boolean isToRefile;

  ServiceState(Transaction transaction, Deployed deployed) {
    this.transaction = transaction;
    this.accounts = transaction.accounts;
    this.deployed = deployed;
    this.map = deployed.state();
    this.storedEndMs = deployed.endMs();
    this.cells = new Cell[deployed.service().cells().size()];
  }

  Value cell(int index, Scope scope) {
    return load(index, scope).value;
  }

  /** A stack that was there goes home. */
  void assign(int index, Value value, Scope scope) {
    Cell cell = load(index, scope);
    if (cell.value instanceof Stack old) {
      accounts.track(old);
    }
    cell.value = value instanceof Stack stack ? stack.split(stack.count()) : value;
    cell.isAssigned = true;
  }

  /** Its stacks are copies, which only {@link #take} makes real. */
  Layout.@Nullable Row row(byte[] key) {
    if (!Arrays.equals(key, lastKey)) {
      lastRow = map.get(key);
      lastKey = key;
    }
    return lastRow == null ? null : Layout.Row.of(lastRow);
  }

  /** Removes a row that has just been read, and returns its value. */
  Value take(Service.Table table, byte[] key, Layout.Row row) {
    map.remove(key);
    lastKey = null;
    freed = freed == null ? new TreeMap<>() : freed;
    freed.put(Bytes.wrap(key), FreedDeposit.of(row, table));
    return accounts.release(row.value(), deployed.id(), key);
  }

  /** The stacks of a row that was there go home. */
  void put(Service.Table table, byte[] key, Value value, Scope scope) {
    Layout.Row old = row(key);
    FreedDeposit held =
        old != null
            ? FreedDeposit.of(old, table)
            : freed == null ? null : freed.remove(Bytes.wrap(key));
    if (old != null) {
      transaction.cut.count(accounts.release(old.value(), deployed.id(), key).size());
    }
    Layout.Row row = held == null ? null : onOldDeposit(table, value, held, scope);
    if (row == null) {
      row = Layout.Row.paidInFull(transaction.payer, value);
      transaction.setAside(0, Prices.rowRoom(table), deployed.id());
      if (held != null) {
        accounts.refund(held.depositor(), 0, held.units(), deployed.id());
      }
    }
    map.put(key, row.toBytes());
    lastKey = null;
    accounts.store(value, deployed.id(), key);
  }

  /**
   * A row keeps its deposit, unless new columns make it need more room. In a ledger that may lack
   * that room, it does so even then, for as long as what it really holds fits.
   */
  private Layout.@Nullable Row onOldDeposit(
      Service.Table table, Value value, FreedDeposit held, Scope scope) {
    if (held.units() == Prices.rowRoom(table)) {
      return Layout.Row.paidInFull(held.depositor(), value);
    }
    if (!transaction.mayLackRoom()) {
      return null;
    }
    Value trimmed = scope.trimmed(table, (Value.Items) value, held.columns());
    return Prices.rowRoom(table, trimmed.size()) <= held.units()
        ? new Layout.Row(held.depositor(), trimmed, held.columns())
        : null;
  }

  /** Its fuel and room must be held already. */
  void add(Layout.Timer timer, long askedMs) {
    boolean isForThePresent =
        transaction.cut.has(Clock.KEEPS_ORDER) && timer.dueMs() == transaction.nowIn(deployed.id());
    byte[] key = timer.key(askedMs, map.records().takeSerial(), isForThePresent);
    map.put(key, timer.toBytes());
    accounts.store(timer.arguments(), deployed.id(), key);
    isToRefile = true;
  }

  /** Has the commit work out again when the service's next turn is. */
  void refile() {
    isToRefile = true;
  }

  long endMs() {
    return movedEndMs.orElse(storedEndMs);
  }

  /** It aborts the call if the end has come, unless that has waited for it. */
  void requireLiving() {
    if (movedEndMs.isPresent() || !transaction.cut.isInTimeFor(deployed)) {
      transaction.cut.requireBefore(endMs());
    }
  }

  /** See {@link Deployed#wasClosed}. */
  private byte[] encodeEnd(long endMs) {
    Encoder out = new Encoder(10).nat(endMs);
    ServiceCut cut = transaction.cut;
    boolean closes =
        endMs <= cut.nowMs() && (cut.has(Clock.KEEPS_ORDER) || cut.hasQueuedCalls(deployed));
    return (closes ? out.bool(true) : out).toArray();
  }

  /** Once {@code on end} has begun, the end is final. */
  void endAt(Value time) {
    long nowMs = transaction.nowIn(deployed.id());
    boolean sparesTimers = transaction.cut.has(SPARES_DUE_TIMERS);
    if (nowMs < storedEndMs || (sparesTimers && !isWindingUp())) {
      long soonestMs = sparesTimers ? Math.min(nowMs, storedEndMs) : 0;
      movedEndMs = OptionalLong.of(Functions.clamp(time, soonestMs, deployed.charter().latestMs()));
    }
  }

  /** Whether {@code on end} has begun, or a timer runs that the end came before. */
  boolean isWindingUp() {
    return transaction.isPastTheEndOf(deployed.id()) || map.get(Layout.WINDING_UP_KEY) != null;
  }

  /** Whether the end has come, and no timer is left that could move it. */
  boolean isOver() {
    OrderedMap.Entry first = Layout.firstTimer(map);
    return transaction.nowIn(deployed.id()) >= endMs()
        && (first == null || new Decoder(first.value()).nat() > endMs());
  }

  void commit() {
    for (int i = 0; i < cells.length; i++) {
      Cell cell = cells[i];
      if (cell != null && cell.hasChanged()) {
        Encoder out = new Encoder((int) cell.value.size() + Long.BYTES);
        map.put(Layout.cellKey(i), ValueCodec.write(cell.value, out).toArray());
        if (cell.value instanceof Stack stack) {
          accounts.hold(stack.asset(), cell.storedHome, -cell.storedTokens, deployed.id());
        }
        accounts.store(cell.value, deployed.id(), Layout.cellKey(i));
        transaction.cut.count(cell.value.size());
      } else if (cell != null && cell.value instanceof Stack) {
        accounts.handovers.store(cell.value, deployed.id(), Layout.cellKey(i));
      }
    }
    if (freed != null) {
      for (FreedDeposit it : freed.values()) {
        accounts.refund(it.depositor(), 0, it.units(), deployed.id());
      }
    }
    if (movedEndMs.isPresent()) {
      map.put(Layout.END_KEY, encodeEnd(movedEndMs.getAsLong()));
    }
    if (isToRefile || movedEndMs.isPresent()) {
      transaction.cut.file(deployed);
    }
  }

  private Cell load(int index, Scope scope) {
    Cell cell = cells[index];
    if (cell == null) {
      byte[] stored = map.get(Layout.cellKey(index));
      Type type = deployed.service().cells().get(index).type();
      cell = new Cell(stored == null ? scope.blank(type) : ValueCodec.read(new Decoder(stored)));
      cells[index] = cell;
      if (cell.value instanceof Stack) {
        accounts.handovers.recall(cell.value, deployed.id(), Layout.cellKey(index));
      }
      transaction.cut.count(cell.value.size());
    }
    return cell;
  }
}
