package tollgate.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.host.Boot;
import tollgate.schema.Answer;
import tollgate.schema.BaseUrl;
import tollgate.schema.Batch;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.epoch.Challenge;
import tollgate.validator.feed.Following;
import tollgate.validator.feed.HoldRequest;
import tollgate.validator.peers.Message;

/**
 * A follower's network. Each frame is a request to a source's API, and the answer comes back as a
 * frame. So a source needs no other port, and may stand behind any proxy.
 */
final class SourceLinks implements Network, Following.Upstream, Detour.Helpers, Challenge.Places {
  private static final System.Logger LOG = System.getLogger(SourceLinks.class.getName());
  private static final int VALIDATORS_MAX = 8;
  private static final int REQUESTS_EACH_MAX = 64;
  private static final Duration FRAME_TIME_MAX = Duration.ofSeconds(30);
  private static final String FEED = "/v1/feed";
  private static final Duration PROMPT_TIME_MAX = Duration.ofSeconds(1);
  private static final Duration CHALLENGE_TIME_MAX = Duration.ofSeconds(5);
  private static final int CHALLENGE_BYTES_MAX = 4 << 10;
  private static final int ANSWERS_BYTES_MAX = 1 << 20;
  private static final long RETRY_MICROS_MIN = 250_000;
  private static final long RETRY_MICROS_MAX = 4_000_000;
  private static final long REREAD_MICROS = 2_000_000;
  private static final long SHUN_MICROS = 600_000_000;

  private static final class Source {
    final URI firstApi;
    volatile URI api;
    int requests;
    long retryMicros;
    long downUntilMicros = Long.MIN_VALUE;

    Source(URI api) {
      this.firstApi = api;
      this.api = api;
    }
  }

  private final Loop loop;
  private final List<Source> sources;
  private final int namedCount;
  private final String place;
  private final Optional<NodeFiles> files;
  private long rereadMicros = Long.MIN_VALUE;
  private Receiver receiver = (_, _) -> {};

  /** Reaches those that are named, and no others. */
  SourceLinks(Loop loop, List<URI> named) {
    this(loop, named, named.size(), "", Optional.empty());
  }

  SourceLinks(Loop loop, NodeFiles files) {
    this(
        loop,
        apisFor(files),
        files.follow().sources().size(),
        placeOf(files.config().data()),
        Optional.of(files));
  }

  private SourceLinks(
      Loop loop, List<URI> apis, int namedCount, String place, Optional<NodeFiles> files) {
    this.files = files;
    this.place = place;
    this.loop = loop;
    this.namedCount = namedCount;
    this.sources = apis.stream().map(Source::new).toList();
  }

  /** Reaches every member of the committee, unless the config allows only its sources. */
  static SourceLinks toMembers(Loop loop, NodeFiles files) {
    return files.follow().onlySources()
        ? new SourceLinks(loop, files.follow().sources())
        : new SourceLinks(loop, apisIn(files.network()), 0, "", Optional.of(files));
  }

  private static List<URI> apisIn(NetworkFile network) {
    return network.validators().stream().map(NetworkFile.Seat::api).toList();
  }

  /**
   * Those that the config names, and then, unless it forbids that, some validators. Its key picks
   * them, so that it comes back to those who hold cuts for it.
   */
  private static List<URI> apisFor(NodeFiles files) {
    NodeConfig.Follow follow = files.follow();
    List<URI> named = follow.sources().stream().map(BaseUrl::of).toList();
    List<URI> validators = new ArrayList<>();
    if (!follow.onlySources()) {
      files.network().validators().stream()
          .sorted(
              Comparator.comparing(
                  seat -> Hash.ofText(files.key().identity() + " " + seat.member().identity())))
          .map(NetworkFile.Seat::api)
          .filter(api -> !named.contains(BaseUrl.of(api)))
          .forEach(validators::add);
    }
    return Stream.concat(follow.sources().stream(), validators.stream().limit(VALIDATORS_MAX))
        .toList();
  }

  /** Tells a folder from its copies, which must not take its holds over. */
  private static String placeOf(Path data) {
    try {
      return Boot.present().placeOf(data);
    } catch (IOException failure) {
      LOG.log(Level.DEBUG, () -> "this folder may be a copy, and takes no hold over: " + failure);
      return UUID.randomUUID().toString();
    }
  }

