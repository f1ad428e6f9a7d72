package tollgate.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.node.config.RulesStamp.NOTICE_MS;
import static tollgate.schema.NetworkFile.NEVER;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.node.host.FileDisk;
import tollgate.node.host.SetupException;

class RulesStampTest {
  private static final long CHANGE_MS = 1_800_000_000_000L;
  private static final long IN_TIME_MS = CHANGE_MS - NOTICE_MS - 1;

  @TempDir Path folder;

  private void start(long fromMs, long nowMs) {
    new RulesStamp(2).update(new FileDisk(folder), true, fromMs, nowMs);
  }

  private void assertRefused(long fromMs, long nowMs) {
    assertThatThrownBy(() -> start(fromMs, nowMs))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("rules2FromMs");
  }

  @Test
  void aFolderOfTheFirstReleaseOpensUntouched() {
    start(NEVER, CHANGE_MS);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aTimeIsTakenOnlyWithNotice() {
    assertRefused(CHANGE_MS, IN_TIME_MS + 1);
    start(CHANGE_MS, IN_TIME_MS);
    start(CHANGE_MS, CHANGE_MS + 1);
  }

  @Test
  void itCanBeMovedOrCalledOffUntilItIsNear() {
    start(CHANGE_MS + 5, IN_TIME_MS);
    start(NEVER, IN_TIME_MS);
    start(CHANGE_MS, IN_TIME_MS);
    assertRefused(2 * CHANGE_MS, IN_TIME_MS + 1);
    assertRefused(NEVER, CHANGE_MS + 1);
    assertThat(new FileDisk(folder).names()).containsExactly("rules-2-from-" + CHANGE_MS);
  }

  @Test
  void aFolderOfTheSecondReleaseOpensUntouchedAndTakesTheThirdRulesOnlyWithNotice() {
    FileDisk disk = new FileDisk(folder);
    disk.open("rules-2-from-0").close();
    RulesStamp third = new RulesStamp(3);
    start(0, CHANGE_MS);
    third.update(disk, true, NEVER, CHANGE_MS);
    assertThat(disk.names()).containsExactly("rules-2-from-0");

    assertThatThrownBy(() -> third.update(disk, true, CHANGE_MS, IN_TIME_MS + 1))
        .hasMessageContaining("rules3FromMs");
    third.update(disk, true, CHANGE_MS, IN_TIME_MS);
    start(0, CHANGE_MS);
    assertThat(disk.names())
        .containsExactlyInAnyOrder("rules-2-from-0", "rules-3-from-" + CHANGE_MS);
  }

  @Test
  void anEmptyFolderTakesAnyTime() {
    new RulesStamp(2).update(new FileDisk(folder), false, CHANGE_MS, 2 * CHANGE_MS);
    start(CHANGE_MS, 2 * CHANGE_MS);
    assertRefused(NEVER, 2 * CHANGE_MS);
  }
}
