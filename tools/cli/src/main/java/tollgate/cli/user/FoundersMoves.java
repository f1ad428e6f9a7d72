package tollgate.cli.user;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tollgate.cli.Failure;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Lineup;
import tollgate.schema.BaseUrl;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;

/**
 * Refuses a first change that would undo a move. An edit of a founder's entry leaves no trace that
 * the handover could respect.
 *
 * <p>Another address for an API may be only this file's route to it, as through a proxy. What tells
 * the two apart is the validator's own file, by which it listens.
 */
final class FoundersMoves {
  private final List<Seat> founders;

  /** By number, the seats in the change of those who stay, and whose cards were not given. */
  private final Map<Integer, Seat> kept = new TreeMap<>();

  FoundersMoves(Path changeFile, Lineup next, NetworkFile network) throws IOException {
    founders = network.founders();
    Optional<List<PublicKey>> cards = ChangeFile.cardsIn(changeFile);
    if (cards.isPresent()
        && network.handovers().isEmpty()
        && next.epoch() == network.currentEpoch() + 1) {
      NetworkFile.seatsOf(next).stream()
          .filter(seat -> !cards.get().contains(seat.member().identity()))
          .forEach(
              seat -> network.indexOf(seat.member().identity()).ifPresent(i -> kept.put(i, seat)));
    }
  }

  /** For a validator's own file. */
  void checkAt(int own) {
    checkPeers();
    if (kept.containsKey(own)) {
      checkApi(own, founders.get(own).api());
    }
  }

  /** One that does not say where it listens is taken to have moved. */
  void checkByAsking(Session session) {
    checkPeers();
    Map<Integer, CompletableFuture<URI>> answers = new TreeMap<>();
    kept.forEach(
        (index, seat) -> {
          if (!seat.api().equals(founders.get(index).api())) {
            answers.put(index, ownApiOf(index, session));
          }
        });
    answers.forEach((index, own) -> checkApi(index, own.join()));
  }

  private CompletableFuture<URI> ownApiOf(int index, Session session) {
    return Session.within(
            session.timeoutMs(), OwnAddresses.fileOf(session.client().validator(index)))
        .thenApply(file -> file.founders().get(index).api())
        .exceptionally(_ -> founders.get(index).api());
  }

  private void checkPeers() {
    kept.forEach(
        (index, seat) -> {
          if (!seat.peer().equals(founders.get(index).peer())) {
            throw moved(index, seat.peer(), founders.get(index).peer(), "");
          }
        });
  }

  private void checkApi(int index, URI own) {
    Seat proposed = Objects.requireNonNull(kept.get(index));
    if (!proposed.api().equals(own)) {
      throw moved(
          index,
          proposed.api(),
          BaseUrl.of(own),
          ", or is only your route to a validator that is down");
    }
  }

  /** Nothing shows which of the two is the newer. */
  private static Failure moved(int index, Object proposed, Object listed, String orElse) {
    return Failure.of(
        "moved-since",
        "this change would put validator %d at %s, but the network file has it at %s. If the file is right, propose the change again. If its address is out of date%s, edit the file to match the change"
            .formatted(index, proposed, listed, orElse));
  }
}
