package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

class ProgramLogTest {
  private static final int BUDGET_BYTES = 20_000;
  private static final Retention RETENTION = new Retention(1, 8 * BUDGET_BYTES);

  private final MemoryDisk disk = new MemoryDisk();
  private final ProgramLog log = new ProgramLog(disk, RETENTION);

  @Test
  void aFloodStaysInTheBudgetAndDropsOnlyWhatRanLongestAgo() {
    for (int i = 1; i <= 500; i++) {
      use(log, program(i));
      if (i % 10 == 1) {
        use(log, program(0));
      }
      assertThat(log.find(program(0).hash())).isPresent();
    }

    assertThat(disk.sizeBytes()).isLessThan(3 * BUDGET_BYTES / 2);
    assertThat(log.find(program(1).hash())).isEmpty();
    ProgramLog reopened = new ProgramLog(disk, RETENTION);
    assertThat(reopened.find(program(0).hash())).contains(program(0));
    assertThat(reopened.find(program(480).hash())).contains(program(480));
  }

  @Test
  void aTornOneIsKeptAgainWhenItNextRuns() {
    use(log, program(1));
    Disk.File file = disk.open(disk.names().getFirst());
    file.truncate(file.size() - 1);

    ProgramLog reopened = new ProgramLog(disk, RETENTION);
    assertThat(reopened.find(program(1).hash())).isEmpty();
    use(reopened, program(1));
    assertThat(reopened.find(program(1).hash())).contains(program(1));
  }

  private static VerifiedProgram program(int number) {
    Program program = new Program(Header.PLAIN, Linear.ZERO, Proc.NIL, "%500d".formatted(number));
    return (VerifiedProgram) Checker.check(ProgramCodec.encode(program));
  }

  private static void use(ProgramLog log, VerifiedProgram program) {
    log.noteUse(program.hash(), Bytes.wrap(program.bytes()));
  }
}
