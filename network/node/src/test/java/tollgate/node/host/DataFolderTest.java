package tollgate.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

class DataFolderTest {
  private static final PublicKey KEY = new PublicKey(Bytes.fromHex("11".repeat(32)));

  @TempDir Path folder;

  @Test
  void aMissingFolderOpensAsAnEmptyDiskWithAPinnedStamp() throws IOException {
    Path data = folder.resolve("new/data");
    try (DataFolder opened = DataFolder.open(data, Hash.ZERO, KEY)) {
      assertThat(opened.disk().names()).isEmpty();
    }
    assertThat(new FileDisk(data).names())
        .containsExactly("lock", "owner-v1-" + "00".repeat(32) + "-" + "11".repeat(32), "store");
  }

  @Test
  void hasOneHolderAtATime() throws IOException {
    try (DataFolder _ = DataFolder.open(folder, Hash.ZERO, KEY)) {
      assertThatThrownBy(() -> DataFolder.open(folder, Hash.ZERO, KEY))
          .hasMessageContaining("another validator is running");
    }
    DataFolder.open(folder, Hash.ZERO, KEY).close();
  }

  @Test
  void refusesAnotherNetworkKeyOrLayout() throws IOException {
    DataFolder.open(folder, Hash.ZERO, KEY).close();
    assertThatThrownBy(() -> DataFolder.open(folder, Hash.ofText("other"), KEY))
        .hasMessageContaining("another network");
    assertThatThrownBy(
            () -> DataFolder.open(folder, Hash.ZERO, new PublicKey(Bytes.fromHex("22".repeat(32)))))
        .hasMessageContaining("another validator's key");
    Files.createFile(folder.resolve("owner-v2"));
    assertThatThrownBy(() -> DataFolder.open(folder, Hash.ZERO, KEY))
        .hasMessageContaining("another release");
  }
}
