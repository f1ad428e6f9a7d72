package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.protocol.Deployment;

@Timeout(120)
class PastProgramsTest {
  @Test
  void aProgramThatTheLedgerHasNoRoomForIsStillRead() throws Exception {
    try (LoneValidator validator = new LoneValidator(Optional.empty());
        Contract api = new Contract(validator.port())) {
      validator.start();
      // Together they are more than the ledger's table of programs holds.
      for (int i = 0; i < 100; i++) {
        String source = "param text\nNil // %25000d".formatted(i);
        Deployment deployment = Calls.of(validator, i % 20, source, "");
        assertThat(api.post("/v1/deployments?waitMs=60000", Calls.body(deployment)).status())
            .isEqualTo(200);
        assertThat(api.get("/v1/programs/" + deployment.programHash()).json().get("source").text())
            .isEqualTo(source);
      }
    }
  }
}
