package tollgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Member;
import tollgate.crypto.Votes;
import tollgate.node.config.EnteredEpoch;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Supply;
import tollgate.schema.NetworkFile;

/** Addresses that change, by an edit or by a handover, while their validator is away or leaves. */
class MovedValidatorsTest {
  private static final URI MOVED = URI.create("http://moved:2");

  @TempDir Path folder;
  private Member own;
  private NetworkFile founded;

  @BeforeEach
  void found() throws IOException {
    own = ValidatorKeyFile.create(folder.resolve("validator.key")).toMember("here");
    Path vector = Path.of(System.getProperty("tollgate.root"), "vectors", "network-0.3.0.json");
    var seat = new NetworkFile.Seat(own, "first:1", URI.create("http://first:2"));
    founded = NetworkFile.read(vector).withValidators(List.of(seat));
    EnteredEpoch.write(Files.createDirectory(folder.resolve("data")), founded);
  }

  @Test
  void oneThatMissedTheChangeWhichMovedItListensAtItsNewAddresses() throws IOException {
    write(after(founded, own, "moved").toText());

    assertThat(files().network().handovers()).isEmpty();
    assertThat(files().seat().api()).isEqualTo(MOVED);
  }

  @Test
  void aLeaverIsStillFoundWhereAnEditHadMovedIt() throws IOException {
    NetworkFile edited = write(after(founded, own, "second").toText().replace("second", "moved"));
    Member successor = ValidatorKeyFile.create(folder.resolve("new.key")).toMember("here");
    NetworkFile left = write(after(edited, successor, "third").toText());
    NetworkFile later = write(after(left, successor, "fourth").toText());

    assertThat(LeaverApi.placesIn(later, /* isArchive= */ false))
        .extracting(LeaverApi.Place::api)
        .contains(MOVED);
    assertThat(files().seat().api()).isEqualTo(MOVED);
  }

  @Test
  void anEditEndsWithTheFirstChangeThatListsItsValidatorOtherwise() throws IOException {
    NetworkFile edited = write(after(founded, own, "second").toText().replace("second", "moved"));
    NetworkFile untouched = after(edited, own, "second");
    NetworkFile back = after(after(untouched, own, "moved"), own, "second");

    assertThat(untouched.validators().getFirst().api()).isEqualTo(MOVED);
    assertThat(back.validators().getFirst().api()).hasHost("second");
  }

  @Test
  void anEditOfAFileThatIsBehindItsDataFolderHolds() throws IOException {
    NetworkFile behind = after(founded, own, "second");
    EnteredEpoch.write(folder.resolve("data"), after(behind, own, "second"));
    write(behind.toText().replace("second", "moved"));

    assertThat(files().network().handovers()).hasSize(2);
    assertThat(files().seat().api()).isEqualTo(MOVED);
  }

  @Test
  void anArchiveStillKnowsALeaverAfterManyChanges() throws IOException {
    Member successor = ValidatorKeyFile.create(folder.resolve("new.key")).toMember("here");
    NetworkFile network = founded;
    for (int change = 0; change < 20; change++) {
      network = after(network, successor, "second");
    }

    assertThat(LeaverApi.placesIn(network, /* isArchive= */ true))
        .extracting(LeaverApi.Place::name)
        .containsExactly(own.identity().toString());
    assertThat(LeaverApi.placesIn(network, /* isArchive= */ false)).isEmpty();
  }

  private NetworkFile write(String text) throws IOException {
    return NetworkFile.read(Files.writeString(folder.resolve(NetworkFile.NAME), text));
  }

  private NodeFiles files() throws IOException {
    String config =
        """
        {"format": "tollgate-node", "version": 1,
         "network": "network.json", "key": "validator.key", "data": "data"}""";
    return NodeFiles.read(NodeConfig.read(Files.writeString(folder.resolve("c.json"), config)));
  }

  /** With a handover to one member. Reading a file verifies none. */
  private static NetworkFile after(NetworkFile network, Member member, String host) {
    var seat = new Lineup.Seat(member, host + ":1", "http://" + host + ":2");
    Lineup next = new Lineup(network.currentEpoch() + 1, List.of(seat), List.of());
    Hash any = Hash.ZERO;
    Checkpoint last = new Checkpoint(1, any, any, 1, any, any, 0, any, new Supply(0, 0, 0, 0));
    Votes votes = Votes.single(last.ballot(), 0, Bytes.wrap(new byte[48]));
    Handover handover = new Handover(next, any, last, votes);
    return network.withHandovers(
        Stream.concat(network.handovers().stream(), Stream.of(handover)).toList());
  }
}
