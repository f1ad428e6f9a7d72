package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.crypto.PublicKey;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.CommitteeChange.Approval;
import tollgate.protocol.Lineup;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;

/**
 * A change of committee, as it goes from one operator to the next. What it shows is what counts.
 */
final class ChangeFile {
  private static final String FORMAT = "tollgate-committee-change";
  private static final int VERSION = 1;
  private static final String CARDS = "cards";

  private ChangeFile() {}

  static Lineup lineupOf(long epoch, List<Seat> seats, List<PublicKey> survivors) {
    if (seats.stream().anyMatch(seat -> seat.api().getUserInfo() != null)) {
      throw new MalformedException(
          "a change is public, and an API's URL here has a password. Use a network file without it");
    }
    return new Lineup(
        epoch,
        seats.stream()
            .map(seat -> new Lineup.Seat(seat.member(), seat.peer(), seat.api().toString()))
            .toList(),
        survivors);
  }

  static CommitteeChange read(Path file) throws IOException {
    return JsonValue.read(
        file,
        json -> {
          json.checkFormat(FORMAT, VERSION);
          return new CommitteeChange(
              lineupOf(
                  json.get("epoch").nat(),
                  json.get("validators").list(Seat::fromJson),
                  json.get("survivors").list(JsonValue::publicKey)),
              json.get("approvals").list(ChangeFile::readApproval));
        });
  }

  /** Whose cards the proposer gave. No one signs it, and release 0.4.0 leaves it out. */
  static Optional<List<PublicKey>> cardsIn(Path file) throws IOException {
    return JsonValue.read(
        file, json -> json.find(CARDS).map(all -> all.list(JsonValue::publicKey)));
  }

  static String toText(CommitteeChange change, Optional<List<PublicKey>> cards) {
    return Json.toIndentedText(
        Json.object(
            "format",
            FORMAT,
            "version",
            VERSION,
            "epoch",
            change.next().epoch(),
            "validators",
            NetworkFile.seatsOf(change.next()).stream().map(Seat::toJson).toList(),
            CARDS,
            cards.orElse(null),
            "survivors",
            change.next().survivors(),
            "approvals",
            change.approvals().stream()
                .map(
                    it ->
                        Json.object(
                            "validator",
                            it.validator(),
                            "signature",
                            it.signature(),
                            "vote",
                            it.vote()))
                .toList()));
  }

  private static Approval readApproval(JsonValue json) {
    return new Approval(
        json.get("validator").publicKey(),
        json.get("signature").hex(),
        json.find("vote").map(JsonValue::hex).orElse(Bytes.EMPTY));
  }
}
