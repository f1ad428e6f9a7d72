package tollgate.runtime.asset;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.service.AssetAccount;

/** The accounts that one cut has looked at. Each is read once, and written once at the end. */
public final class AssetCut {
  /** One account as it was before the cut, and what committed transactions have done to it. */
  private static final class Entry {
    final Hash key;
    final AssetAccount before;
    long debited;
    long credited;
    long held;
    boolean isFrozen;

    /** The time of the last freeze or thaw, and what held until after that time. */
    long changedMs = Long.MAX_VALUE;

    boolean wasFrozen;

    /** Null until it is open. */
    @Nullable Hash depositor;

    Hash lastDeployment = Hash.ZERO;
    boolean changesList;

    Entry(Hash key, AssetAccount before) {
      this.key = key;
      this.before = before;
      this.held = before.held();
      this.isFrozen = before.isFrozen();
      this.wasFrozen = isFrozen;
      this.depositor = before.isEmpty() ? null : before.depositor();
    }

    boolean isFrozenAt(long timeMs) {
      return changedMs < timeMs ? isFrozen : wasFrozen;
    }

    void take(AssetMove move) {
      switch (move.kind()) {
        case DEBIT -> debited += move.amount();
        case CREDIT -> credited += move.amount();
        case HOLD -> held += move.amount();
        case FREEZE -> isFrozen = move.amount() > 0;
        case ISSUE -> {}
      }
    }

    AssetAccount after() {
      long balance = before.balance() - debited + credited;
      Hash payer = depositor == null ? Hash.ZERO : depositor;
      return new AssetAccount(before.asset(), before.purse(), balance, held, isFrozen, payer);
    }
  }

  private static final class Sums {
    long balances;
    long held;
  }

  /**
   * An account that has gone, whose deposit is to go home.
   *
   * @param deployment the last whose work changed it
   */
  public record Closed(Hash deployment, Hash depositor, Hash issuer) {}

  private final AssetRecords records;
  private final LongSupplier nowMs;
  private final Map<Holder, Entry> entries = new LinkedHashMap<>();
  private final Map<Hash, Sums> touched = new LinkedHashMap<>();
  private final Map<Hash, Long> burnt = new LinkedHashMap<>();
  private int changedLists;

  /** A call asks about the same account many times in a row. */
  private @Nullable Entry last;

  /** {@code nowMs} gives the time of the call or turn that runs. */
  public AssetCut(AssetRecords records, LongSupplier nowMs) {
    this.nowMs = nowMs;
    this.records = records;
  }

  public boolean isFrozen(Hash asset, Hash purse) {
    return isFrozen(asset, purse, nowMs.getAsLong());
  }

  /** A freeze holds from the next cut's time, though a queue may run both in one cut. */
  public boolean isFrozen(Hash asset, Hash purse, long timeMs) {
    return entry(asset, purse).isFrozenAt(timeMs);
  }

  /** What earlier cuts left in a balance, and this one has not taken. */
  public long available(Hash asset, Hash purse) {
    Entry entry = entry(asset, purse);
    return entry.before.balance() - entry.debited;
  }

  /** Whether this cut has paid a balance, which can be taken only in a later one. */
  public boolean hasPaid(Hash asset, Hash purse) {
    return entry(asset, purse).credited > 0;
  }

  public boolean isOpen(Hash asset, Hash purse) {
    return entry(asset, purse).depositor != null;
  }

  public void open(Hash asset, Hash purse, Hash depositor) {
    entry(asset, purse).depositor = depositor;
  }

  /** Whether taking what is {@linkplain #available available} would leave the account empty. */
  public boolean isOnlyABalance(Hash asset, Hash purse) {
    Entry entry = entry(asset, purse);
    return entry.credited == 0 && entry.held == 0 && !entry.isFrozen;
  }

  /** Opens an account on the deposit of another, which must then {@link #closeWithoutRefund}. */
  public void shareDeposit(Hash asset, Hash from, Hash to) {
    entry(asset, to).depositor = entry(asset, from).depositor;
  }

  /** Closes an empty account now. A later payment must open it again. */
  public void closeWithoutRefund(Hash asset, Hash purse) {
    entry(asset, purse).depositor = null;
  }

