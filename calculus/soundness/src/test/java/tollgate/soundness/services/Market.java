package tollgate.soundness.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.AssetAccount;
import tollgate.machine.Census;
import tollgate.machine.Outcome;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.RecordSource;
import tollgate.machine.value.Fault;
import tollgate.runtime.DirectCall;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.runtime.Result;
import tollgate.runtime.ServiceCut;
import tollgate.runtime.Services;
import tollgate.runtime.World;
import tollgate.runtime.asset.AssetMove;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;
import tollgate.soundness.services.Values.Holder;

/**
 * The real evaluator with the least of a ledger around it. After every cut it checks each supply
 * against a recount of the state, and that the tokens spent are the steps taken.
 */
final class Market {
  static final List<Hash> USERS = Stream.of("ann", "bob", "cy").map(Hash::ofText).toList();
  static final long WEALTH = 1L << 50;
  static final Map<Hash, Long> GENESIS =
      Map.of(USERS.get(0), WEALTH, USERS.get(1), WEALTH, USERS.get(2), WEALTH);

  /** Not 1, so that tokens and units of room cannot be confused. */
  static final long UNIT_TOKENS = 3;

  private static final Tariff TARIFF = new Tariff(UNIT_TOKENS, Tariff.CAPACITY_BYTES_DEFAULT);

  private record Purses(Map<Hash, Long> balances) implements World {
    @Override
    public long balance(Hash address) {
      return balances.getOrDefault(address, 0L);
    }

    @Override
    public boolean hasPurse(Hash address) {
      return balances.containsKey(address);
    }
  }

  final Map<Hash, Long> balances = new HashMap<>(GENESIS);

  /** Those of timers and ends too. */
  final List<Result> results = new ArrayList<>();

  private final Map<Hash, byte[]> records = new TreeMap<>();
  private final Map<Holder, Long> assetsByResults = new HashMap<>();
  private Services services = new Services(Edition.NEWEST, TARIFF, RecordSource.of(records));
  private long reductions;
  private long purseDeposits;
  private int deployments;
  private long height;
  private long timeMs;

  /** A deployment that its last purse's owner signs. */
  DirectCall sign(Instance instance, List<Hash> imports) {
    Hash id = Hash.ofText("deployment " + deployments++);
    return new DirectCall(id, instance, instance.purses().getLast(), imports, Bytes.EMPTY);
  }

  /** Runs what is due and then the calls, and gives the calls' results. */
  List<Result> cut(long elapsedMs, List<DirectCall> calls) {
    timeMs += elapsedMs;
    ServiceCut cut = services.begin(++height, timeMs, new Purses(balances));
    List<Result> due = cut.runDue(Long.MAX_VALUE, 0);
    List<Result> called = calls.stream().map(cut::run).toList();
    List<Result> refunds = cut.closeAccounts();
    cut.finish().forEach(this::store);
    for (var opened : cut.openedPurses()) {
      assertThat(balances.put(opened.address(), 0L)).as("a purse is opened once").isNull();
      purseDeposits += UNIT_TOKENS;
    }
    List<Hash> filled =
        balances.keySet().stream()
            .filter(it -> balances.get(it) == 0 && cut.moved(it) > 0)
            .toList();
    cut.wakeEstates(List.of(), filled).forEach(this::store);
    Map<Hash, Long> moved = new HashMap<>(balances);
    moved.replaceAll((purse, before) -> before + cut.moved(purse));
    calls.forEach(this::debit);
    Stream.of(due, called, refunds).flatMap(List::stream).forEach(this::enter);
    assertThat(balances).as("the balances that the receipts give").isEqualTo(moved);
    assetsByResults.values().removeIf(it -> it == 0);
    assertThat(assetBalances())
        .as("the accounts that the receipts give")
        .isEqualTo(assetsByResults);
    checkSupply();
    return called;
  }

  List<AssetAccount> accounts() {
    return records.entrySet().stream()
        .filter(it -> it.getKey().toBytes()[0] == AssetAccount.FAMILY)
        .map(it -> Decoder.whole(it.getValue(), AssetAccount::decode))
        .toList();
  }

  Map<Holder, Long> assetBalances() {
    return accounts().stream()
        .filter(it -> it.balance() > 0)
        .collect(Collectors.toMap(it -> new Holder(it.asset(), it.purse()), AssetAccount::balance));
  }

