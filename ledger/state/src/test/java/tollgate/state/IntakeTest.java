package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.CutSize;
import tollgate.machine.Machine;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.RecordSource;
import tollgate.protocol.Import;
import tollgate.protocol.Receipt;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.runtime.Services;

class IntakeTest {
  private static final Services SERVICES =
      new Services(Edition.NEWEST, Tariff.DEVELOPMENT, RecordSource.of(Map.of()));
  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  /** {@link FinalQueueTest} has the same cuts under later rules. */
  private static Exchange underRules7() {
    return new Exchange(Edition.RULES_7, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
  }

  @Test
  void onePayersFloodIsCutDownAndThoseBehindItAreNot() {
    Exchange exchange = underRules7();
    List<CheckedCut.Entry> entries = new ArrayList<>();
    IntStream.range(0, 3_000).forEach(_ -> entries.add(exchange.transfer(1, 2, 1)));
    List<CheckedCut.Entry> others =
        IntStream.range(3, 8).mapToObj(i -> exchange.transfer(i, 2, 1)).toList();
    entries.addAll(others);

    Applied applied = exchange.cutOf(List.of(entries));
    assertThat(others).extracting(exchange::fate).containsOnly("EXECUTED");
    int taken = applied.receipts().size() + exchange.ledger.sizes().delayed();
    assertThat(taken)
        .isBetween(CutSize.ONE_CORE.deploymentsMax() - 8, CutSize.ONE_CORE.deploymentsMax());
    assertThat(applied.dropped())
        .hasSize(entries.size() - taken)
        .allMatch(it -> it.reason() == Dropped.Reason.CROWDED_OUT);
  }

  @Test
  void everySoundDeploymentOfAFinalCutIsAnswered() {
    var entries = IntStream.range(0, 3_000).mapToObj(_ -> exchange.transfer(1, 2, 1)).toList();
    exchange.cutOf(List.of(entries));
    exchange.settle();
    assertThat(entries.stream().filter(exchange::isAnswered).count()).isEqualTo(entries.size());
  }

  @Test
  void aCutOfDearDeploymentsEndsEarlyAndTheRestRunWhenTheyComeAgain() {
    Exchange exchange = underRules7();
    String dear = "new go in { go!(99) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";
    List<CheckedCut.Entry> entries = new ArrayList<>();
    IntStream.range(0, 1_500).forEach(i -> entries.add(exchange.deploy(i % 2, dear)));
    CheckedCut.Entry light = exchange.transfer(2, 3, 1);
    CheckedCut.Entry doomed = exchange.transfer(1, 3, 2 * Exchange.MONEY);
    entries.addAll(List.of(light, doomed));

    Applied applied = exchange.cutOf(List.of(entries));
    List<Hash> left = applied.dropped().stream().map(it -> it.entry().id()).toList();
    assertThat(applied.workTicks()).isLessThan(9_000_000);
    assertThat(exchange.fate(light)).isEqualTo("EXECUTED");
    assertThat(left).hasSizeBetween(500, 1_200).contains(doomed.authorized().id());
    assertThat(applied.dropped()).allMatch(it -> it.reason() == Dropped.Reason.CROWDED_OUT);
    assertThat(applied.receipts()).extracting(Receipt::id).doesNotContainAnyElementsOf(left);

    while (!entries.stream().allMatch(exchange::isAnswered)) {
      exchange.settle();
      exchange.cutOf(List.of(entries));
    }
    assertThat(exchange.fate(doomed)).isEqualTo("short-of-funds");
    assertThat(entries).filteredOn(it -> exchange.fate(it).equals("EXECUTED")).hasSize(1_501);
  }

  @Test
  void aBlockOfTwoThousandPaymentsFitsOneCut() {
    List<CheckedCut.Entry> entries =
        IntStream.range(0, 2_000).mapToObj(i -> exchange.transfer(i % 8, 7 - i % 8, 1)).toList();
    exchange.cutOf(List.of(entries));

    assertThat(entries).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void aCallWhoseImportsOutweighACutStillRunsBesideOthers() {
    String bell = "new c in { publish c as \"c%d\" | contract c() = { emit(\"%s\") } }";
    List<Import> imports = new ArrayList<>();
    StringBuilder caller = new StringBuilder();
    for (int i = 0; i < 14; i++) {
      CheckedCut.Entry callee = exchange.deploy(0, bell.formatted(i, "x".repeat(58_000)));
      exchange.cut(callee);
      exchange.settle();
      Hash publisher = callee.authorized().parties().caller();
      imports.add(new Import(publisher, "c" + i, callee.authorized().id()));
      caller.append("import c%1$d from \"c%1$d\"\n".formatted(i));
    }
    IntStream.range(0, 14).forEach(i -> caller.append("c%d!() | ".formatted(i)));
    var sources =
        tollgate.prover.Imports.fromSources(
            file -> bell.formatted(Integer.parseInt(file.substring(1)), "x".repeat(58_000)));
    CheckedCut.Entry call =
        exchange.deploy(
            1,
            Prover.prove(caller + "Nil", Options.DEFAULT.withImports(sources)).orThrow().program(),
            builder -> {
              imports.forEach(builder::importing);
              return builder;
            });

    for (int tries = 0; tries < 20 && !exchange.isAnswered(call); tries++) {
      CheckedCut.Entry payment = exchange.transfer(2, 3, 1);
      exchange.cut(payment, call);
      exchange.settle();
      assertThat(exchange.fate(payment)).isEqualTo("EXECUTED");
    }
    assertThat(exchange.fate(call)).isEqualTo("EXECUTED");
  }

  /** Each of their calls takes 14 KB to make. */
  @Test
  void copiesOfACallWithManyNamesShareOneCall() {
    String source =
        IntStream.range(0, 64)
            .mapToObj(
                i ->
                    "new c in { publish c as \"%s%d\" ++ tail | contract c() = { Nil } }"
                        .formatted("a".repeat(120), i))
            .collect(Collectors.joining(" |\n", "param tail: String\n", ""));
    CheckedCut.Entry first = exchange.deploy(1, source, new Data.Text("x"));
    exchange.cut(first);
    CheckedCut.Entry copy = Exchange.byHash(exchange.deploy(1, source, new Data.Text("y")));

    Applied applied = exchange.cutOf(List.of(Collections.nCopies(10_000, copy)));

    assertThat(exchange.fate(first)).isEqualTo("EXECUTED");
    assertThat(applied.receipts()).extracting(Receipt::id).containsExactly(copy.authorized().id());
    assertThat(applied.dropped())
        .hasSize(9_999)
        .allMatch(it -> it.reason() == Dropped.Reason.DUPLICATE);
    assertThat(exchange.allocatedBytes).isLessThan(10_000 * 7_000L);
  }

  @Test
  void aCutIsFullSoonerWithTheBytesOfItsPrograms() {
    List<CheckedCut.Entry> entries =
        IntStream.range(0, CutSize.ONE_CORE.deploymentsMax())
            .mapToObj(_ -> exchange.transfer(1, 2, 1))
            .toList();
    Machine machine = new Machine(Budget.DEFAULT, Tariff.DEVELOPMENT, RecordSource.of(Map.of()), 0);
    VerifiedProgram large = Prover.prove("@1!(\"" + "x".repeat(30_000) + "\")").orThrow().program();
    assertThat(
            new Intake(
                    _ -> null,
                    new Imports(machine, SERVICES, 0),
                    null,
                    CutSize.ONE_CORE.deploymentsMax())
                .crowdedOut(entries, 1, null, Workers.NONE))
        .isEqualTo(new BitSet());
    assertThat(
            new Intake(
                    _ -> large,
                    new Imports(machine, SERVICES, 0),
                    null,
                    CutSize.ONE_CORE.deploymentsMax())
                .crowdedOut(entries, 1, null, Workers.NONE)
                .cardinality())
        .isGreaterThan(70);
  }

  @Test
  void aCutLoadsOnlySoManyLargeProgramsWhicheverOfTheirUsersAreLeftOut() {
    Iterator<VerifiedProgram> programs =
        IntStream.range(0, 40)
            .mapToObj(i -> Prover.prove("@%d!(\"%s\")".formatted(i, "x".repeat(30_000))))
            .map(proof -> proof.orThrow().program())
            .flatMap(program -> Stream.of(program, program))
            .iterator();
    List<CheckedCut.Entry> entries =
        IntStream.range(0, 80).mapToObj(_ -> exchange.transfer(1, 2, 1)).toList();
    Machine machine = new Machine(Budget.DEFAULT, Tariff.DEVELOPMENT, RecordSource.of(Map.of()), 0);
    BitSet out =
        new Intake(
                _ -> programs.next(),
                new Imports(machine, SERVICES, 0),
                null,
                CutSize.ONE_CORE.deploymentsMax())
            .crowdedOut(entries, 1, null, Workers.NONE);
    assertThat(80 - out.cardinality()).isBetween(2 * 10, 2 * 26).isEven();
  }

  @ParameterizedTest
  @CsvSource({"RULES_5, 3, 2048", "RULES_6, 1, 2048", "RULES_6, 3, 4096"})
  void aCutGrowsWithTheNetworksCoresFromRules6On(Edition edition, int cores, int taken) {
    Tariff tariff = Tariff.DEVELOPMENT.withCutCores(cores);
    Exchange network = new Exchange(edition, Budget.DEFAULT, Exchange.FUEL, tariff).withoutChecks();
    List<CheckedCut.Entry> entries =
        IntStream.range(0, 4200).mapToObj(i -> network.deploy(i % 8, "Nil")).toList();

    assertThat(network.cutOf(List.of(entries)).receipts()).hasSize(taken);
  }
}