  /**
   * How much more may be minted before a receipt's sums could overflow. The supply at the start of
   * the cut and all that transactions add to it must fit in 63 bits, whatever others burn.
   */
  public long mintable(Hash asset) {
    return Long.MAX_VALUE
        - burnt.getOrDefault(asset, 0L)
        - records.issue(asset).orElseThrow().supply();
  }

  void addBurnt(Hash asset, long amount) {
    burnt.merge(asset, amount, Long::sum);
  }

  /** 1 if these moves of one account would empty it, -1 if they would fill it again, or else 0. */
  int emptiedBy(List<AssetMove> moves) {
    Entry now = entry(moves.getFirst().asset(), moves.getFirst().purse());
    Entry trial = new Entry(now.key, now.after());
    moves.forEach(trial::take);
    return Boolean.compare(trial.after().isEmpty(), trial.before.isEmpty());
  }

  /** The records that it has read or will write, by which its work is counted. */
  public int recordCount() {
    return entries.size() + touched.size() + changedLists;
  }

  /** Enters one of a finished transaction's moves. */
  public void enter(AssetMove move, Hash deployment) {
    touched.computeIfAbsent(move.asset(), _ -> new Sums());
    Entry entry = entry(move.asset(), move.purse());
    entry.lastDeployment = deployment;
    if (move.kind() == AssetMove.Kind.FREEZE) {
      entry.wasFrozen = entry.isFrozenAt(nowMs.getAsLong());
      entry.changedMs = nowMs.getAsLong();
    }
    entry.take(move);
    Invariant.check(entry.debited <= entry.before.balance(), "no account is overdrawn");
    if (!entry.changesList && entry.before.isEmpty() != entry.after().isEmpty()) {
      entry.changesList = true;
      changedLists++;
    }
  }

  /** Each account that a finished transaction has moved. */
  public void forEachChanged(Consumer<AssetAccount> action) {
    for (Entry entry : entries.values()) {
      if (!entry.lastDeployment.equals(Hash.ZERO)) {
        action.accept(entry.before);
      }
    }
  }

  /** Writes the accounts, checks each touched asset's supply, and returns those that closed. */
  public List<Closed> finish() {
    if (touched.isEmpty()) {
      return List.of();
    }
    records.prefetchLists(
        entries.values().stream()
            .filter(it -> it.changesList)
            .map(it -> it.before.purse())
            .toList());
    List<Closed> closed = new ArrayList<>();
    entries.values().forEach(entry -> write(entry, closed));
    touched.forEach(
        (asset, sums) -> {
          Issue issue = records.issue(asset).orElseThrow().plus(0, sums.balances, sums.held);
          Invariant.check(
              issue.supply() == issue.balances() + issue.held(),
              "an asset's supply = its balances + what is held");
          records.put(issue);
        });
    return closed;
  }

  private void write(Entry entry, List<Closed> closed) {
    AssetAccount after = entry.after();
    Hash depositor = entry.depositor;
    Invariant.check(after.held() >= 0, "a service gives back only what it holds");
    Invariant.check(depositor != null || after.isEmpty(), "an account has a deposit");
    if (after.equals(entry.before)) {
      return;
    }
    records.replace(entry.key, entry.before, after);
    Sums sums = touched.computeIfAbsent(after.asset(), _ -> new Sums());
    sums.balances += after.balance() - entry.before.balance();
    sums.held += after.held() - entry.before.held();
    if (after.isEmpty() && depositor != null) {
      Hash issuer = records.issue(after.asset()).orElseThrow().issuer();
      closed.add(new Closed(entry.lastDeployment, depositor, issuer));
    }
  }

  private Entry entry(Hash asset, Hash purse) {
    if (last == null || !last.before.purse().equals(purse) || !last.before.asset().equals(asset)) {
      last = entries.computeIfAbsent(new Holder(asset, purse), this::read);
    }
    return last;
  }

  private Entry read(Holder holder) {
    Hash key = AssetAccount.recordKey(holder.asset(), holder.purse());
    return new Entry(key, records.account(key, holder.asset(), holder.purse()));
  }
}
