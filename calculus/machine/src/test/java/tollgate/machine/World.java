package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.Migration;
import tollgate.machine.state.RecordSource;
import tollgate.machine.state.Written;
import tollgate.machine.value.Fault;
import tollgate.prover.Attempt;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/**
 * A machine with just enough ledger around it: purses that go as negative as they like, and the
 * records. After every cut it checks the supply against a full recount.
 */
final class World {
  private static final Map<String, VerifiedProgram> PROVED = new ConcurrentHashMap<>();
  private static final long CUT_MS = 10;

  /** With no merge to refuse anything, a small capacity is to ration room, and be no ceiling. */
  private static final Elsewhere ENDLESS_ROOM =
      new Elsewhere() {
        @Override
        public long keptBytes() {
          return -Tariff.CAPACITY_BYTES_MAX;
        }
      };

  /** Every address has a purse. */
  static final Purses PURSES =
      new Purses() {
        @Override
        public long balance(Hash address) {
          return Long.MAX_VALUE / 2;
        }

        @Override
        public Elsewhere elsewhere() {
          return ENDLESS_ROOM;
        }
      };

  final Map<Hash, Long> balances = new TreeMap<>();
  final Map<Hash, byte[]> records = new TreeMap<>();
  final List<Progress> history = new ArrayList<>();

  /** Of all that every cut has reported, changed records included. */
  Hash trace = Hash.ZERO;

  Machine machine;
  long timeMs;
  long reads;

  Edition edition;
  private final Budget budget;
  private final List<Accepted> pending = new ArrayList<>();
  private final Map<Hash, Long> demands = new HashMap<>();
  private final TreeSet<Hash> signers = new TreeSet<>();
  private boolean restartsAfterEachCut;
  private boolean takesDeposits;
  private boolean recounts = true;
  private long height;
  private Hash company;

  private final class CountedRecords implements RecordSource {
    @Override
    public byte[] get(Hash key) {
      reads++;
      return records.get(key);
    }

    @Override
    public Iterable<byte[]> all() {
      return records.values();
    }
  }

  World(Edition edition, Budget budget, Tariff tariff) {
    this.edition = edition;
    this.budget = budget;
    this.machine = new Machine(edition, budget, tariff, new CountedRecords(), Machine.CACHE_BYTES);
  }

  World(Budget budget) {
    this(Edition.NEWEST, budget, Tariff.DEVELOPMENT);
  }

  World() {
    this(Budget.DEFAULT);
  }

  static Hash address(String name) {
    return Hash.ofText("address of " + name);
  }

  /** For a large state, since a recount reads all of it. */
  World recounting(boolean afterEachCut) {
    recounts = afterEachCut;
    return this;
  }

  World restartingAfterEachCut() {
    restartsAfterEachCut = true;
    return this;
  }

  /** Proves a program against the names that are published now. */
  VerifiedProgram prove(String source) {
    return source.contains("import ")
        ? attempt(source).orThrow().program()
        : PROVED.computeIfAbsent(source, _ -> attempt(source).orThrow().program());
  }

  Attempt attempt(String source) {
    Imports imports = Imports.NONE.orLookup(spec -> published(spec.label()).map(Publication::type));
    return Prover.prove(
        source,
        Options.DEFAULT.withImports(imports).allowingFaults().acceptingTolls().withoutSource());
  }

  Hash deploy(String signer, String source, Data... arguments) {
    return deploy(signer, prove(source), arguments);
  }

  /** Accepts a deployment for the next cut. */
  Hash deploy(String signer, VerifiedProgram program, Data... arguments) {
    Accepted accepted = prepare(signer, program, arguments);
    for (Instance.Claim claim : accepted.demand()) {
      balances.merge(claim.purse(), -claim.amount(), Long::sum);
      demands.merge(accepted.id(), claim.amount(), Long::sum);
    }
    pending.add(accepted);
    return accepted.id();
  }

  /** Fuel comes from the purse named as the signer; a declared purse p is "signer.p". */
  Accepted prepare(String signer, VerifiedProgram program, Data... arguments) {
    var header = program.program().header();
    List<Hash> purses = new ArrayList<>(List.of(address(signer)));
    header.purses().stream().skip(1).forEach(name -> purses.add(address(signer + "." + name)));
    List<Publication> imports =
        header.imports().stream().map(each -> published(each.name()).orElseThrow()).toList();
    signers.add(address(signer));
    Instance instance = program.instantiate(List.of(arguments), purses).instanceOrThrow();
    Hash id = Hash.ofText("deployment " + demands.size());
    return new Accepted(
        id,
        instance,
        imports,
        List.of(address(signer)),
        company,
        false,
        depositFor(instance, imports),
        () -> Bytes.EMPTY);
  }

