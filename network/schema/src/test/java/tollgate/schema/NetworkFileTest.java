package tollgate.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.crypto.Votes;
import tollgate.kernel.Tariff;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Supply;

/** A data folder is stamped with its network's fingerprint, and opens for no other. */
class NetworkFileTest {
  private static final String FIRST =
      "ce4a3289365ae6a2ed7de5f9025c63630c7a8d5b2cba597fc071d65cb981eb4f";
  private static final String SECOND =
      "5f2af6373d706f269e435bbd7f595fb9b3a8b1ef4c13f742202aeda84436e57b";
  private static final String THIRD =
      "f1e93c861dc8c72b31dc7e882f56f642599448daa5968ff8419a221c788b5a5c";

  @TempDir Path folder;

  private static Path fileOf(String release) {
    return Path.of(System.getProperty("tollgate.root"), "vectors", "network-" + release + ".json");
  }

  private NetworkFile with(String release, String field, long timeMs) throws IOException {
    String text =
        Files.readString(fileOf(release))
            .replaceFirst("\\{", "{\"" + field + "\": " + timeMs + ",");
    return NetworkFile.read(Files.writeString(folder.resolve("edited.json"), text));
  }

  @ParameterizedTest
  @CsvSource({"0.1.0, 1, " + FIRST, "0.2.0, 2, " + SECOND, "0.3.0, 3, " + THIRD})
  void aFileOfAnEarlierReleaseKeepsItsRulesAndItsFingerprint(
      String release, int rules, String fingerprint) throws IOException {
    NetworkFile released = NetworkFile.read(fileOf(release));
    assertThat(released.firstRules().version()).isEqualTo(rules);
    assertThat(released.fingerprint()).hasToString(fingerprint);
    assertThat(released.toText()).isEqualTo(Files.readString(fileOf(release)));
  }

  @ParameterizedTest
  @CsvSource({"0.1.0, rules3FromMs, " + FIRST, "0.2.0, rules3FromMs, " + SECOND})
  void aTimeForNewRulesKeepsTheFingerprintButAFoundingWithThemDoesNot(
      String release, String field, String fingerprint) throws IOException {
    NetworkFile changing = with(release, field, 1_800_000_000_000L);
    assertThat(changing.fingerprint()).hasToString(fingerprint);
    assertThat(changing.toText()).contains("\"" + field + "\" : 1800000000000");
    assertThat(with(release, field, 0).fingerprint()).isNotEqualTo(changing.fingerprint());
  }

  @Test
  void aCommitteeOf300CanChangeDailyForTenYears() throws IOException {
    List<Lineup.Seat> pool = seats(310, "10.0.0.1:7400", "http://10.0.0.1:7401");
    List<Lineup.Seat> present = new ArrayList<>(pool.subList(0, 300));
    Queue<Lineup.Seat> spare = new ArrayDeque<>(pool.subList(300, 310));
    List<Handover> all = new ArrayList<>();
    for (int day = 1; day <= 3_650; day++) {
      spare.add(present.remove(day * 7 % 300));
      present.add(spare.remove());
      all.add(handoverTo(new Lineup(day, present, List.of())));
    }
    NetworkFile network = NetworkFile.read(fileOf("0.3.0")).withHandovers(all);
    network.checkRoomFor(all.getLast().next());

    String text = network.toText();
    assertThat(text.indexOf("abridgedProof")).isGreaterThan(TextFile.BYTES_MAX);
    Path file = Files.writeString(folder.resolve("long.json"), text);
    assertThat(NetworkFile.read(file).handovers().equals(all)).isTrue();
    assertThat(NetworkFile.lacksAddresses(file)).isFalse();
  }

  /** Each change moves every validator, so that nothing can be left out. */
  @Test
  void aFileWithAllTheHandoversThatThereIsRoomForCanBeRead() throws IOException {
    NetworkFile network = NetworkFile.read(fileOf("0.3.0"));
    Member member = network.members().getFirst();
    List<List<Lineup.Seat>> places =
        Stream.of("p", "q")
            .map(it -> seats(120, it.repeat(900), "http://a/" + "a".repeat(891)))
            .toList();

    List<Handover> all = new ArrayList<>();
    for (List<PublicKey> survivors : List.of(List.<PublicKey>of(), List.of(member.identity()))) {
      int before = all.size();
      Supplier<Lineup> next = () -> new Lineup(1, places.get(all.size() % 2), survivors);
      while (catchThrowable(() -> network.withHandovers(all).checkRoomFor(next.get())) == null) {
        all.add(handoverTo(next.get()));
      }
      assertThat(all.size()).isGreaterThan(before);
    }
    Path file = Files.writeString(folder.resolve("full.json"), network.withHandovers(all).toText());
    assertThat(Files.size(file)).isGreaterThan(3L * TextFile.BYTES_MAX);
    assertThat(NetworkFile.read(file).handovers()).hasSameSizeAs(all);
  }

  static List<Lineup.Seat> seats(int count, String peer, String api) {
    return IntStream.range(0, count)
        .mapToObj(i -> new ValidatorKey(new SigningKey(Hash.ofText("key " + i).toBytes())))
        .map(key -> new Lineup.Seat(key.toMember("local"), peer, api))
        .toList();
  }

  private static Handover handoverTo(Lineup next) {
    Checkpoint last =
        new Checkpoint(
            1, Hash.ZERO, Hash.ZERO, 1, Hash.ZERO, Hash.ZERO, 0, Hash.ZERO, new Supply(0, 0, 0, 0));
    Votes votes = Votes.single(last.ballot(), 0, Bytes.wrap(new byte[48]));
    return new Handover(next, Hash.ZERO, last, votes);
  }

  @Test
  void theCoresOfACutAreWrittenOnlyIfMoreThanOneAndBindTheValidators() throws IOException {
    NetworkFile one = NetworkFile.read(fileOf("0.3.0")).withTariff(Tariff.DEVELOPMENT);
    NetworkFile six = one.withTariff(Tariff.DEVELOPMENT.withCutCores(6));

    assertThat(one.toText()).doesNotContain("cutCores");
    assertThat(NetworkFile.fromJson(JsonValue.parse(six.toText())).tariff())
        .isEqualTo(six.tariff());
    assertThat(six.fingerprint()).isNotEqualTo(one.fingerprint());
  }
}
