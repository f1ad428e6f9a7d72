package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.RecordSource;

/**
 * Replays under rules 4 what release 0.4.0's machine ran in its own tests. A failure means that a
 * change needs a gate. {@code -Dtollgate.tapes=FOLDER} replays others than those committed.
 */
class ReleasedRunsTest {
  private static final int CUTS_BETWEEN_RESTARTS = 5;

  static List<Path> tapes() throws IOException {
    String committed = System.getProperty("tollgate.root") + "/vectors/rules4";
    try (Stream<Path> files =
        Files.list(Path.of(System.getProperty("tollgate.tapes", committed)))) {
      return files.filter(file -> file.toString().endsWith(".machine.gz")).sorted().toList();
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("tapes")
  void everyCutEndsAsItDidInTheRelease(Path tape) throws IOException {
    Decoder in;
    try (var stream = new GZIPInputStream(Files.newInputStream(tape))) {
      in = new Decoder(stream.readAllBytes());
    }
    Budget budget = Tape.readBudget(in);
    Map<Hash, byte[]> records = new HashMap<>();
    List<VerifiedProgram> programs = new ArrayList<>();
    Machine machine = null;
    for (long height = 1; in.remaining() > 0; height++) {
      if (height % CUTS_BETWEEN_RESTARTS == 1) {
        RecordSource source = RecordSource.of(records);
        machine =
            new Machine(Edition.RULES_4, budget, Tariff.DEVELOPMENT, source, Machine.CACHE_BYTES);
      }
      Tape.Cut cut = Tape.readCut(in, machine, programs);
      Outcome outcome = machine.run(height, cut.timeMs(), cut.accepted(), World.PURSES);
      assertThat(Tape.digestOf(outcome))
          .as("%s at height %d", tape, height)
          .isEqualTo(cut.digest());
      outcome.changes().forEach(change -> records.compute(change.key(), (_, _) -> change.value()));
    }
  }
}
