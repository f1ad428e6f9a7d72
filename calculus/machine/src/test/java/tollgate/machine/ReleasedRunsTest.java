package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.Migration;
import tollgate.machine.state.RecordSource;

/**
 * Replays what the machines of releases from 0.4.0 on ran in their own tests, under the rules that
 * each cut had there. A failure means that a change needs a gate. {@code -Dtollgate.tapes=FOLDER}
 * replays others than those committed.
 */
class ReleasedRunsTest {
  private static final int CUTS_BETWEEN_RESTARTS = 5;

  static List<Path> tapes() throws IOException {
    String committed = System.getProperty("tollgate.root") + "/vectors";
    try (Stream<Path> files =
        Files.walk(Path.of(System.getProperty("tollgate.tapes", committed)))) {
      return files.filter(file -> file.toString().endsWith(".machine.gz")).sorted().toList();
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("tapes")
  void everyCutEndsAsItDidInTheRelease(Path file) throws IOException {
    TapeReader tape = new TapeReader(file);
    Map<Hash, byte[]> records = new TreeMap<>();
    RecordSource source = RecordSource.of(records);
    Machine machine = null;
    Edition edition = null;
    for (long height = 1; tape.hasNext(); height++) {
      TapeReader.Setting setting = tape.nextSetting();
      boolean switches = edition == Edition.RULES_4 && setting.edition() == Edition.RULES_5;
      if (switches) {
        Migration.fromRules4(source, changes -> World.write(changes, records));
      }
      edition = setting.edition();
      if (switches || height % CUTS_BETWEEN_RESTARTS == 1) {
        machine = new Machine(edition, tape.budget, setting.tariff(), source, Machine.CACHE_BYTES);
      }
      TapeReader.Cut cut = tape.nextCut(machine);
      cut.accepted().forEach(Tape::useImports);
      Outcome outcome = machine.run(height, cut.timeMs(), cut.accepted(), World.PURSES);
      assertThat(Tape.digestOf(outcome))
          .as("%s at height %d", file, height)
          .isEqualTo(cut.digest());
      outcome.changes().forEach(change -> records.compute(change.key(), (_, _) -> change.value()));
    }
  }
}
