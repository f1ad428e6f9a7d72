package tollgate.schema;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Tariff;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;

/**
 * The public description of a network, which is all that a client trusts.
 *
 * @param tariff absent in the file of a network that was founded before rules 4
 * @param epoch the first, which is the one that users sign
 * @param founders the first committee, in order
 * @param remoteRegions regions far from the rest, whose validators never lead
 * @param handovers the changes of committee so far. A file may lack the latest
 */
public record NetworkFile(
    Hash networkId,
    long epoch,
    Funding funding,
    Optional<Tariff> tariff,
    FirstRules firstRules,
    List<Seat> founders,
    Set<String> remoteRegions,
    List<Handover> handovers,
    Moves moves) {
  /** Its name in a development network's folder. */
  public static final String NAME = "network.json";

  private static final String CUT_CORES = "cutCores";

  /** For it, and for any other file that holds the handovers. */
  public static final int BYTES_MAX = 64 << 20;

  private static final String FORMAT = "tollgate-network";
  private static final int VERSION = 1;

  /**
   * Where the first balances come from.
   *
   * @param developmentPurses how many purses are funded whose keys anyone can derive
   * @param balancesHash the hash of the list of balances, which validators keep beside this file
   */
  public record Funding(int developmentPurses, Optional<Hash> balancesHash) {}

  /**
   * A member of the committee, and where to reach it.
   *
   * @param peer the {@code host:port} on which it listens to other validators
   * @param api the base URL of its HTTP API, with no slash at the end
   */
  public record Seat(Member member, String peer, URI api) {
    public Seat {
      api = BaseUrl.checked(api);
    }

    public static Seat fromJson(JsonValue json) {
      Member member =
          new Member(
              json.get("identity").publicKey(),
              json.get("voteKey").hex(),
              json.get("possession").hex(),
              json.get("region").text());
      return new Seat(member, json.get("peer").text(), json.get("api").textAs(BaseUrl::parse));
    }

    /** The form that may be shown. */
    public Seat withoutLogin() {
      return new Seat(member, peer, BaseUrl.withoutLogin(api));
    }

    public Map<String, @Nullable Object> toJson() {
      return Json.object(
          "identity", member.identity(),
          "voteKey", member.voteKey(),
          "possession", member.possession(),
          "region", member.region(),
          "peer", peer,
          "api", api);
    }
  }

  public NetworkFile {
    founders = List.copyOf(founders);
    handovers = List.copyOf(handovers);
    if (founders.isEmpty() || founders.size() > Committee.SIZE_MAX) {
      throw new MalformedException("a network has from 1 to " + Committee.SIZE_MAX + " validators");
    }
    remoteRegions = Collections.unmodifiableSortedSet(new TreeSet<>(remoteRegions));
    checkRemote(remoteRegions, founders.stream().map(seat -> seat.member().region()).toList());
  }

  /** A network that is founded with this release, at the development price. */
  public NetworkFile(Hash networkId, long epoch, Funding funding, List<Seat> validators) {
    this(
        networkId,
        epoch,
        funding,
        Optional.of(Tariff.DEVELOPMENT),
        FirstRules.CURRENT,
        validators,
        Set.of(),
        List.of(),
        Moves.NONE);
  }

  /** Reads a network file, or the one in a folder. */
  public static NetworkFile read(Path fileOrFolder) throws IOException {
    return JsonValue.read(fileIn(fileOrFolder), BYTES_MAX, NetworkFile::fromJson);
  }

  public static Path fileIn(Path fileOrFolder) {
    return Files.isDirectory(fileOrFolder) ? fileOrFolder.resolve(NAME) : fileOrFolder;
  }

  /** Whether a file has handovers, and was written by a release that gave no addresses to edit. */
  public static boolean lacksAddresses(Path file) throws IOException {
    return JsonValue.read(
        file,
        BYTES_MAX,
        json -> json.find("handovers").isPresent() && json.find(Moves.FIELD).isEmpty());
  }

  public static NetworkFile fromJson(JsonValue json) {
    json.checkFormat(FORMAT, VERSION);
    List<Seat> founders = json.get("validators").list(Seat::fromJson);
    List<Handover> handovers = json.find("handovers").map(HandoverList::fromJson).orElse(List.of());
    NetworkFile certified =
        new NetworkFile(
            json.get("networkId").hash(),
            json.get("epoch").nat(),
            readFunding(json.get("funding")),
            json.find("storage").map(storage -> readTariff(storage, json)),
            FirstRules.fromJson(json),
            founders,
            Set.copyOf(
                json.find("remoteRegions").map(all -> all.list(JsonValue::text)).orElse(List.of())),
            handovers,
            Moves.NONE);
    Moves members =
        json.find(Moves.FIELD)
            .filter(_ -> !handovers.isEmpty())
            .map(list -> Moves.fromJson(list, seatsOf(handovers.getLast().next()), founders))
            .orElse(Moves.NONE);
    return certified.withMoves(
        json.find(Moves.LEAVERS_FIELD)
            .map(list -> members.withLeavers(list, certified))
            .orElse(members));
  }

  public Object toJson() {
    Map<String, @Nullable Object> json =
        Json.object(
            "format",
            FORMAT,
            "version",
            VERSION,
            "networkId",
            networkId,
            "epoch",
            epoch,
            "funding",
            funding,
            "storage",
            tariff.map(NetworkFile::storageOf));
    tariff.filter(it -> it.cutCores() > 1).ifPresent(it -> json.put(CUT_CORES, it.cutCores()));
    json.putAll(firstRules.toJson());
    json.putAll(
        Json.object(
            "remoteRegions",
            remoteRegions.isEmpty() ? null : List.copyOf(remoteRegions),
            "validators",
            founders.stream().map(Seat::toJson).toList(),
            Moves.FIELD,
            handovers.isEmpty() ? null : Moves.toJson(validators(), founders),
            Moves.LEAVERS_FIELD,
            moves.leaversToJson(this),
            "handovers",
            handovers.isEmpty() ? null : HandoverList.toJson(handovers)));
    return json;
  }

  /** The text of the file. */
  public String toText() {
    return Json.toIndentedText(toJson());
  }

  public NetworkFile withValidators(List<Seat> seats) {
    return new NetworkFile(
        networkId, epoch, funding, tariff, firstRules, seats, remoteRegions, handovers, moves);
  }

  public NetworkFile withRemoteRegions(Set<String> regions) {
    return new NetworkFile(
        networkId, epoch, funding, tariff, firstRules, founders, regions, handovers, moves);
  }

  public NetworkFile withTariff(Tariff other) {
    return new NetworkFile(
        networkId,
        epoch,
        funding,
        Optional.of(other),
        firstRules,
        founders,
        remoteRegions,
        handovers,
        moves);
  }

  /** Takes the handovers on trust. */
  public NetworkFile withHandovers(List<Handover> all) {
    Moves left = moves.before(all.subList(Math.min(handovers.size(), all.size()), all.size()));
    return new NetworkFile(
        networkId, epoch, funding, tariff, firstRules, founders, remoteRegions, all, left);
  }

  private NetworkFile withMoves(Moves others) {
    return new NetworkFile(
        networkId, epoch, funding, tariff, firstRules, founders, remoteRegions, handovers, others);
  }

  /** The form that may be shown, since a private copy's URLs may have passwords. */
  public NetworkFile withoutLogins() {
    return withValidators(founders.stream().map(Seat::withoutLogin).toList())
        .withMoves(moves.withoutLogins());
  }

  public NetworkFile atFounding() {
    return withHandovers(List.of());
  }

  /** As {@link Lineage#following}, but it verifies the earlier handovers too. */
  public NetworkFile following(List<Handover> claimed) {
    return new Lineage(this, newCommittee()).following(claimed).network();
  }

  /** Throws {@link MalformedException} if the handover to a lineup would not fit in the files. */
  public void checkRoomFor(Lineup next) {
    HandoverList.checkRoomFor(
        Stream.concat(handovers.stream().map(Handover::next), Stream.of(next)).toList());
  }

  public long currentEpoch() {
    return epoch + handovers.size();
  }

  /** The last committee that this file knows, in order. */
  public List<Seat> validators() {
    return handovers.isEmpty() ? founders : moves.applyTo(seatsOf(handovers.getLast().next()));
  }

  /** Where this file would have the validators of a lineup, if it came next. */
  public List<Seat> validatorsAfter(Lineup next) {
    return moves.applyTo(seatsOf(next));
  }

  public OptionalInt indexOf(PublicKey identity) {
    List<Member> members = members();
    return IntStream.range(0, members.size())
        .filter(i -> members.get(i).identity().equals(identity))
        .findFirst();
  }

  /** Throws {@link MalformedException} at an address that no client could use. */
  public static List<Seat> seatsOf(Lineup lineup) {
    try {
      return lineup.seats().stream()
          .map(it -> new Seat(it.member(), it.peer(), URI.create(it.api())))
          .toList();
    } catch (IllegalArgumentException e) {
      throw new MalformedException("a validator's API is not a URL: " + e.getMessage());
    }
  }

  /** What users sign, in every epoch. */
  public Domain domain() {
    return new Domain(networkId, epoch);
  }

  public List<Member> members() {
    return handovers.isEmpty()
        ? founders.stream().map(Seat::member).toList()
        : handovers.getLast().next().members();
  }

  /** A hash of all that validators must agree on to link. It leaves out addresses and handovers. */
  public Hash fingerprint() {
    Encoder out = new Encoder().u8(VERSION).hash(networkId).nat(epoch);
    out.nat(funding.developmentPurses()).hash(funding.balancesHash().orElse(Hash.ZERO));
    for (Member member : atFounding().members()) {
      member.identity().encode(out);
      out.bytes(member.voteKey().array()).text(member.region());
    }
    remoteRegions.forEach(region -> out.text("remote").text(region));
    tariff.ifPresent(it -> out.text("storage").nat(it.tokensPerUnit()).nat(it.capacityBytes()));
    tariff.filter(it -> it.cutCores() > 1).ifPresent(it -> out.text(CUT_CORES).nat(it.cutCores()));
    return firstRules.encode(out).digest();
  }

  /** The last committee, which knows the earlier. It verifies every handover, so keep it. */
  public Committee newCommittee() {
    Committee committee = Committee.of(domain(), atFounding().members());
    for (Handover handover : handovers) {
      committee = handover.follow(committee);
    }
    return committee;
  }

  /**
   * A quorum must still be able to lead, so that most leaders are sound whoever fails.
   *
   * @param regions each validator's
   */
  public static void checkRemote(Set<String> remote, List<String> regions) {
    for (String region : remote) {
      if (!regions.contains(region)) {
        throw new MalformedException("no validator is in the remote region " + region);
      }
    }
    if (3 * regions.stream().filter(remote::contains).count() >= regions.size()) {
      throw new MalformedException("remote regions must hold under a third of the validators");
    }
  }

  /** A tariff's part in the file's {@code storage}. */
  public static Object storageOf(Tariff tariff) {
    return Json.object(
        "tokensPerUnit", tariff.tokensPerUnit(), "capacityBytes", tariff.capacityBytes());
  }

  private static Tariff readTariff(JsonValue json, JsonValue file) {
    long cores = file.find(CUT_CORES).map(JsonValue::nat).orElse(1L);
    if (cores < 1 || cores > Tariff.CUT_CORES_MAX) {
      throw file.get(CUT_CORES).complaint("must be from 1 to " + Tariff.CUT_CORES_MAX);
    }
    try {
      return new Tariff(
          json.get("tokensPerUnit").nat(), json.get("capacityBytes").nat(), (int) cores);
    } catch (IllegalArgumentException outOfRange) {
      throw json.complaint("is out of range: " + outOfRange.getMessage());
    }
  }

  private static Funding readFunding(JsonValue json) {
    JsonValue purses = json.get("developmentPurses");
    if (purses.nat() > Integer.MAX_VALUE) {
      throw purses.complaint("is too large");
    }
    return new Funding((int) purses.nat(), json.find("balancesHash").map(JsonValue::hash));
  }
}
