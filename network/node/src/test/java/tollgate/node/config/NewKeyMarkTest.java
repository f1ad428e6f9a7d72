package tollgate.node.config;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewKeyMarkTest {
  @TempDir Path dir;
  @TempDir Path backup;

  @Test
  void aKeyIsNewOnceAndItsBackupNever() throws IOException {
    Path key = dir.resolve("a.key");
    ValidatorKeyFile.create(key);
    NewKeyMark.issue(key);
    for (String name : List.of("a.key", "a.key.unused")) {
      Files.copy(dir.resolve(name), backup.resolve(name), COPY_ATTRIBUTES);
    }

    assertThat(NewKeyMark.spend(backup.resolve("a.key"))).isFalse();
    assertThat(NewKeyMark.spend(key)).isTrue();
    assertThat(NewKeyMark.spend(key)).isFalse();
  }

  @Test
  void norIsABackupOfHardLinks() throws IOException {
    Path key = dir.resolve("a.key");
    ValidatorKeyFile.create(key);
    NewKeyMark.issue(key);
    for (String name : List.of("a.key", "a.key.unused")) {
      Files.createLink(backup.resolve(name), dir.resolve(name));
    }

    assertThat(NewKeyMark.spend(key)).isTrue();
    assertThat(NewKeyMark.spend(backup.resolve("a.key"))).isFalse();
  }

  /** As by rsync, which leaves the unchanged key alone. The second has no times of birth. */
  @ParameterizedTest
  @ValueSource(strings = {"creationTime", "lastModifiedTime"})
  void aMarkThatIsRestoredBesideItsKeyCountsForNothing(String birth) throws Exception {
    Path key = dir.resolve("a.key");
    Path mark = dir.resolve("a.key.unused");
    ValidatorKeyFile.create(key);
    NewKeyMark.issue(key, birth);
    Files.copy(mark, backup.resolve("mark"), COPY_ATTRIBUTES);
    // Files' times move in ticks of some milliseconds.
    Thread.sleep(50);
    assertThat(NewKeyMark.spend(key, birth)).isTrue();

    Files.copy(backup.resolve("mark"), mark, COPY_ATTRIBUTES);
    assertThat(NewKeyMark.spend(key, birth)).isFalse();
  }
}
