package tollgate.node;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tollgate.codec.MalformedException;
import tollgate.host.Loop;
import tollgate.schema.JsonValue;
import tollgate.schema.Status;
import tollgate.validator.Validator;
import tollgate.validator.feed.SourceState;

/** A follower has no links to members, so it asks its source how many more of them can fail. */
final class SparesQuery {
  private static final long GAP_MICROS = 3_000_000;
  private static final Duration TIME_MAX = Duration.ofSeconds(5);
  private static final int ANSWER_BYTES_MAX = 256 << 10;

  private final Loop loop;
  private final Validator follower;
  private final List<URI> sources;

  SparesQuery(Loop loop, Validator follower, List<URI> sources) {
    this.loop = loop;
    this.follower = follower;
    this.sources = sources;
  }

  void askSoon() {
    loop.after(GAP_MICROS, this::ask);
  }

  /** Only the one that feeds it, so followers of each other cannot keep an old figure alive. */
  private void ask() {
    int feeding = follower.status().sources().indexOf(SourceState.FEEDING);
    if (feeding < 0) {
      onAnswer(Optional.empty());
      return;
    }
    Thread.startVirtualThread(
        () -> {
          Optional<Long> spares = sparesAt(sources.get(feeding));
          loop.after(0, () -> onAnswer(spares));
        });
  }

  private void onAnswer(Optional<Long> spares) {
    follower.onSourcesSpares(spares);
    askSoon();
  }

  private static Optional<Long> sparesAt(URI api) {
    try {
      return new ApiQuery(api, TIME_MAX)
          .hold(query -> query.get("/v1/status", ANSWER_BYTES_MAX))
          .flatMap(json -> Status.fromJson(JsonValue.parseAnswer(json)).spares());
    } catch (IOException | MalformedException _) {
      return Optional.empty();
    }
  }
}
