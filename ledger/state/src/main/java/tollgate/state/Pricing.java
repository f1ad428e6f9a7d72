package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.machine.Deposit;
import tollgate.machine.KeptId;
import tollgate.machine.Need;
import tollgate.machine.Publication;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Reserves;
import tollgate.machine.value.Growth;
import tollgate.merge.Demand;
import tollgate.protocol.Call;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;
import tollgate.runtime.DirectCall;

/** Works out deposits, and what fits, from the state before one cut. */
final class Pricing {
  /** A purse whose tokens are all in services is open. */
  private static final Gate COUNTS_SERVICES_HOLDINGS = Gate.since(7);

  private final Books books;
  private final Map<Hash, Boolean> heldInServices = new HashMap<>();
  private final Balances balances;
  private final Imports imports;
  private final Tariff tariff;
  private final long usedBytes;
  private final long reservedUnits;
  private final long timeMs;
  private long setAsideUnits;

  Pricing(Books books, Workers workers, int deployments, long timeMs) {
    this.books = books;
    this.timeMs = timeMs;
    this.balances = new Balances(books.store(), workers, deployments);
    this.imports = new Imports(books.machine(), books.services(), deployments);
    this.tariff = books.machine().tariff();
    // Rules that lend without end must not let that crowd out those who pay.
    long unpaidBytes = books.machine().usage().unpaidUnits() * Tariff.UNIT_BYTES;
    long lentBytes = Math.max(0, unpaidBytes - tariff.unpaidBytesMax());
    this.usedBytes = books.keptBytes() - (books.has(Reserves.ARE_KEPT) ? 0 : lentBytes);
    this.reservedUnits = books.machine().reservedUnits();
  }

  /** What is neither kept nor spoken for. */
  long freeBytes() {
    return tariff.capacityBytes() - usedBytes - (reservedUnits + setAsideUnits) * Tariff.UNIT_BYTES;
  }

  /** Reserves room for a run that this cut is about to start. */
  void setAside(long units) {
    setAsideUnits += units;
  }

  long setAsideUnits() {
    return setAsideUnits;
  }

  Balances balances() {
    return balances;
  }

  /**
   * Whether paying an address opens nothing, for the merge and both engines. No purse closes before
   * the cut's end, so services' holdings are read once.
   *
   * @param moved what this cut's services have paid there so far
   */
  boolean hasPurse(Hash address, long moved) {
    return balances.balance(address) > 0
        || books.machine().hasEmptyPurse(address)
        || isKeptOpenByServices(address, moved);
  }

  boolean isKeptOpenByServices(Hash address, long moved) {
    return books.has(COUNTS_SERVICES_HOLDINGS)
        && (moved > 0
            || heldInServices.computeIfAbsent(address, it -> books.services().held(it) > 0));
  }

  Imports imports() {
    return imports;
  }

  @Nullable Need needOf(Call call) {
    return Candidate.needOf(call, books.machine());
  }

  /** One whose import has yet to come is priced again in each cut that it waits. */
  Candidate candidate(
      Call call,
      @Nullable Need need,
      List<Wanted> wanted,
      Candidate.Wait waited,
      Candidate.@Nullable Origin origin) {
    DirectCall ready = need == null ? Candidate.directCall(call, call.id()) : null;
    Deposit deposit =
        ready != null
            ? directDeposit(ready)
            : plainDeposit(call, Objects.requireNonNull(need), wanted);
    KeptId kept = waited.isQueued() ? null : keptIdOf(call);
    if (kept != null) {
      deposit = deposit.keeping(kept);
    }
    return new Candidate(
        call, need, ready, wanted, deposit, demandOf(call, deposit.tokens()), waited, origin);
  }

  static Demand demandOf(Call call, long depositTokens) {
    List<Instance.Claim> claims = call.instance().demand();
    Demand.Builder demand = new Demand.Builder(claims.size());
    for (int i = 0; i < claims.size(); i++) {
      demand.add(claims.get(i).purse(), claims.get(i).amount());
    }
    if (depositTokens > 0) {
      demand.add(call.payer(), depositTokens);
    }
    if (call.intent().isLimited()) {
      demand.addAll(Allowances.partsOf(call, depositTokens));
    }
    if (call.drawsAssets()) {
      demand.addAll(call.instance().assetDemand().stream().map(AssetDraws::partOf).toList());
    }
    return demand.build();
  }

  /** What it takes to remember the id of a call that is judged now, if that is not free. */
  @Nullable KeptId keptIdOf(Call call) {
    Window window = call.intent().window();
    return window.takesDepositAt(timeMs)
        ? new KeptId(
            call.id(), window.judgedUntilMs(), call.payer(), tariff.tokensFor(KeptId.UNITS))
        : null;
  }

  private Deposit plainDeposit(Call call, Need need, List<Wanted> all) {
    List<Growth> growths = new ArrayList<>(all.size());
    for (Wanted wanted : all) {
      Publication found = imports.mayLoadFor(call.id()) ? imports.published(wanted.key()) : null;
      if (found != null && found.deployment().equals(wanted.pin())) {
        growths.add(found.growth());
      }
    }
    return need.deposit(tariff, growths, payee -> !hasPurse(payee, 0));
  }

  private Deposit directDeposit(DirectCall call) {
    long units = call.depositUnits();
    return units == 0
        ? Deposit.NONE
        : new Deposit(units, tariff.tokensFor(units), 0, 0, Growth.NONE, null);
  }

  /** Whether the ledger would take a candidate if it kept so many more units. */
  boolean fits(Candidate candidate, long moreUnits) {
    long units = Math.min(moreUnits, Tariff.units(tariff.capacityBytes()));
    long bytes = usedBytes + units * Tariff.UNIT_BYTES;
    return Need.fits(
        candidate.call().instance(), mayStay(candidate), candidate.deposit(), bytes, tariff);
  }

  static boolean mayStay(Candidate candidate) {
    return candidate.need() != null && candidate.need().profile().mayStay();
  }

  /** Why the ledger is too full for a candidate, if it is. */
  @Nullable Refusal refusalOf(Candidate candidate) {
    return fits(candidate, 0) ? null : noRoomFor(candidate);
  }

  Refusal noRoomFor(Candidate candidate) {
    return new Refusal.NoRoom(
        "the "
            + candidate.deposit().units() * Tariff.UNIT_BYTES
            + " bytes that this could keep: it holds "
            + usedBytes
            + (reservedUnits == 0
                ? ""
                : ", and has reserved " + reservedUnits * Tariff.UNIT_BYTES + ",")
            + " of its capacity of "
            + tariff.capacityBytes()
            + ", whose last sixteenth is for calls to open programs");
  }
}