  /** A view, which follows validators that move. Any thread may read it. */
  List<URI> apis() {
    return new AbstractList<>() {
      @Override
      public URI get(int source) {
        return sources.get(source).api;
      }

      @Override
      public int size() {
        return sources.size();
      }
    };
  }

  void start(Receiver frames) {
    receiver = frames;
  }

  @Override
  public void send(int peer, byte[] frame) {
    if (HoldRequest.isFrame(frame)) {
      remind(sources.get(peer), HoldRequest.fromFrame(frame));
      return;
    }
    // A source takes only requests, and what consensus would say is none.
    if (frame[0] >= Message.FIRST_KIND) {
      post(
          sources.get(peer),
          FRAME_TIME_MAX,
          api -> answerTo(frame, api),
          reply -> reply.filter(it -> it.length > 0).ifPresent(it -> receiver.onFrame(peer, it)));
    }
  }

  /** Release 0.7.0 cannot read a request for a leap, and is still a good source of all else. */
  private static byte[] answerTo(byte[] frame, ApiQuery api) throws IOException {
    return frame[0] == Message.RouteRequest.KIND
            && Decoder.whole(frame, Message::decode) instanceof Message.RouteRequest(long after, _)
        ? api.offer(FEED, frame, FRAME_BYTES_MAX)
            .orElseGet(new Message.RouteReply(after, Bytes.EMPTY)::toFrame)
        : api.post(FEED, frame, FRAME_BYTES_MAX);
  }

  /** An older release refuses it and is still a good source, so no failure counts against one. */
  private void remind(Source source, HoldRequest request) {
    byte[] frame = request.disguisedFor(BaseUrl.of(source.api) + " " + place).toFrame();
    Thread.startVirtualThread(
        () -> {
          try {
            new ApiQuery(source.api, FRAME_TIME_MAX)
                .hold(api -> api.post(FEED, frame, ANSWERS_BYTES_MAX));
          } catch (IOException failure) {
            LOG.log(
                Level.DEBUG,
                () ->
                    "source %s holds no cuts: %s"
                        .formatted(BaseUrl.of(source.api), rootOf(failure)));
          }
        });
  }

  @Override
  public boolean isLinked(int peer) {
    return loop.nowMicros() >= sources.get(peer).downUntilMicros;
  }

  @Override
  public boolean isNamed(int peer) {
    return peer < namedCount;
  }

  @Override
  public void forward(
      int source, List<byte[]> deployments, Consumer<List<Optional<Unavailable>>> done) {
    int count = deployments.size();
    post(
        sources.get(source),
        PROMPT_TIME_MAX,
        api ->
            refusalsIn(
                api.post("/v1/batches", Batch.encodeRequest(deployments), ANSWERS_BYTES_MAX),
                count),
        refusals -> done.accept(refusals.orElseGet(() -> unanswered(count))));
  }

  @Override
  public void ask(byte[] frame, Consumer<Optional<Detour.Help>> reply) {
    IntStream.range(0, sources.size())
        .filter(this::isLinked)
        .boxed()
        .min(Comparator.comparingInt(helper -> sources.get(helper).requests))
        .ifPresentOrElse(
            helper ->
                post(
                    sources.get(helper),
                    PROMPT_TIME_MAX,
                    api ->
                        new Detour.Help(helper, Bytes.wrap(api.post(FEED, frame, FRAME_BYTES_MAX))),
                    reply),
            () -> reply.accept(Optional.empty()));
  }

  @Override
  public void ask(int source, byte[] frame, Consumer<Optional<byte[]>> answer) {
    post(
        sources.get(source),
        CHALLENGE_TIME_MAX,
        api ->
            api.post(
                FEED,
                frame,
                Challenge.Request.isFrame(frame) ? CHALLENGE_BYTES_MAX : FRAME_BYTES_MAX),
        answer);
  }

