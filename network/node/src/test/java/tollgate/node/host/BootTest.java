package tollgate.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootTest {
  @Test
  void aFolderSharesItsPlaceWithNoCopyAndNoImage(@TempDir Path root) throws IOException {
    Path data = Files.createDirectory(root.resolve("data"));
    String place = Boot.present().placeOf(data);
    Files.createFile(data.resolve("cuts"));
    assertThat(Boot.present().placeOf(data)).isEqualTo(place);

    assertThat(new Boot("another machine's").placeOf(data)).isNotEqualTo(place);

    Files.copy(Files.move(data, root.resolve("original")), data);
    assertThat(Boot.present().placeOf(data)).isNotEqualTo(place);
  }
}