  /** The deposits of accounts, by payer. */
  Map<Hash, Long> lodged() {
    return accounts().stream()
        .collect(Collectors.toMap(AssetAccount::depositor, _ -> UNIT_TOKENS, Long::sum));
  }

  /** The payer of each deposit that an estate keeps for its heir's purse. */
  List<Hash> estateDepositors() {
    Records stored = new Records(Edition.NEWEST, RecordSource.of(records));
    OrderedMap open = new OrderedMap(stored, Family.OPEN_ESTATES.key(0));
    return Stream.iterate(open.first(), Objects::nonNull, open::after)
        .filter(it -> it.value().length > 0)
        .map(it -> Hash.read(it.value(), 0))
        .toList();
  }

  /** What the merge would let a purse draw of an asset other than the token. */
  long drawable(Hash asset, Hash purse) {
    AssetAccount account = services.assets().account(asset, purse);
    return account.isFrozen() ? 0 : account.balance();
  }

  long supply(Hash asset) {
    return services.assets().issue(asset).orElseThrow().supply();
  }

  /** Forgets all that is cached. */
  void restart() {
    services = new Services(Edition.NEWEST, TARIFF, RecordSource.of(records));
  }

  boolean has(Hash service) {
    return services.find(service).isPresent();
  }

  Data read(Hash service, Query query) {
    Reply reply = services.read(services.find(service).orElseThrow(), query, height, timeMs);
    assertThat(reply).isInstanceOf(Reply.Answer.class);
    return ((Reply.Answer) reply).value();
  }

  /** Every record but that of the running totals. */
  Map<Hash, Bytes> state() {
    Map<Hash, Bytes> state = new HashMap<>();
    records.forEach((key, bytes) -> state.put(key, Bytes.wrap(bytes.clone())));
    state.remove(Family.TOTALS.key());
    return state;
  }

  /** The machine holds each call to its constants, so a wrong one shows as one of these faults. */
  void checkNoneRanOut() {
    assertThat(results)
        .flatExtracting(result -> result.progress().notices())
        .noneMatch(it -> it.reason() == Fault.Reason.RAN_DRY)
        .noneMatch(it -> it.reason() == Fault.Reason.WORK_LIMIT);
  }

  private void store(Outcome.Change change) {
    records.compute(change.key(), (_, _) -> change.value());
  }

  private void debit(DirectCall call) {
    Instance instance = call.instance();
    instance.demand().forEach(claim -> move(claim.purse(), -claim.amount()));
    long units = DirectCall.depositUnits(instance, call.intent());
    move(instance.purses().getFirst(), -UNIT_TOKENS * units);
  }

  private void enter(Result result) {
    results.add(result);
    reductions += result.progress().reductions();
    result.collected().forEach(claim -> move(claim.purse(), -claim.amount()));
    result.progress().credits().forEach(credit -> move(credit.purse(), credit.amount()));
    for (AssetMove move : result.assets()) {
      int sign =
          move.kind() == AssetMove.Kind.CREDIT ? 1 : move.kind() == AssetMove.Kind.DEBIT ? -1 : 0;
      assetsByResults.merge(
          new Holder(move.asset(), move.purse()), sign * move.amount(), Long::sum);
    }
  }

  private void move(Hash purse, long tokens) {
    assertThat(balances).as("going home never needs room").containsKey(purse);
    assertThat(balances.merge(purse, tokens, Long::sum)).as("a balance").isNotNegative();
  }

  private void checkSupply() {
    Census census = services.census(new Census(new TreeMap<>(), 0, 0, 0, 0, 0, 0));
    assertThat(services.totals().held()).as("the tokens held").isEqualTo(census.held());
    long free = balances.values().stream().mapToLong(Long::longValue).sum();
    assertThat(free + census.held() + purseDeposits + reductions)
        .as("the supply")
        .isEqualTo(WEALTH * USERS.size());
    assertThat(services.totals().spent()).isEqualTo(reductions);
    for (Hash purse : balances.keySet()) {
      assertThat(services.held(purse)).isEqualTo(census.heldByPurse().getOrDefault(purse, 0L));
    }
  }
}
