package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Terms.bind;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.receive;
import static tollgate.kernel.Terms.text;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Import;
import tollgate.protocol.Name;

/** What the merge loads, before anyone has paid, is bounded in each cut. */
class MergeLoadsTest {
  private static final int HEAVY_NAMES = 12;

  private Exchange exchange = new Exchange(Budget.DEFAULT);

  @Test
  void theTypesOfOpenNamesAreKnownWithoutLoadingWhatWaitsThere() {
    parkHeavyReceives();
    List<CheckedCut.Entry> crowd =
        Stream.generate(() -> declaring(0, HEAVY_NAMES)).limit(20).toList();

    assertThat(exchange.cutOf(List.of(crowd)).workTicks()).isLessThan(1_000_000);
    assertThat(crowd).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void programsThatDeclareTheSameOldNamesShareOneLook() {
    parkHeavyReceivesUnderRules4();
    List<CheckedCut.Entry> crowd = Stream.generate(() -> declaring(0, 5)).limit(20).toList();

    exchange.cutOf(List.of(crowd));
    assertThat(exchange.ledger.sizes().delayed()).isZero();
  }

  @Test
  void aProgramWhoseOpenNamesHoldTooMuchIsRefused() {
    parkHeavyReceivesUnderRules4();
    CheckedCut.Entry all = declaring(0, HEAVY_NAMES);

    assertThat(exchange.dryRun(all).refusal().code()).isEqualTo("no-room");
    assertThat(exchange.cut(all).workTicks()).isLessThan(11_000_000);
    assertThat(exchange.reason(all)).isEqualTo("crowded-names");
  }

  @Test
  void programsThatEachDeclareAFewTakeTurns() {
    parkHeavyReceivesUnderRules4();
    List<CheckedCut.Entry> each =
        IntStream.range(0, HEAVY_NAMES).mapToObj(name -> declaring(name, name + 1)).toList();

    assertThat(exchange.cutOf(List.of(each)).workTicks()).isLessThan(7_000_000);
    exchange.settle();
    assertThat(each).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void delayedDeploymentsDoNotHaveEveryCutLoadAllThatTheyImport() {
    List<CheckedCut.Entry> waiting = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      String source =
          "new c in { publish c as \"c%d\" | contract c() = { emit(\"%s\") } }"
              .formatted(i, "x".repeat(60_000));
      exchange.cut(exchange.deploy(1, source));
    }
    for (int i = 0; i < 24; i++) {
      Import never =
          new Import(new Name(Exchange.main(1).address(), "c" + i), Hash.ofText("never"));
      var imports = List.of(new Header.Import("c", ChannelType.PLAIN));
      Header header =
          new Header(List.of(), List.of("payer"), imports, List.of(), List.of(), List.of());
      Program program = new Program(header, Linear.ZERO, Proc.NIL, "");
      waiting.add(
          exchange.deploy(
              2 + i % 6,
              Checker.check(ProgramCodec.encode(program)).orThrow(),
              it -> it.importing(never)));
      exchange.cut(waiting.getLast());
    }

    assertThat(exchange.ledger.sizes().delayed()).isEqualTo(24);
    assertThat(exchange.cut().workTicks()).isLessThan(4_000_000);
    exchange.nowMs += CutStanding.IMPORT_WAIT_MS_MAX;
    exchange.settle();
    assertThat(waiting).extracting(exchange::fate).containsOnly("import-missing");
  }

  @Test
  void aCrowdThatHasLongWaitedForItsImportsTakesLittleOfACut() {
    var imports = List.of(new Header.Import("c", ChannelType.PLAIN));
    Header header =
        new Header(List.of(), List.of("payer"), imports, List.of(), List.of(), List.of());
    var program =
        Checker.check(ProgramCodec.encode(new Program(header, Linear.ZERO, Proc.NIL, "")))
            .orThrow();
    Hash publisher = Exchange.main(1).address();
    CheckedCut.Entry late = exchange.deploy(1, "new c in { publish c | contract c() = { Nil } }");
    List<CheckedCut.Entry> crowd = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      Import wanted = new Import(publisher, i == 0 ? "c" : "c" + i, late.authorized().id());
      crowd.add(exchange.deploy(2 + i % 6, program, it -> it.importing(wanted)));
    }
    exchange.cut(crowd.toArray(CheckedCut.Entry[]::new));
    exchange.cut();
    exchange.cut();
    long promptTicks = exchange.cut().workTicks();
    for (int i = 0; i < 16; i++) {
      exchange.cut();
    }

    assertThat(exchange.ledger.sizes().delayed()).isEqualTo(crowd.size());
    assertThat(exchange.cut().workTicks()).isLessThan(promptTicks * 2 / 3);
    exchange.cut(late);
    for (int i = 0; i < 8; i++) {
      exchange.cut();
    }
    assertThat(exchange.fate(crowd.getFirst())).isEqualTo("EXECUTED");
  }

  @Test
  void askingWhetherANameIsPublishedLoadsNoProgram() {
    String text = "x".repeat(60_000);
    exchange.cut(
        exchange.deploy(1, "new c in { publish c | contract c() = { emit(\"" + text + "\") } }"));
    Hash publisher = Exchange.main(1).address();
    Ledger cold = exchange.restored();
    assertThat(exchange.ledger.isPublished(new Name(publisher, "c"))).isTrue();
    assertThat(cold.isPublished(new Name(publisher, "d"))).isFalse();

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    boolean isPublished = cold.isPublished(new Name(publisher, "c"));
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(text.length());
    assertThat(isPublished).isTrue();
  }

  private void parkHeavyReceivesUnderRules4() {
    exchange = new Exchange(Edition.RULES_4, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    parkHeavyReceives();
    exchange.switchRules();
  }

  /** Each weighs nearly 4 MiB. */
  private void parkHeavyReceives() {
    for (int i = 0; i < HEAVY_NAMES; i++) {
      Proc parked =
          receive(
              bind(text("n" + i), Shape.plain(0)),
              Linear.of(1),
              Collections.nCopies(64, 1),
              Proc.NIL);
      Proc body = let(text("x".repeat(60_000)), binder(1), parked);
      exchange.cut(entryOf(new Program(Header.PLAIN, Linear.of(4), body, "")));
      exchange.settle();
    }
  }

  private CheckedCut.Entry declaring(int from, int to) {
    List<Header.Open> opens =
        IntStream.range(from, to)
            .mapToObj(i -> new Header.Open(new Data.Text("n" + i), ChannelType.PLAIN))
            .toList();
    Header header = new Header(List.of(), List.of("payer"), List.of(), List.of(), opens, List.of());
    return entryOf(new Program(header, Linear.ZERO, Proc.NIL, ""));
  }

  private CheckedCut.Entry entryOf(Program program) {
    return exchange.deploy(1, Checker.check(ProgramCodec.encode(program)).orThrow(), it -> it);
  }
}
