package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.Machine;
import tollgate.machine.state.RecordSource;
import tollgate.prover.Prover;

class IntakeTest {
  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  @Test
  void onePayersFloodIsCutDownAndThoseBehindItAreNot() {
    List<Cut.Entry> entries = new ArrayList<>();
    IntStream.range(0, 3_000).forEach(_ -> entries.add(exchange.transfer(1, 2, 1)));
    List<Cut.Entry> others =
        IntStream.range(3, 8).mapToObj(i -> exchange.transfer(i, 2, 1)).toList();
    entries.addAll(others);

    Applied applied = exchange.cutOf(List.of(entries));
    assertThat(others).extracting(exchange::fate).containsOnly("EXECUTED");
    int taken = applied.receipts().size() + exchange.ledger.sizes().delayed();
    assertThat(taken).isBetween(Intake.WEIGHT_MAX - 8, Intake.WEIGHT_MAX);
    assertThat(applied.dropped())
        .hasSize(entries.size() - taken)
        .allMatch(it -> it.reason() == Dropped.Reason.CROWDED_OUT);
  }

  @Test
  void aCutIsFullSoonerWithTheBytesOfItsPrograms() {
    List<Cut.Entry> entries =
        IntStream.range(0, Intake.WEIGHT_MAX).mapToObj(_ -> exchange.transfer(1, 2, 1)).toList();
    Machine machine = new Machine(Budget.DEFAULT, Tariff.DEVELOPMENT, RecordSource.of(Map.of()), 0);
    VerifiedProgram large = Prover.prove("@1!(\"" + "x".repeat(30_000) + "\")").orThrow().program();
    assertThat(new Intake(_ -> null, new Imports(machine)).crowdedOut(entries, 1))
        .isEqualTo(new BitSet());
    assertThat(new Intake(_ -> large, new Imports(machine)).crowdedOut(entries, 1).cardinality())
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
    List<Cut.Entry> entries =
        IntStream.range(0, 80).mapToObj(_ -> exchange.transfer(1, 2, 1)).toList();
    Machine machine = new Machine(Budget.DEFAULT, Tariff.DEVELOPMENT, RecordSource.of(Map.of()), 0);
    BitSet out = new Intake(_ -> programs.next(), new Imports(machine)).crowdedOut(entries, 1);
    assertThat(80 - out.cardinality()).isBetween(2 * 10, 2 * 26).isEven();
  }
}