  /** From now on signers speak for a joint purse. */
  World speakingFor(String jointPurse) {
    company = address(jointPurse);
    return this;
  }

  /** From now on deployments put up deposits, as they do on a ledger. */
  World takingDeposits() {
    takesDeposits = true;
    return this;
  }

  private Deposit depositFor(Instance instance, List<Publication> imports) {
    var growths = imports.stream().map(Publication::growth).toList();
    return takesDeposits
        ? machine.needOf(instance).deposit(machine.tariff(), growths, _ -> false)
        : Deposit.NONE;
  }

  Outcome cut() {
    return cutAt(timeMs + CUT_MS);
  }

  Outcome cutAt(long newTimeMs) {
    timeMs = newTimeMs;
    Outcome outcome = machine.run(++height, timeMs, List.copyOf(pending), PURSES);
    pending.clear();
    Encoder seen =
        new Encoder()
            .hash(trace)
            .hash(outcome.pairings())
            .nat(outcome.ticks())
            // The vectors are older than legs, which only the receipts of rules 6 have.
            .text(
                ("" + outcome.progress()).replaceAll("legs=\\[(?:Leg\\[[^]]*+](?:, )?)*+], ", ""));
    for (Outcome.Change change : outcome.changes()) {
      byte[] value = change.value();
      byte[] old = value == null ? records.remove(change.key()) : records.put(change.key(), value);
      assertThat(old != null || value != null).as("only a stored record is removed").isTrue();
      seen.hash(change.key()).bytes(value == null ? new byte[0] : value);
    }
    trace = seen.digest();
    outcome.progress().forEach(this::book);
    if (recounts) {
      checkSupply(outcome);
    }
    if (restartsAfterEachCut) {
      restart();
    }
    return outcome;
  }

  /** Runs cuts until nothing is carried, and returns how many that took. */
  int settle() {
    int cuts = 0;
    do {
      cut();
      cuts++;
    } while (machine.carried() > 0);
    return cuts;
  }

  /** From then on it has a cache of nothing. */
  void restart() {
    machine = new Machine(edition, budget, machine.tariff(), new CountedRecords(), 0);
  }

  void switchToRules5() {
    Migration.fromRules4(new CountedRecords(), changes -> write(changes, records));
    edition = Edition.RULES_5;
    restart();
  }

  static void write(Map<Hash, Written> changes, Map<Hash, byte[]> records) {
    Outcome.Change.allOf(changes).forEach(it -> records.compute(it.key(), (_, _) -> it.value()));
  }

  /** The deployments that the next cut will run. */
  List<Accepted> pending() {
    return List.copyOf(pending);
  }

  Hash stateHash() {
    Encoder all = new Encoder();
    records.forEach((key, value) -> all.hash(key).bytes(value));
    return all.digest();
  }

  long storedBytes() {
    return records.values().stream().mapToLong(value -> value.length).sum();
  }

  long balance(String purse) {
    return balances.getOrDefault(address(purse), 0L);
  }

  List<Progress> progressOf(Hash deployment) {
    return history.stream().filter(each -> each.deployment().equals(deployment)).toList();
  }

  List<String> outputOf(Hash deployment) {
    return progressOf(deployment).stream().flatMap(each -> each.output().stream()).toList();
  }

  List<Notice> noticesOf(Hash deployment) {
    return progressOf(deployment).stream().flatMap(each -> each.notices().stream()).toList();
  }

  private Optional<Publication> published(String label) {
    return signers.stream().flatMap(each -> machine.published(each, label).stream()).findFirst();
  }

  private void book(Progress progress) {
    history.add(progress);
    progress.credits().forEach(each -> balances.merge(each.purse(), each.amount(), Long::sum));
    assertThat(progress.notices()).noneMatch(notice -> notice.reason() == Fault.Reason.RAN_DRY);
    if (progress.phase() != Progress.Phase.LATER) {
      Progress.Charge charge = progress.charge();
      assertThat(charge.held()).isNotNegative();
      assertThat(charge.spent() + charge.held() + charge.returned() + charge.paid())
          .isEqualTo(demands.get(progress.deployment()));
    }
  }

  private void checkSupply(Outcome outcome) {
    Census census = machine.census();
    Outcome.Totals totals = outcome.totals();
    long inPurses = balances.values().stream().mapToLong(Long::longValue).sum();
    assertThat(inPurses + census.held() + totals.spent()).as("the change in supply").isZero();
    assertThat(totals.held()).isEqualTo(census.held());
    assertThat(totals.spent()).isEqualTo(history.stream().mapToLong(Progress::reductions).sum());
    census.heldByPurse().forEach((purse, held) -> assertThat(machine.held(purse)).isEqualTo(held));
  }
}
