package tollgate.cli.user;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.client.Client;
import tollgate.client.Options;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.BaseUrl;
import tollgate.schema.NetworkFile;
import tollgate.schema.TextFile;

/** The options that say which network a command is for, and how to reach it. */
final class Target implements AutoCloseable {
  private static final String VARIABLE = "TOLLGATE_NETWORK";
  private static final String FOLLOWER_VARIABLE = "TOLLGATE_FOLLOWER";

  /** About a second of tries, which outlasts a validator that is a little behind. */
  private static final int REBUFFS_MAX = 8;

  private static final long REACH_MS = 2_000;
  private static final double TIMEOUT_SECONDS_MAX = 86_400;

  @Option(
      names = {"--dir", "--network"},
      paramLabel = "PATH",
      description = "A devnet's folder or a network file. Default: the variable " + VARIABLE + ".")
  @Nullable Path path;

  @Option(names = "--validator", paramLabel = "I", description = "Use this validator alone.")
  @Nullable Integer validator;

  @Option(
      names = "--follower",
      paramLabel = "URL",
      description =
          "Ask it first for what has a proof. Default: the variable " + FOLLOWER_VARIABLE + ".")
  List<String> followers = new ArrayList<>();

  @Option(
      names = "--only-followers",
      description = "Ask no validator, and so trust them for the rest.")
  boolean onlyFollowers;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: 30.")
  double timeoutSeconds = 30;

  @Option(names = "--ca", paramLabel = "PEM", description = "The authorities to trust for https.")
  @Nullable Path authorities;

  ReceiptForm form = Options.DEFAULT.form();

  long minHeight;

  private @Nullable NetworkFile network;
  private @Nullable Session session;
  private @Nullable Boolean isInReach;

  boolean isGiven() {
    return path != null || System.getenv(VARIABLE) != null;
  }

  NetworkFile network() throws IOException {
    if (network == null) {
      network = NetworkFile.read(locate());
    }
    return network;
  }

  Path file() {
    Path chosen = locate();
    return Files.isDirectory(chosen) ? chosen.resolve(NetworkFile.NAME) : chosen;
  }

  /** Opened on first use, so that work that needs no validator starts no thread. */
  Session session() throws IOException {
    if (session == null) {
      session = new Session(network(), options(), minHeight);
    }
    return session;
  }

  /** Ends the session. The next one is of this later file. */
  void moveTo(NetworkFile latest) {
    close();
    session = null;
    network = latest;
  }

  /** Whether a network is given and answers soon. It is asked once. */
  boolean isInReach() {
    if (isInReach == null) {
      try {
        isInReach = isGiven() && askIfInReach(it -> it.balance(Hash.ZERO, 0)).isPresent();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return isInReach;
  }

  /** For a command that also works offline: an answer, if it comes soon. */
  <T> Optional<T> askIfInReach(Function<Client, CompletableFuture<T>> question) throws IOException {
    try {
      return Optional.of(Session.await(question.apply(session().client()), REACH_MS));
    } catch (Failure unanswered) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    if (session != null) {
      session.close();
      save(session.client().latestNetwork());
    }
  }

  /**
   * Keeps the handovers that this command has verified, so that the keys which they retired cannot
   * deceive the next. A file that is read-only stays as it is.
   */
  private void save(NetworkFile latest) {
    if (latest.currentEpoch() <= Objects.requireNonNull(network).currentEpoch()) {
      return;
    }
    try {
      Path file = file();
      // Another command may have saved more meanwhile.
      if (Files.isRegularFile(file)
          && Files.isWritable(file)
          && isBehind(NetworkFile.read(file), latest)) {
        TextFile.replaceShared(file, latest.toText());
      }
    } catch (IOException | MalformedException | Failure _) {
      // The command has done its work, perhaps a payment, and must not fail now.
    }
  }

  private static boolean isBehind(NetworkFile saved, NetworkFile latest) {
    return saved.networkId().equals(latest.networkId())
        && saved.currentEpoch() < latest.currentEpoch()
        && saved.validators().stream().allMatch(seat -> keepsRouteTo(seat, latest));
  }

  /** A user may have put in routes of their own, which the certified addresses would replace. */
  private static boolean keepsRouteTo(NetworkFile.Seat seat, NetworkFile latest) {
    return latest.validators().stream()
        .filter(it -> it.member().identity().equals(seat.member().identity()))
        .allMatch(it -> it.api().equals(seat.api()));
  }

  private Path locate() {
    String fallback = System.getenv(VARIABLE);
    Path chosen = path == null && fallback != null ? Path.of(fallback) : path;
    if (chosen == null) {
      throw Failure.usage("say which network: --dir FOLDER, --network FILE, or set " + VARIABLE);
    }
    if (!Files.exists(Files.isDirectory(chosen) ? chosen.resolve(NetworkFile.NAME) : chosen)) {
      throw Failure.of(
          "no-network",
          "there is no network at " + chosen + ". Start one: tollgate devnet up --dir " + chosen);
    }
    return chosen;
  }

  private Options options() throws IOException {
    if (!(timeoutSeconds > 0 && timeoutSeconds <= TIMEOUT_SECONDS_MAX)) {
      throw Failure.usage("--timeout takes a number of seconds above 0, and at most a day");
    }
    Options options =
        Options.DEFAULT
            .withForm(form)
            .withRebuffsMax(REBUFFS_MAX)
            .withPatienceMs(Math.round(timeoutSeconds * 1000));
    if (validator != null) {
      int size = network().validators().size();
      if (validator < 0 || validator >= size) {
        throw Failure.usage("this network has validators 0 to " + (size - 1));
      }
      options = options.withOnly(List.of(validator));
    }
    List<String> urls =
        followers.isEmpty()
            ? Stream.ofNullable(System.getenv(FOLLOWER_VARIABLE))
                .filter(it -> !it.isEmpty())
                .toList()
            : followers;
    options = options.withFollowers(urls.stream().map(BaseUrl::parse).toList());
    if (onlyFollowers && (urls.isEmpty() || validator != null)) {
      throw Failure.usage("--only-followers needs a --follower, and no --validator");
    }
    options = onlyFollowers ? options.withOnlyFollowers() : options;
    if (authorities != null) {
      options = options.withAuthorities(authorities.toRealPath());
    }
    return options;
  }
}
