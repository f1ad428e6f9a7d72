package tollgate.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.USERS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.Contents;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.state.RandomProgram.Kind;

/**
 * {@linkplain RandomProgram Random programs} call one another, alone and in crowds, on a ledger
 * that is restored from a snapshot before every cut. {@code -Dtollgate.seeds=N} searches further.
 */
class RandomProgramsTest {
  private static final long RICH = 1_000_000_000_000L;
  private static final int CUTS = 40;
  private static final int LASTS_MS_MAX = 3_000;

  private static final int CROWD_MAX = 6;
  private static final long CUT_TICKS_MAX = 12_000_000;

  // What a cut may allocate. The first part covers loading classes, and analysing new programs.
  private static final long CUT_BYTES = 24 << 20;
  private static final long BYTES_PER_TICK = 16;

  private record Service(CheckedCut.Entry entry, String suffix, List<Kind> kinds) {
    Name name(String label) {
      return new Name(entry.authorized().parties().caller(), label + suffix);
    }
  }

  final List<String> sources = new ArrayList<>();
  private final List<Service> services = new ArrayList<>();
  private Random random;
  private boolean strains;
  Exchange exchange;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("tollgate.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noneHaltsTheLedgerAndOnceAllHaveRetiredNoMoneyIsHeld(long seed) {
    playToTheEnd(seed, Edition.NEWEST);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norIfTheRulesChangeHalfWay(long seed) {
    playToTheEnd(seed, Edition.RULES_4);
    assertThat(exchange.ledger.checkpoint().rules()).isEqualTo(5);
  }

  private void playToTheEnd(long seed, Edition first) {
    random = new Random(new Random(seed).nextLong());
    int slice = random.nextInt(30, 600);
    Budget budget =
        random.nextBoolean() ? Budget.DEFAULT : new Budget(slice, 4 * slice, 0, 64 * slice, 9, 200);
    exchange = new Exchange(first, budget, RICH, new Tariff(random.nextInt(1, 4), 1L << 40));
    for (int cut = 0; cut < CUTS; cut++) {
      List<CheckedCut.Entry> entries = new ArrayList<>();
      for (int left = random.nextInt(4); left > 0; left--) {
        entries.addAll(deploymentsOfANewProgram());
      }
      entries.stream().limit(1).forEach(exchange::dryRun);
      if (first != Edition.NEWEST && cut == CUTS / 2 + seed % (CUTS / 2)) {
        exchange.switchRulesInNextCut();
      }
      exchange.cutOf(List.of(entries)).receipts().forEach(RandomHistoriesTest::check);
      assertThat(exchange.ledger.census().heldByPurse())
          .allSatisfy((purse, held) -> assertThat(exchange.ledger.held(purse)).isEqualTo(held));
    }
    exchange.runOut();

    assertThat(exchange.receipts).hasSizeGreaterThan(CUTS);
    assertThat(exchange.receipts).flatMap(Exchange::faults).doesNotContain("no-room", "ran-dry");
    assertThat(IntStream.range(0, USERS).mapToObj(user -> Exchange.wallet(user).address()))
        .allSatisfy(wallet -> assertThat(exchange.ledger.held(wallet)).isZero());
  }

  /** Every cut also runs on a restored copy, which has seen none of the dry runs and reads. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noneThatStrainsTheMachineHaltsItOrOutgrowsItsBudgets(long seed) {
    for (Edition edition : Edition.values()) {
      new RandomProgramsTest().strain(seed, edition);
    }
  }

  /** The option gives every object the same identity hash. */
  @Test
  void otherIdentityHashesChangeNothing() throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=2",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();
    String own = strain(0, Edition.NEWEST).toString();
    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).endsWith(own);
    assertThat(jvm.waitFor()).isZero();
  }

  public static void main(String[] args) {
    System.out.print(new RandomProgramsTest().strain(0, Edition.NEWEST));
  }

  /** Returns the hash of the last checkpoint. */
  private Hash strain(long seed, Edition edition) {
    strains = true;
    random = new Random(new Random(seed).nextLong());
    int slice = random.nextInt(30, 600);
    Budget small = new Budget(slice, 4 * slice, 0, 256 * slice, 9, 200);
    exchange =
        new Exchange(edition, seed % 2 == 0 ? Budget.DEFAULT : small, RICH, Tariff.DEVELOPMENT);
    String funding = "param to: Address\ndeposit(draw(payer, %d), to)".formatted(RICH / 2);
    exchange.cut(exchange.deploy(0, funding, Exchange.address(Exchange.FIRM)));
    for (int cut = 0; cut < CUTS; cut++) {
      List<CheckedCut.Entry> entries = new ArrayList<>();
      for (int left = cut < CUTS / 2 ? random.nextInt(4) : 0; left > 0; left--) {
        deploymentsOfANewProgram().stream().limit(CROWD_MAX).forEach(entries::add);
      }
      entries.forEach(exchange::dryRun);
      Applied applied = exchange.cutOf(List.of(entries));
      applied.receipts().forEach(RandomHistoriesTest::check);
      assertThat(applied.workTicks()).isLessThan(CUT_TICKS_MAX);
      assertThat(exchange.allocatedBytes)
          .as("bytes allocated for %d ticks", applied.workTicks())
          .isLessThan(CUT_BYTES + BYTES_PER_TICK * applied.workTicks());
      readEverything();
    }
    assertThat(exchange.receipts.size()).isGreaterThan(CUTS / 2);
    return exchange.ledger.checkpoint().hash();
  }

  private void readEverything() {
    Contents.Query all = new Contents.Query(Optional.empty(), Optional.empty(), 0, 50);
    for (Service service : services) {
      exchange.ledger.contents(service.name(service.kinds.getFirst().label()), all);
    }
    exchange.ledger.holdings(Exchange.FIRM.address(), 100);
    exchange.ledger.holdings(Exchange.main(random.nextInt(USERS)).address(), 100);
    exchange.ledger.openShapes(new Data.Text("board"));
  }

  /**
   * None if it does not prove. A caller may come in a crowd, which makes long stacks and queues.
   */
  private List<CheckedCut.Entry> deploymentsOfANewProgram() {
    List<Service> open =
        services.stream()
            .filter(it -> typeOf(it, it.kinds.getFirst().label()).isPresent())
            .toList();
    Service callee =
        open.isEmpty() || random.nextInt(5) == 0 ? null : open.get(random.nextInt(open.size()));
    List<Kind> imported = callee == null ? List.of() : someOf(callee.kinds);
    List<Kind> published =
        callee == null || random.nextInt(5) == 0 ? someOf(List.of(Kind.values())) : List.of();
    String source = RandomProgram.write(random, published, imported, strains);
    VerifiedProgram program = proved(source, callee);
    if (program == null) {
      return List.of();
    }
    sources.add(source);
    int copies = published.isEmpty() && random.nextInt(5) == 0 ? random.nextInt(1, 60) : 1;
    List<CheckedCut.Entry> entries =
        Stream.generate(() -> deploy(program, callee, imported)).limit(copies).toList();
    if (!published.isEmpty()) {
      services.add(new Service(entries.getFirst(), "/" + sources.size(), published));
    }
    return entries;
  }

  private Optional<ChannelType> typeOf(Service service, String label) {
    return exchange.ledger.published(service.name(label)).map(PublishedName::type);
  }

  private VerifiedProgram proved(String source, Service callee) {
    Imports imports =
        Imports.NONE
            .orLookup(it -> typeOf(callee, it.label()))
            .withOpenNames(
                it -> exchange.ledger.openShapes(it).stream().findFirst().map(ChannelType::of));
    Options options = Options.DEFAULT.withImports(imports).allowingFaults().acceptingTolls();
    return Prover.prove(source, options.withoutSource()) instanceof Proof proof
        ? proof.program()
        : null;
  }

  private CheckedCut.Entry deploy(VerifiedProgram program, Service callee, List<Kind> imported) {
    List<Data> arguments =
        List.of(
            new Data.Text("/" + sources.size()),
            new Data.Text(callee == null ? "" : callee.suffix),
            Exchange.address(Exchange.wallet(random.nextInt(3 * USERS))),
            new Data.Blob(
                Bytes.wrap(
                    new byte[random.nextInt(4) > (strains ? 2 : 0) ? 8 : random.nextInt(9_000)])),
            new Data.Int(random.nextInt(8)),
            new Data.Int(exchange.nowMs + random.nextInt(LASTS_MS_MAX)));
    UnaryOperator<Intent.Builder> details =
        intent -> {
          for (Kind kind : imported) {
            Name name = callee.name(kind.label());
            intent.importing(
                new Import(name.publisher(), name.label(), callee.entry.authorized().id()));
          }
          return intent.arguments(arguments);
        };
    return strains && callee != null && random.nextInt(4) > 0
        ? exchange.deployAsFirm(program, details)
        : exchange.deploy(random.nextInt(USERS), program, details);
  }

  private List<Kind> someOf(List<Kind> kinds) {
    return Stream.generate(() -> kinds.get(random.nextInt(kinds.size())))
        .limit(3)
        .distinct()
        .toList();
  }
}