  @Override
  public void shun(int helper) {
    Source source = sources.get(helper);
    LOG.log(
        isLinked(helper) ? Level.WARNING : Level.DEBUG,
        "source %s served state or history that failed its check, and is left alone for ten minutes"
            .formatted(BaseUrl.of(source.api)));
    source.downUntilMicros = loop.nowMicros() + SHUN_MICROS;
  }

  @Override
  public void tellAll(byte[] frame) {
    IntStream.range(0, sources.size()).filter(this::isLinked).forEach(it -> send(it, frame));
  }

  private <T> void post(
      Source source, Duration timeMax, ApiQuery.Conversation<T> query, Consumer<Optional<T>> done) {
    if (source.requests == REQUESTS_EACH_MAX) {
      loop.after(0, () -> done.accept(Optional.empty()));
      return;
    }
    source.requests++;
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                T answer = new ApiQuery(source.api, timeMax).hold(query);
                loop.after(0, () -> onAnswer(source, () -> done.accept(Optional.of(answer))));
              } catch (IOException failure) {
                loop.after(
                    0, () -> onFailure(source, failure, () -> done.accept(Optional.empty())));
              }
            });
  }

  private static void onAnswer(Source source, Runnable then) {
    source.requests--;
    source.retryMicros = 0;
    then.run();
  }

  private void onFailure(Source source, IOException failure, Runnable then) {
    source.requests--;
    if (loop.nowMicros() >= source.downUntilMicros) {
      LOG.log(
          source.retryMicros == 0 ? Level.INFO : Level.DEBUG,
          () -> "source %s failed: %s".formatted(BaseUrl.of(source.api), rootOf(failure)));
      source.retryMicros = Math.clamp(2 * source.retryMicros, RETRY_MICROS_MIN, RETRY_MICROS_MAX);
      source.downUntilMicros = loop.nowMicros() + source.retryMicros;
    }
    if (files.isPresent()
        && sources.indexOf(source) >= namedCount
        && loop.nowMicros() >= rereadMicros) {
      rereadMicros = loop.nowMicros() + REREAD_MICROS;
      Thread.startVirtualThread(() -> rereadAddresses(files.get()));
    }
    then.run();
  }

  /** A validator that fails may have moved, and cannot dial a follower as it does its peers. */
  private void rereadAddresses(NodeFiles own) {
    try {
      NetworkFile read = NetworkFile.read(own.config().network());
      if (read.fingerprint().equals(own.file().fingerprint())) {
        List<URI> first = apisIn(own.network());
        List<URI> now = apisIn(read.withHandovers(own.network().handovers()));
        for (Source source : sources.subList(namedCount, sources.size())) {
          source.api = now.get(first.indexOf(source.firstApi));
        }
      }
    } catch (IOException | MalformedException failure) {
      LOG.log(Level.DEBUG, () -> "the network file has no new addresses: " + failure);
    }
  }

  private static Throwable rootOf(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? failure : rootOf(cause);
  }

  private static List<Optional<Unavailable>> unanswered(int count) {
    Unavailable why = new Unavailable(Unavailable.Reason.BUSY, "this follower's source is silent");
    return Collections.nCopies(count, Optional.of(why));
  }

  static List<Optional<Unavailable>> refusalsIn(byte[] body, int count) {
    List<Optional<Unavailable>> refusals = new ArrayList<>(unanswered(count));
    for (ByteBuffer frames = ByteBuffer.wrap(body); frames.hasRemaining(); ) {
      byte[] frame = new byte[Math.clamp(frames.getInt(), 0, frames.remaining())];
      frames.get(frame);
      for (Answer answer : Batch.decodeFrame(frame)) {
        refusals.set(
            answer.index(),
            answer instanceof Answer.Rejected(_, Problem problem)
                ? Optional.of(notNow(problem))
                : Optional.empty());
      }
    }
    return refusals;
  }

  /** Whatever a source says is only its word, so none of it may sound final. */
  private static Unavailable notNow(Problem problem) {
    Unavailable.Reason reason =
        problem.code() == ErrorCode.NEEDS_PROGRAM
            ? Unavailable.Reason.PROGRAM_NEEDED
            : Unavailable.Reason.BUSY;
    return new Unavailable(
        reason, "this follower's source did not take it (" + Json.word(problem.code()) + ")");
  }
}
