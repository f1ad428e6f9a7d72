package tollgate.node;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import tollgate.protocol.Handover;

/** Asks another validator's API for its handovers. They are not yet verified. */
final class HandoverQuery {
  private static final int ANSWER_BYTES_MAX = 8 << 20;

  private HandoverQuery() {}

  static List<Handover> ask(URI api, long afterEpoch, Duration timeMax) throws IOException {
    String path = "/v1/handovers?afterEpoch=" + afterEpoch;
    return new ApiQuery(api, timeMax)
        .hold(query -> query.get(path, ANSWER_BYTES_MAX).map(Handover::listFrom).orElse(List.of()));
  }
}
