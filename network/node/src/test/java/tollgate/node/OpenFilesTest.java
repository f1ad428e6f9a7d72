package tollgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.api.http.Limits;
import tollgate.node.link.Mesh;

class OpenFilesTest {
  @Test
  void clientsCannotTakeWhatLinksAndFilesNeed() {
    Limits fitted = OpenFiles.fit(Limits.DEFAULT, 4_096, 300);
    int clients = fitted.connectionsMax() + fitted.streamsMax();
    assertThat(clients).isBetween(1_000, 4_096 - Mesh.socketsMax(300) - 1_000);
    assertThat(OpenFiles.fit(Limits.DEFAULT, 1_024, 300).connectionsMax()).isPositive();
  }

  @Test
  void anAmpleLimitChangesNothing() {
    assertThat(OpenFiles.fit(Limits.DEFAULT, 65_536, 1_000)).isEqualTo(Limits.DEFAULT);
  }

  @Test
  void theLimitCanBeRead() {
    assertThat(OpenFiles.limit()).isPositive();
  }
}
