package tollgate.cli.user;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tollgate.cli.Failure;
import tollgate.client.Client;
import tollgate.client.Options;
import tollgate.client.ValidatorApi;
import tollgate.client.http.Call;
import tollgate.schema.BaseUrl;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;

/**
 * Holds a proposal's addresses against those at which validators listen. The proposer's file may
 * name routes of its own, such as tunnels, and from the handover on they would try to listen there.
 */
final class OwnAddresses {
  /** A network file can be large, so only these are asked, and those whom they list otherwise. */
  private static final int SAMPLES = 4;

  private static final long ANSWER_MS = 5_000;

  private final Client client;
  private final Map<Seat, CompletableFuture<Optional<NetworkFile>>> files = new HashMap<>();

  private OwnAddresses(Client client) {
    this.client = client;
  }

  /** Takes seats of a file's last committee. One that does not answer may be in mid-move. */
  static void check(List<Seat> kept, NetworkFile network, Options options) {
    try (Client client = Client.open(network, options.withOnly(List.of()))) {
      new OwnAddresses(client).check(kept);
    }
  }

  /** By its own word. */
  static CompletableFuture<NetworkFile> fileOf(ValidatorApi validator) {
    return validator.json(Call.get("/v1/network")).thenApply(NetworkFile::fromJson);
  }

  private void check(List<Seat> kept) {
    List<Seat> samples = kept.stream().limit(SAMPLES).toList();
    List<NetworkFile> views = answersOf(samples).flatMap(Optional::stream).toList();
    List<Seat> doubted =
        kept.stream()
            .filter(
                seat ->
                    views.isEmpty() || views.stream().anyMatch(it -> other(it, seat).isPresent()))
            .toList();
    doubted.forEach(this::ask);
    for (Seat seat : doubted) {
      ask(seat).join().flatMap(own -> other(own, seat)).ifPresent(own -> refuse(seat, own));
    }
  }

  private Stream<Optional<NetworkFile>> answersOf(List<Seat> seats) {
    return seats.stream().map(this::ask).toList().stream().map(CompletableFuture::join);
  }

  private CompletableFuture<Optional<NetworkFile>> ask(Seat seat) {
    int index = client.network().indexOf(seat.member().identity()).orElseThrow();
    return files.computeIfAbsent(
        seat,
        _ ->
            Session.within(ANSWER_MS, fileOf(client.validator(index)))
                .handle((file, _) -> Optional.ofNullable(file)));
  }

  /** One that is still in an earlier epoch may have yet to move to its seat. */
  private Optional<Seat> other(NetworkFile file, Seat seat) {
    return file.validators().stream()
        .filter(it -> it.member().equals(seat.member()) && !it.equals(seat))
        .filter(_ -> file.currentEpoch() == client.network().currentEpoch())
        .findFirst();
  }

  private static void refuse(Seat seat, Seat own) {
    throw Failure.of(
        "listed-elsewhere",
        "this change would move %s from %s and %s, where it listens, to %s and %s. Propose from a network file without routes of your own, or if that is meant, give its card with --add"
            .formatted(
                seat.member().identity(),
                own.peer(),
                BaseUrl.of(own.api()),
                seat.peer(),
                BaseUrl.of(seat.api())));
  }
}
