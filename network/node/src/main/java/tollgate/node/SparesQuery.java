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
import tollgate.validator.ValidatorStatus;
import tollgate.validator.feed.SourceState;

/**
 * A follower has no links to members, so it asks its source which of them are down, and how many
 * more can fail.
 */
final class SparesQuery {
  private static final long GAP_MICROS = 3_000_000;
  private static final Duration TIME_MAX = Duration.ofSeconds(5);
  private static final int ANSWER_BYTES_MAX = 256 << 10;

  private final Loop loop;
  private final Validator follower;
  private final List<URI> sources;

  /** The source that it asks while none feeds it. */
  private int asked;

  SparesQuery(Loop loop, Validator follower, List<URI> sources) {
    this.loop = loop;
    this.follower = follower;
    this.sources = sources;
  }

  void askSoon() {
    loop.after(GAP_MICROS, this::ask);
  }

  /**
   * It asks the one that feeds it. In a stall none does, and then only a validator's word counts,
   * so followers of each other cannot keep an old figure alive.
   */
  private void ask() {
    List<SourceState> states = follower.status().sources();
    int feeding = states.indexOf(SourceState.FEEDING);
    asked = feeding < 0 ? asked : feeding;
    if (asked >= states.size() || states.get(asked) == SourceState.LIED) {
      onAnswer(Optional.empty());
      return;
    }
    URI api = sources.get(asked);
    Thread.startVirtualThread(
        () -> {
          Optional<Status> said =
              statusAt(api)
                  .filter(it -> feeding >= 0 || it.validator() != ValidatorStatus.FOLLOWER);
          loop.after(0, () -> onAnswer(said));
        });
  }

  private void onAnswer(Optional<Status> said) {
    follower.onSourcesView(
        said.flatMap(Status::spares), said.map(Status::unlinked).orElse(List.of()));
    if (said.isEmpty()) {
      asked = asked + 1 < sources.size() ? asked + 1 : 0;
    }
    askSoon();
  }

  private static Optional<Status> statusAt(URI api) {
    try {
      return new ApiQuery(api, TIME_MAX)
          .hold(query -> query.get("/v1/status", ANSWER_BYTES_MAX))
          .map(json -> Status.fromJson(JsonValue.parseAnswer(json)));
    } catch (IOException | MalformedException _) {
      return Optional.empty();
    }
  }
}
