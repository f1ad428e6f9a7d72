package tollgate.node.config;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
