package tollgate.node.config;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tollgate.schema.BaseUrl;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile.Seat;
import tollgate.validator.history.Retention;

/**
 * One validator's private settings. In the file, paths are relative to the file's own folder.
 *
 * @param retention how much history to keep, unless the data folder is {@linkplain RetentionMark an
 *     archive's}
 * @param prunesArchive whether that holds even then
 * @param switchWait how long to wait for validators that do not announce the next rules, if not as
 *     long as usual
 * @param outwaitsSilence see {@link tollgate.consensus.Tuning#outwaitsSilence}
 * @param follow if present, it runs as a follower while its key is not in the committee
 * @param listedFollowers the {@code NAME:PASSWORD} of each follower that has a reserved budget
 */
public record NodeConfig(
    Path network,
    Path key,
    Path data,
    Listen listen,
    Retention retention,
    boolean prunesArchive,
    Optional<Duration> switchWait,
    boolean outwaitsSilence,
    Development development,
    Optional<Follow> follow,
    List<String> listedFollowers) {
  /** The file's usual name. */
  public static final String NAME = "config.json";

  private static final String FORMAT = "tollgate-node";
  private static final int VERSION = 1;

  /**
   * Where to listen, if not on the validator's own addresses in the network file.
   *
   * @param host where to listen at the listed ports, which may change at a handover
   */
  public record Listen(
      Optional<String> host,
      Optional<InetSocketAddress> peers,
      Optional<InetSocketAddress> api,
      Optional<Pem> apiTls,
      Optional<List<InetAddress>> apiProxies) {
    public static final Listen AS_LISTED =
        new Listen(
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty());

    public InetSocketAddress peersOf(Seat seat) {
      return peers.orElseGet(() -> instead(Addresses.parse(seat.peer())));
    }

    public InetSocketAddress apiOf(Seat seat) {
      return api.orElseGet(() -> instead(Addresses.of(seat.api())));
    }

    private InetSocketAddress instead(InetSocketAddress listed) {
      return host.map(it -> Addresses.parse(it + ":" + listed.getPort())).orElse(listed);
    }
  }

  /**
   * Whom a follower asks.
   *
   * @param sources the APIs to ask first
   * @param onlySources whether never to fall back on the network file's validators
   * @param everyCut whether to run every cut from the genesis, and wait rather than skip one
   */
  public record Follow(List<URI> sources, boolean onlySources, boolean everyCut) {
    public static final Follow VALIDATORS = new Follow(List.of(), false, false);
  }

  /** A certificate chain and its PKCS #8 key. */
  public record Pem(Path certificate, Path key) {}

  /** Faults on purpose, for tests. */
  public record Development(boolean regionDelays, Optional<Path> partitionFile) {
    public static final Development OFF = new Development(false, Optional.empty());
  }

  /** The usual settings, with the key and the data beside the config file. */
  public static NodeConfig beside(Path network, Development development) {
    return new NodeConfig(
        network,
        Path.of("validator.key"),
        Path.of("data"),
        Listen.AS_LISTED,
        Retention.STANDARD,
        false,
        Optional.empty(),
        false,
        development,
        Optional.empty(),
        List.of());
  }

  public static NodeConfig read(Path file) throws IOException {
    Path absolute = file.toAbsolutePath();
    return JsonValue.read(
        file, json -> fromJson(json, path -> absolute.resolveSibling(readPath(path)).normalize()));
  }

  /** With its paths as the file has them, so that it can be changed and written back. */
  public static NodeConfig readAsWritten(Path file) throws IOException {
    return JsonValue.read(file, json -> fromJson(json, NodeConfig::readPath));
  }

  public NodeConfig following(Follow whom, InetSocketAddress api) {
    Listen at =
        new Listen(
            listen.host(), listen.peers(), Optional.of(api), listen.apiTls(), listen.apiProxies());
    return with(network, data, at, Optional.of(whom), listedFollowers);
  }

  public NodeConfig withProxies(List<InetAddress> all) {
    var at =
        new Listen(listen.host(), listen.peers(), listen.api(), listen.apiTls(), Optional.of(all));
    return with(network, data, at, follow, listedFollowers);
  }

  public NodeConfig withNetwork(Path other) {
    return with(other, data, listen, follow, listedFollowers);
  }

  public NodeConfig withData(Path other) {
    return with(network, other, listen, follow, listedFollowers);
  }

  /** With one more of the {@link #listedFollowers}. */
  public NodeConfig listing(String login) {
    List<String> all = Stream.concat(listedFollowers.stream(), Stream.of(login)).toList();
    return with(network, data, listen, follow, all);
  }

  private NodeConfig with(
      Path file, Path folder, Listen at, Optional<Follow> whom, List<String> listed) {
    return new NodeConfig(
        file,
        key,
        folder,
        at,
        retention,
        prunesArchive,
        switchWait,
        outwaitsSilence,
        development,
        whom,
        listed);
  }

  public NodeConfig asArchive() {
    return new NodeConfig(
        network,
        key,
        data,
        listen,
        Retention.ARCHIVE,
        false,
        switchWait,
        outwaitsSilence,
        development,
        follow,
        listedFollowers);
  }

  /** The text of the file. */
  public String toText() {
    return Json.toIndentedText(
        Json.object(
            "format",
            FORMAT,
            "version",
            VERSION,
            "network",
            network,
            "key",
            key,
            "data",
            data,
            "listen",
            listen.host(),
            "peerListen",
            listen.peers().map(Addresses::toText),
            "apiListen",
            listen.api().map(Addresses::toText),
            "apiTls",
            listen.apiTls(),
            "apiProxies",
            listen.apiProxies().map(all -> all.stream().map(InetAddress::getHostAddress).toList()),
            "archive",
            retention.isArchive(),
            "historyMiB",
            unusualMiB(Retention::budgetBytes),
            "pruneArchive",
            prunesArchive ? true : null,
            "switchWaitSeconds",
            switchWait.map(Duration::toSeconds),
            "outwaitSilence",
            outwaitsSilence ? true : null,
            "development",
            development,
            "follow",
            follow,
            "listedFollowers",
            listedFollowers.isEmpty() ? null : listedFollowers));
  }

  private static NodeConfig fromJson(JsonValue json, Function<JsonValue, Path> path) {
    json.checkFormat(FORMAT, VERSION);
    if (json.find("historyCeilingMiB").isPresent()) {
      throw json.get("historyCeilingMiB")
          .complaint(
              "is no longer a setting. Delete it: the last hour's receipts are always kept, and a"
                  + " disk that cannot hold them slows admission down. historyMiB limits older ones");
    }
    refuseOthers(json, Stream.of(Setting.values()).map(Setting::key).toArray(String[]::new));
    Listen listen =
        new Listen(
            json.find("listen").map(text -> text.textAs(Addresses::checkHost)),
            json.find("peerListen").map(text -> text.textAs(Addresses::parse)),
            json.find("apiListen").map(text -> text.textAs(Addresses::parse)),
            json.find("apiTls").map(tls -> readPem(tls, path)),
            json.find("apiProxies").map(all -> all.list(NodeConfig::readIp)));
    return new NodeConfig(
        path.apply(json.get("network")),
        path.apply(json.get("key")),
        path.apply(json.get("data")),
        listen,
        readRetention(json),
        isSet(json, "pruneArchive"),
        json.find("switchWaitSeconds").map(NodeConfig::readSeconds),
        isSet(json, "outwaitSilence"),
        json.find("development").map(part -> readDevelopment(part, path)).orElse(Development.OFF),
        json.find("follow").map(part -> readFollow(part, listen)),
        json.find("listedFollowers").map(all -> all.list(NodeConfig::readLogin)).orElse(List.of()));
  }

  /** An unset variable in a template gives an empty one, which would name the config's folder. */
  private static Path readPath(JsonValue json) {
    if (json.text().isBlank()) {
      throw json.complaint("must not be empty");
    }
    return json.textAs(Path::of);
  }

  private static InetAddress readIp(JsonValue json) {
    String text = json.text();
    try {
      return InetAddress.ofLiteral(text);
    } catch (IllegalArgumentException _) {
      throw json.complaint("must be an IP address, with no port");
    }
  }

  private static String readLogin(JsonValue json) {
    if (!json.text().matches("[\\w.-]+:[\\w.-]{16,}")) {
      throw json.complaint(
          "must be NAME:PASSWORD in letters, digits and . - _, with a password of 16 or more");
    }
    return json.text();
  }

  private static Follow readFollow(JsonValue json, Listen listen) {
    refuseOthers(json, "sources", "onlySources", "everyCut");
    List<URI> sources =
        json.find("sources")
            .map(all -> all.list(it -> it.textAs(BaseUrl::parse)))
            .orElse(List.of());
    if (listen.api().isEmpty()) {
      throw json.complaint("needs apiListen, since no network file lists a follower");
    }
    if (sources.isEmpty() && isSet(json, "onlySources")) {
      throw json.get("onlySources").complaint("needs some sources");
    }
    return new Follow(sources, isSet(json, "onlySources"), isSet(json, "everyCut"));
  }

  private static Retention readRetention(JsonValue json) {
    if (isSet(json, "archive") && isSet(json, "pruneArchive")) {
      throw json.get("pruneArchive").complaint("cannot be set together with archive");
    }
    Retention usual = Retention.STANDARD;
    long budgetBytes = readHistoryBytes(json, "historyMiB").orElse(usual.budgetBytes());
    return isSet(json, "archive")
        ? Retention.ARCHIVE
        : new Retention(usual.keepMsMin(), budgetBytes);
  }

  private static Optional<Long> readHistoryBytes(JsonValue json, String key) {
    return json.find(key)
        .map(
            size -> {
              if (isSet(json, "archive")) {
                throw size.complaint("cannot be set for an archive, which keeps everything");
              }
              if (size.nat() < 1 || size.nat() > Integer.MAX_VALUE) {
                throw size.complaint("must be from 1 to " + Integer.MAX_VALUE);
              }
              return size.nat() << 20;
            });
  }

  private Optional<Long> unusualMiB(ToLongFunction<Retention> size) {
    long bytes = size.applyAsLong(retention);
    return retention.isArchive() || bytes == size.applyAsLong(Retention.STANDARD)
        ? Optional.empty()
        : Optional.of(bytes >> 20);
  }

  private static Duration readSeconds(JsonValue json) {
    if (json.nat() > Integer.MAX_VALUE) {
      throw json.complaint("must be at most " + Integer.MAX_VALUE);
    }
    return Duration.ofSeconds(json.nat());
  }

  private static Pem readPem(JsonValue json, Function<JsonValue, Path> path) {
    refuseOthers(json, "certificate", "key");
    return new Pem(path.apply(json.get("certificate")), path.apply(json.get("key")));
  }

  private static Development readDevelopment(JsonValue json, Function<JsonValue, Path> path) {
    refuseOthers(json, "regionDelays", "partitionFile");
    return new Development(isSet(json, "regionDelays"), json.find("partitionFile").map(path));
  }

  private static boolean isSet(JsonValue json, String name) {
    return json.find(name).map(JsonValue::bool).orElse(false);
  }

  /** A misspelt setting would otherwise turn TLS or the archive off without a word. */
  private static void refuseOthers(JsonValue json, String... names) {
    List<String> known = List.of(names);
    json.fields()
        .forEach(
            (name, value) -> {
              if (!known.contains(name)) {
                throw value.complaint("is not a setting. These are: " + String.join(", ", known));
              }
            });
  }
}
