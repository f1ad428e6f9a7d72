package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.protocol.Deployment;
import tollgate.validator.metrics.Count;

/** A wait ends in {@code pending} only if the validator can tell that there is no receipt. */
@Timeout(60)
class PendingTest {
  private static final String SOURCE = "param text\nNil";
  private static final String SUBMIT = "/v1/deployments?waitMs=";

  @Test
  void notWhileItSearchesItsHistory() throws Exception {
    try (LoneValidator validator = new LoneValidator(Optional.empty());
        Contract api = new Contract(validator.port())) {
      validator.start();
      Deployment old = Calls.of(validator, 0, SOURCE, "old");
      assertThat(api.post(SUBMIT + 60_000, Calls.body(old)).status()).isEqualTo(200);
      for (int user = 1; user < 9; user++) {
        api.post(SUBMIT + 60_000, Calls.body(Calls.of(validator, user, SOURCE, "later")));
      }
      validator.hangHistory();

      assertThat(api.post(SUBMIT + 200, Calls.body(old)).status()).isEqualTo(429);
    }
  }

  @Test
  void notOnceItHasFallenBehind() throws Exception {
    try (LoneValidator validator = new LoneValidator(Optional.empty());
        Contract api = new Contract(validator.port())) {
      validator.start();
      Deployment next = Calls.of(validator, 0, SOURCE, "next");
      validator.hangDisk();
      var status = new FutureTask<>(() -> api.post(SUBMIT + 3_000, Calls.body(next)).status());
      Thread.startVirtualThread(status);
      while (validator.read(metrics -> metrics.of(Count.ADMITTED)) == 0) {
        Thread.sleep(5);
      }
      validator.freezeFor(60_000_000);

      assertThat(status.get()).isEqualTo(503);
    }
  }
}
