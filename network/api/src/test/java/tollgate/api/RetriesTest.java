package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.protocol.Deployment;
import tollgate.schema.Answer;
import tollgate.schema.Batch;

@Timeout(60)
class RetriesTest {
  private static final String NEW = "/v1/batches?waitMs=0";
  private static final String RETRY = NEW + "&retry=true";
  private static final String SOURCE = "param text\nNil";
  private static final byte[] NO_BATCH = {9, 9, 9};

  @Test
  void whileThereIsAQueueRetriesAreRefusedUndecodedAndNewDeploymentsEnter() throws Exception {
    try (LoneValidator validator = new LoneValidator(Optional.empty());
        Contract api = new Contract(validator.port())) {
      validator.start();
      Deployment first = Calls.of(validator, 0, SOURCE, "x");
      api.post("/v1/deployments?waitMs=60000", Calls.body(first));
      assertThat(api.postBinary(RETRY, NO_BATCH).error()).isEqualTo("400 bad-request");

      byte[] moreThanTheirPart = batchOf(validator, 200);
      byte[] one = batchOf(validator, 1);
      validator.holdStopwatchAfter(0);
      validator.hangDisk();
      api.postBinary(RETRY, moreThanTheirPart);
      // The API's copy of the door's verdict is renewed on a timer.
      while (api.postBinary(RETRY, NO_BATCH).status() == 400) {
        Thread.sleep(20);
      }

      assertThat(api.postBinary(RETRY, NO_BATCH).error()).isEqualTo("429 busy");
      assertThat(api.postBinary(NEW, NO_BATCH).error()).isEqualTo("400 bad-request");
      assertThat(Calls.answersIn(api.postBinary(NEW, one))).containsExactly(new Answer.Pending(0));
    }
  }

  private static byte[] batchOf(LoneValidator validator, int count) {
    List<byte[]> deployments =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    Calls.of(validator, i % 20, SOURCE, "x".repeat(2_000))
                        .withoutProgram()
                        .toBytes())
            .toList();
    return Batch.encodeRequest(deployments);
  }
}
