package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.protocol.DevelopmentPurses.key;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.crypto.Domain;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.Holding;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Admitted;
import tollgate.protocol.Amount;
import tollgate.protocol.AssetFlow;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Effects;
import tollgate.protocol.Genesis;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Item;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.TrialBalance;
import tollgate.protocol.Window;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.store.Storage;

/**
 * A small ledger to tell stories on. Every cut is also applied to a copy that was just restored
 * from a snapshot and has a helper thread, and the two must agree; and no id may get two final
 * receipts.
 */
final class Exchange {
  static final int USERS = 8;
  static final long FUEL = 10_000_000;
  static final long MONEY = 1000;
  static final long CUT_MS = 50;
  static final long LIFETIME_MS = 60_000;
  static final Purse FIRM = new DevelopmentPurses(2 * USERS).joint(0);

  private static final Domain NETWORK = new Domain(Hash.ofText("test"), 0);
  private static final Map<String, VerifiedProgram> PROVED = new ConcurrentHashMap<>();

  final Ledger ledger;
  final List<Receipt> receipts = new ArrayList<>();
  long nowMs = 1_000_000;
  long lifetimeMs = LIFETIME_MS;

  /** What the last cut allocated on the heap. */
  long allocatedBytes;

  /** The bytes of services' programs that it checked on the copy, whose caches were empty. */
  long checkedBytes;

  /** Is shown each cut before it runs. */
  Consumer<CheckedCut> cuts = _ -> {};

  final Rulebook rulebook;
  private final Map<Hash, Receipt> answers = new HashMap<>();
  private final Map<String, VerifiedProgram> pinned = new HashMap<>();
  private final TrialBalance books = new TrialBalance();
  private final boolean hasWholeBooks;
  private long nonce;
  private boolean isChecked = true;
  private int cutsPerCopy = 1;
  private boolean isSwitching;

  Exchange(Budget budget) {
    this(budget, FUEL);
  }

  Exchange(Budget budget, long fuel) {
    this(budget, fuel, Tariff.DEVELOPMENT);
  }

  Exchange(Budget budget, long fuel, Tariff tariff) {
    this(Edition.NEWEST, budget, fuel, tariff);
  }

  Exchange(Edition edition, Budget budget, long fuel, Tariff tariff) {
    this(edition, budget, fuel, tariff, Storage.MEMORY);
  }

  Exchange(Edition edition, Budget budget, long fuel, Tariff tariff, Storage storage) {
    List<Amount> balances = new ArrayList<>();
    for (int user = 0; user < USERS; user++) {
      balances.add(new Amount(main(user).address(), fuel));
      balances.add(new Amount(wallet(user).address(), MONEY));
    }
    this.rulebook =
        Rulebook.of(
            Arrays.stream(Edition.values())
                .filter(it -> it.compareTo(edition) >= 0)
                .map(it -> new GatedRules(it, budget, tariff))
                .toArray(Rules[]::new));
    this.ledger = Ledger.create(Genesis.of(balances), rulebook, storage);
    this.hasWholeBooks = edition.has(Gate.since(TrialBalance.FIRST_RULES));
  }

  /** For measuring: no copy is restored, and no receipt is kept. */
  Exchange withoutChecks() {
    isChecked = false;
    return this;
  }

  /** For long histories: only one cut in so many also runs on a restored copy. */
  Exchange copyingOneCutIn(int cuts) {
    cutsPerCopy = cuts;
    return this;
  }

  /** Has a program stand in for one of the examples. */
  void pin(String file, VerifiedProgram program) {
    pinned.put(example(file), program);
  }

  static Purse main(int user) {
    return DevelopmentPurses.purse(user, 0);
  }

  static Purse wallet(int user) {
    return DevelopmentPurses.purse(user, 1);
  }

  static Data address(Purse purse) {
    return new Data.Blob(Bytes.wrap(purse.address().toBytes()));
  }

