package tollgate.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextFileTest {
  @TempDir Path folder;

  @Test
  void replacingKeepsOwnerGroupModeAndLinks(@TempDir Path shared) throws IOException {
    Path file = Files.writeString(shared.resolve("file"), "a longer text");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(Files.setAttribute(file, "unix:uid", 61_001), "unix:gid", 61_000);
    }
    var before = Files.readAttributes(file, "unix:uid,gid,mode");
    TextFile.replace(Files.createSymbolicLink(shared.resolve("soft"), file), "second");
    assertThat(file).hasContent("second");
    TextFile.replaceShared(Files.createLink(shared.resolve("hard"), file), "third");
    assertThat(file).hasContent("third");
    assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(before);
    assertThat(shared.toFile().list()).containsOnly("file", "soft", "hard");
  }

  @Test
  void aFileSavedOnWindowsReadsLikeAnyOther() throws IOException {
    Path file = Files.writeString(folder.resolve("a"), "\uFEFFone\r\n貨物\r\n");
    assertThat(TextFile.read(file)).isEqualTo("one\n貨物\n");
  }

  @Test
  void anotherEncodingIsNamedAndNotGuessed() throws IOException {
    Path file = Files.writeString(folder.resolve("a"), "café", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> TextFile.read(file)).hasMessageContaining("save it as UTF-8");
  }

  @Test
  void sizeHasACeiling() throws IOException {
    Path file = Files.write(folder.resolve("a"), new byte[TextFile.BYTES_MAX]);
    assertThat(TextFile.read(file).length()).isEqualTo(TextFile.BYTES_MAX);
    Files.write(file, new byte[TextFile.BYTES_MAX + 1]);
    assertThatThrownBy(() -> TextFile.read(file)).hasMessageContaining("over the limit");
  }

  @Test
  void aWriteThatFailsLeavesNothingInTheWay() throws IOException {
    String unwritable = "\uD800";
    Path file = folder.resolve("key");
    assertThatThrownBy(() -> TextFile.createPrivate(file, unwritable))
        .isInstanceOf(IOException.class);
    TextFile.createPrivate(file, "first");
    assertThatThrownBy(() -> TextFile.replace(file, unwritable)).isInstanceOf(IOException.class);
    assertThat(file).hasContent("first");
    assertThat(folder.toFile().list()).containsExactly("key");
  }

  @Test
  void aReplacedFileKeepsItsPermissions() throws IOException {
    Path file = folder.resolve("key");
    TextFile.createPrivate(file, "first");
    TextFile.replace(file, "second");
    assertThat(file).hasContent("second");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void aSecretIsPrivateAndNeverReplaced() throws IOException {
    Path file = folder.resolve("key");
    TextFile.createPrivate(file, "first");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> TextFile.createPrivate(file, "second"))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(file).hasContent("first");
  }
}
