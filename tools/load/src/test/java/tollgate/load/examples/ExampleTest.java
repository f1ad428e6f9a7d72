package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.load.workload.Example;

class ExampleTest {
  @Test
  void everyFileIsPackaged() {
    File folder = new File(System.getProperty("tollgate.root"), "examples");
    assertThat(Stream.of(Example.values()).filter(it -> !it.isOfBoard()).map(Example::fileName))
        .containsExactlyInAnyOrder(folder.list((_, name) -> name.endsWith(".rho")));
  }
}