  static String example(String file) {
    try {
      return Files.readString(Path.of(System.getProperty("tollgate.root"), "examples", file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static VerifiedProgram prove(String source) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(Exchange::example));
    return PROVED.computeIfAbsent(source, _ -> Prover.prove(source, options).orThrow().program());
  }

  static CheckedCut.Entry byHash(CheckedCut.Entry entry) {
    return new CheckedCut.Entry(entry.authorized().withoutProgram(), null);
  }

  /** Signed by the user, whose main purse pays and whose wallet is any other purse. */
  CheckedCut.Entry deploy(int user, String source, UnaryOperator<Intent.Builder> more) {
    return deploy(user, programOf(source), more);
  }

  CheckedCut.Entry deploy(int user, VerifiedProgram program, UnaryOperator<Intent.Builder> more) {
    return deployFrom(main(user), user, program, more);
  }

  CheckedCut.Entry deployFrom(
      Purse payer, int user, VerifiedProgram program, UnaryOperator<Intent.Builder> more) {
    Intent.Builder builder =
        Intent.builder(NETWORK, program.hash(), Window.starting(nowMs, lifetimeMs), nonce++);
    builder.signer(key(user).publicKey()).purse(payer);
    program.program().header().purses().stream().skip(1).forEach(_ -> builder.purse(wallet(user)));
    return attach(Deployment.unsigned(more.apply(builder).build()).signedBy(key(user)), program);
  }

  /** Signed by users 0 and 1, who speak for {@link #FIRM}. That pays, once it has been funded. */
  CheckedCut.Entry deployAsFirm(VerifiedProgram program, UnaryOperator<Intent.Builder> more) {
    Intent.Builder builder =
        Intent.builder(NETWORK, program.hash(), Window.starting(nowMs, lifetimeMs), nonce++);
    builder.signer(key(0).publicKey()).signer(key(1).publicKey()).purse(FIRM);
    program.program().header().purses().stream().skip(1).forEach(_ -> builder.purse(wallet(0)));
    Deployment unsigned = Deployment.unsigned(more.apply(builder).build());
    return attach(unsigned.signedBy(key(0)).signedBy(key(1)), program);
  }

  /** A transfer whose payee pays the fuel. */
  CheckedCut.Entry sweep(int from, long amount, int to) {
    VerifiedProgram program = programOf(example("transfer.rho"));
    Intent intent =
        Intent.builder(NETWORK, program.hash(), Window.starting(nowMs, LIFETIME_MS), nonce++)
            .signer(key(to).publicKey())
            .signer(key(from).publicKey())
            .purse(main(to))
            .purse(wallet(from))
            .arguments(List.of(address(wallet(to)), new Data.Int(amount)))
            .build();
    return attach(Deployment.unsigned(intent).signedBy(key(to)).signedBy(key(from)), program);
  }

  private static CheckedCut.Entry attach(Deployment signed, VerifiedProgram program) {
    Deployment deployment = signed.withProgram(Bytes.wrap(program.bytes()));
    return new CheckedCut.Entry(Authorized.check(deployment, NETWORK).orThrow(), program);
  }

  CheckedCut.Entry deploy(int user, String source, Data... arguments) {
    return deploy(user, source, builder -> builder.arguments(List.of(arguments)));
  }

  private VerifiedProgram programOf(String source) {
    return pinned.containsKey(source) ? pinned.get(source) : prove(source);
  }

  CheckedCut.Entry transfer(int from, int to, long amount) {
    return deploy(from, example("transfer.rho"), address(wallet(to)), new Data.Int(amount));
  }

  /** User 0 sells. */
  CheckedCut.Entry auction(String lot, long lastsMs) {
    return auction(lot, lastsMs, wallet(0));
  }

  CheckedCut.Entry auction(String lot, long lastsMs, Purse proceeds) {
    return deploy(
        0,
        example("auction.rho"),
        new Data.Text(lot),
        address(proceeds),
        new Data.Int(1),
        new Data.Int(nowMs + lastsMs));
  }

  CheckedCut.Entry bid(int user, String lot, CheckedCut.Entry auction, long amount) {
    return call(
        user, example("bid.rho"), auction, "bid/" + lot, new Data.Text(lot), new Data.Int(amount));
  }

  /** A call to a program that is not among the examples, proved against what it has published. */
  CheckedCut.Entry callOf(
      int user, String source, CheckedCut.Entry callee, String label, Data... arguments) {
    Name name = new Name(callee.authorized().parties().caller(), label);
    Imports imports =
        Imports.NONE
            .orLookup(_ -> ledger.published(name).map(PublishedName::type))
            .withPublishers(_ -> Optional.ofNullable(callee.attached()));
    Options options = Options.DEFAULT.withImports(imports).acceptingTolls();
    pinned.computeIfAbsent(source, _ -> Prover.prove(source, options).orThrow().program());
    return call(user, source, callee, label, arguments);
  }

  /** A program that is proved against the types that open names have now. */
  CheckedCut.Entry sendTo(int user, String source, Data... arguments) {
    Imports imports =
        Imports.NONE.withOpenNames(
            name -> ledger.openShapes(name).stream().findFirst().map(ChannelType::of));
    pinned.computeIfAbsent(
        source,
        _ ->
            Prover.prove(source, Options.DEFAULT.withImports(imports).acceptingTolls())
                .orThrow()
                .program());
    return deploy(user, source, arguments);
  }

  CheckedCut.Entry call(
      int user, String source, CheckedCut.Entry callee, String label, Data... arguments) {
    Import name =
        new Import(callee.authorized().parties().caller(), label, callee.authorized().id());
    return deploy(user, source, builder -> builder.importing(name).arguments(List.of(arguments)));
  }

  Receipt dryRun(CheckedCut.Entry entry) {
    return ledger.dryRun(Admitted.check(entry.authorized(), entry.attached()).orThrow().call());
  }

  static List<String> faults(Receipt receipt) {
    return receipt.effects().faults().stream().map(Effects.Fault::code).toList();
  }

  /** An empty cut, as the first under the next rules. */
  void switchRules() {
    long height = ledger.checkpoint().height() + 1;
    CheckedCut cut = new CheckedCut(height, Hash.ofText("cut " + height), nowMs, List.of());
    ledger.switchRulesAndApply(cut, Workers.NONE);
  }

  /** Has the next cut, with all its checks, be the first under the next rules. */
  void switchRulesInNextCut() {
    isSwitching = true;
  }

  /** A cut of one lane. */
  Applied cut(CheckedCut.Entry... entries) {
    return cutOf(List.of(Arrays.asList(entries)));
  }

  Applied cutOf(List<List<CheckedCut.Entry>> lanes) {
    nowMs += CUT_MS;
    long height = ledger.checkpoint().height() + 1;
    CheckedCut cut =
        new CheckedCut(
            height,
            Hash.ofText("cut " + height),
            nowMs,
            IntStream.range(0, lanes.size())
                .mapToObj(i -> new CheckedCut.Lane(i, lanes.get(i)))
                .toList());
    cuts.accept(cut);
    boolean switches = isSwitching;
    isSwitching = false;
    if (!isChecked) {
      return apply(cut, ledger, switches, Workers.NONE);
    }
    Applied again = null;
    if (cut.height() % cutsPerCopy == 0) {
      Ledger copy = restored();
      again = apply(cut, copy, switches, Schedules.any(cut.height()));
      checkedBytes = ((Books) copy.engine()).services().checkedBytes();
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Applied applied = apply(cut, ledger, switches, Workers.NONE);
    allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;
    if (again != null) {
      assertThat(again.receipts()).isEqualTo(applied.receipts());
      assertThat(again.dropped()).isEqualTo(applied.dropped());
      assertThat(again.checkpoint()).isEqualTo(applied.checkpoint());
    }
    assertThat(ledger.census().held()).isEqualTo(applied.checkpoint().supply().held());
    for (Receipt receipt : applied.receipts()) {
      receipts.add(receipt);
      assertThat(Decoder.whole(receipt.toBytes(), Receipt::decode).movements())
          .isEqualTo(receipt.movements());
      assertThatPaymentsArrived(receipt);
      if (applied.checkpoint().rules() >= TrialBalance.FIRST_RULES) {
        assertThat(TrialBalance.flawIn(receipt)).as("%s", receipt).isEmpty();
        books.enter(receipt);
      }
      if (receipt.status().isFinal()) {
        assertThat(answers.put(receipt.id(), receipt)).as("an earlier answer").isNull();
      }
    }
    if (hasWholeBooks && !applied.hasCarriedWork() && !applied.receipts().isEmpty()) {
      assertThatItemsAddUp();
    }
    return applied;
  }

  private static void assertThatPaymentsArrived(Receipt receipt) {
    Map<List<Hash>, Long> credited = new HashMap<>();
    for (AssetFlow flow : receipt.movements().flows()) {
      flow.credits().forEach(it -> credited.put(List.of(flow.asset(), it.purse()), it.tokens()));
    }
    for (Item item : receipt.items()) {
      if (item.kind() == Item.Kind.PAYMENT && item.amount() > 0) {
        assertThat(credited.merge(List.of(item.asset(), item.purse()), -item.amount(), Long::sum))
            .as("what was credited, less the payments")
            .isNotNegative();
      }
    }
  }

  private void assertThatItemsAddUp() {
    books
        .supplies()
        .forEach(
            (asset, supply) ->
                assertThat(ledger.asset(asset).orElseThrow().supply()).isEqualTo(supply));
    long tokens = 0;
    for (TrialBalance.Held said : books.held()) {
      assertThat(List.of(said.deposited(), said.prepaid(), said.inContracts()))
          .as("%s", said)
          .allMatch(it -> it >= 0);
      if (said.asset().equals(Movements.TOKEN)) {
        tokens += said.total();
        assertThatTokensAreHeld(said);
      } else {
        assertThat(ledger.account(said.asset(), said.purse()).held())
            .as("%s", said)
            .isEqualTo(said.total());
      }
    }
    assertThat(tokens).isEqualTo(ledger.checkpoint().supply().held());
  }

  /** The search for holdings is bounded, so it may find only some. */
  private void assertThatTokensAreHeld(TrialBalance.Held said) {
    assertThat(ledger.held(said.purse())).as("%s", said).isEqualTo(said.total());
    Map<Boolean, Long> found =
        ledger.holdings(said.purse(), 100).stream()
            .collect(
                Collectors.partitioningBy(
                    it -> it.kind() == Holding.Kind.DEPOSIT,
                    Collectors.summingLong(Holding::amount)));
    assertThat(found.get(true)).as("%s", said).isLessThanOrEqualTo(said.deposited());
    assertThat(found.get(false))
        .as("%s", said)
        .isLessThanOrEqualTo(said.prepaid() + said.inContracts());
  }

  private static Applied apply(CheckedCut cut, Ledger to, boolean switches, Workers workers) {
    return switches ? to.switchRulesAndApply(cut, workers) : to.apply(cut, workers);
  }

  /** Empty cuts, until nothing is delayed or running. */
  void settle() {
    for (int cuts = 0; ledger.sizes().delayed() + ledger.sizes().running() > 0; cuts++) {
      assertThat(cuts).as("cuts taken to settle").isLessThan(2000);
      cut();
    }
  }

  /** Lets time pass, until no timer and no work is left. */
  void runOut() {
    for (int cuts = 0; cut().hasCarriedWork() || isBusy(); cuts++) {
      assertThat(cuts).as("cuts taken to run out").isLessThan(5000);
      nowMs = Math.max(nowMs, ledger.nextTimerMs().orElse(0));
    }
  }

  private boolean isBusy() {
    return ledger.nextTimerMs().isPresent() || ledger.sizes().delayed() > 0;
  }

  boolean isAnswered(CheckedCut.Entry entry) {
    return answers.containsKey(entry.authorized().id());
  }

  Receipt answer(CheckedCut.Entry entry) {
    assertThat(answers).containsKey(entry.authorized().id());
    return answers.get(entry.authorized().id());
  }

  /** The refusal's code, or else the status; or "unanswered". */
  String fate(CheckedCut.Entry entry) {
    Receipt answer = answers.get(entry.authorized().id());
    if (answer == null) {
      return "unanswered";
    }
    return answer.refusal() == null ? answer.status().name() : answer.refusal().code();
  }

  /** Of one that was refused as {@code no-room}. */
  String reason(CheckedCut.Entry entry) {
    return ((Refusal.NoRoom) Objects.requireNonNull(answer(entry).refusal())).reason().code();
  }

  /** What the ledger keeps, and what it has reserved. */
  long committedBytes() {
    return ledger.keptBytes() + ledger.storageUse().orElseThrow().reservedBytes();
  }

  long money(int user) {
    return ledger.balance(wallet(user).address());
  }

  Ledger restored() {
    return restored(Storage.MEMORY);
  }

  Ledger restored(Storage storage) {
    try (LedgerView view = ledger.view()) {
      Restorer restorer = Restorer.begin(view.checkpoint(), view.manifest(), storage, null);
      IntStream.range(0, view.chunkCount()).forEach(i -> restorer.add(i, view.chunk(i)));
      return restorer.finish(rulebook);
    }
  }
}
