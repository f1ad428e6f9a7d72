package tollgate.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
import tollgate.node.host.ThreadLoop;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Supply;
import tollgate.schema.NetworkFile;
import tollgate.validator.feed.FeedRequest;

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

  @Test
  void aRunningFollowerFindsAValidatorWhereAnEditHasMovedIt() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/moved", HttpHandlers.of(200, new Headers(), "a page"));
    server.start();
    URI gone = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/gone");
    Member other = ValidatorKeyFile.create(folder.resolve("new.key")).toMember("here");
    var seat = new NetworkFile.Seat(other, "first:1", gone);
    NetworkFile network = write(founded.withValidators(List.of(seat)).toText());
    NodeConfig follower = config().following(NodeConfig.Follow.VALIDATORS, server.getAddress());
    var fed = new CompletableFuture<byte[]>();
    try (ThreadLoop loop = new ThreadLoop(fed::completeExceptionally)) {
      SourceLinks links = new SourceLinks(loop, NodeFiles.read(follower));
      List<URI> apis = links.apis();
      links.start((_, frame) -> fed.complete(frame));
      write(network.toText().replace("/gone", "/moved"));
      byte[] request = new FeedRequest(0, 1).toFrame();
      var _ =
          loop.eventLoop()
              .scheduleWithFixedDelay(() -> links.tellAll(request), 0, 50, MILLISECONDS);

      assertThat(fed).succeedsWithin(Duration.ofSeconds(40));
      assertThat(apis).containsExactly(gone.resolve("/moved"));
    } finally {
      server.stop(0);
    }
  }

  private NetworkFile write(String text) throws IOException {
    return NetworkFile.read(Files.writeString(folder.resolve(NetworkFile.NAME), text));
  }

  private NodeFiles files() throws IOException {
    return NodeFiles.read(config());
  }

  private NodeConfig config() throws IOException {
    String config =
        """
        {"format": "tollgate-node", "version": 1,
         "network": "network.json", "key": "validator.key", "data": "data"}""";
    return NodeConfig.read(Files.writeString(folder.resolve("c.json"), config));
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
