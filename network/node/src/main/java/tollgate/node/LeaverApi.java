package tollgate.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Votes;
import tollgate.host.Loop;
import tollgate.node.config.NodeFiles;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.schema.BaseUrl;
import tollgate.schema.Cuts;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Status;
import tollgate.validator.history.Backfill;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.Gap;
import tollgate.validator.history.Leaver;

/**
 * Reads history from the API of one that has left, or of a named source. Its pages go upwards, and
 * history is filled downwards, so a batch is a window that ends at the wanted height. One is read
 * at a time.
 */
final class LeaverApi implements Leaver {
  private static final System.Logger LOG = System.getLogger(LeaverApi.class.getName());

  private static final int RECENT_HANDOVERS = 8;

  /** An archive may have hours to copy, while each operator in turn changes its key. */
  private static final int ARCHIVES_HANDOVERS_MAX = 1_000;

  private static final int WINDOW_HEIGHTS_MAX = 512;
  private static final int WINDOW_BYTES_MAX = 8 << 20;
  private static final Duration WINDOW_TIME_MAX = Duration.ofSeconds(30);

  /** Where one is, and the last height that it can have. */
  record Place(String name, URI api, long lastHeight, boolean isRecent) {
    static Place ofSource(URI api) {
      String name = BaseUrl.of(api).toString().replaceAll("[^\\w.]+", "-");
      return new Place(name, api, Long.MAX_VALUE, /* isRecent= */ true);
    }
  }

  private final Loop loop;
  private final Place place;
  private volatile int windowHeights = WINDOW_HEIGHTS_MAX;
  private volatile boolean failsHandshake;

  LeaverApi(Loop loop, Place place) {
    this.loop = loop;
    this.place = place;
  }

  /** A follower's sources are its peers. An archive that votes asks its own here. */
  static List<Place> placesFor(NodeFiles files, boolean isArchive) {
    if (files.isFollower() && files.follow().onlySources()) {
      return List.of();
    }
    String own = files.key().identity().toString();
    List<URI> sources = isArchive && !files.isFollower() ? files.follow().sources() : List.of();
    return Stream.concat(
            placesIn(files.network(), isArchive).stream().filter(it -> !it.name().equals(own)),
            sources.stream().map(Place::ofSource))
        .toList();
  }

  /** The latest to leave come first. */
  static List<Place> placesIn(NetworkFile network, boolean isArchive) {
    List<Handover> handovers = network.handovers();
    List<URI> present = network.validators().stream().map(NetworkFile.Seat::api).toList();
    Set<PublicKey> seen = new HashSet<>(network.members().stream().map(Member::identity).toList());
    Map<URI, Place> places = new LinkedHashMap<>();
    int count = isArchive ? ARCHIVES_HANDOVERS_MAX : RECENT_HANDOVERS;
    for (int i = handovers.size() - 1; i >= Math.max(0, handovers.size() - count); i--) {
      boolean isRecent = i >= handovers.size() - RECENT_HANDOVERS;
      for (NetworkFile.Seat seat : unseenBefore(i, network, seen)) {
        if (seen.add(seat.member().identity()) && !present.contains(seat.api())) {
          String name = seat.member().identity().toString();
          places.putIfAbsent(
              seat.api(), new Place(name, seat.api(), handovers.get(i).last().height(), isRecent));
        }
      }
    }
    return List.copyOf(places.values());
  }

  /** A change of committee waits for this, so it parses no address of those who stay. */
  private static List<NetworkFile.Seat> unseenBefore(
      int handover, NetworkFile network, Set<PublicKey> seen) {
    if (handover == 0) {
      return network.founders();
    }
    Lineup lineup = network.handovers().get(handover - 1).next();
    List<Lineup.Seat> unseen =
        lineup.seats().stream().filter(it -> !seen.contains(it.member().identity())).toList();
    return unseen.isEmpty()
        ? List.of()
        : network.validatorsAfter(new Lineup(lineup.epoch(), unseen, List.of()));
  }

  @Override
  public String name() {
    return place.name();
  }

  @Override
  public boolean isNamed() {
    return place.lastHeight() == Long.MAX_VALUE;
  }

  @Override
  public boolean isRecent() {
    return place.isRecent();
  }

  @Override
  public boolean failsHandshake() {
    return failsHandshake;
  }

  @Override
  public void fetch(Gap wanted, Duration silenceMax, Consumer<Optional<List<CutRecord>>> answer) {
    Thread.ofVirtual()
        .start(
            () -> {
              Optional<List<CutRecord>> records = attempt(wanted, silenceMax);
              loop.after(0, () -> answer.accept(records));
            });
  }

  Optional<List<CutRecord>> attempt(Gap wanted, Duration silenceMax) {
    URI api = place.api();
    // Connecting takes a round trip too.
    Duration timeMax = WINDOW_TIME_MAX.plus(silenceMax.multipliedBy(2));
    try {
      List<CutRecord> records =
          new ApiQuery(api, timeMax, silenceMax).hold(query -> highestIn(query, wanted));
      failsHandshake = false;
      return Optional.of(records);
    } catch (IOException silence) {
      boolean isTls =
          Stream.<Throwable>iterate(silence, Objects::nonNull, Throwable::getCause)
              .anyMatch(SSLException.class::isInstance);
      LOG.log(
          isTls && !failsHandshake ? Level.WARNING : Level.DEBUG,
          () -> BaseUrl.of(api) + " gave no history: " + silence);
      failsHandshake = isTls;
      windowHeights = Math.max(1, windowHeights / 2);
      return Optional.empty();
    }
  }

  private List<CutRecord> highestIn(ApiQuery api, Gap wanted) throws IOException {
    // A member answers on its link. Its API would keep us waiting while it fills the same gap.
    if (isNamed() && Status.fromJson(api.status()).validator() >= 0) {
      return List.of();
    }
    long top = wanted.toHeight();
    if (top == 0) {
      return genesis(api);
    }
    long lowest = Math.max(1, wanted.fromHeight());
    long highest = Math.min(top, place.lastHeight());
    if (highest < lowest) {
      return List.of();
    }
    List<CutRecord> records = window(api, highest, windowHeights);
    // A proxy may refuse anything, so it has denied nothing until it has shown a status.
    return records.isEmpty() ? under(api, lowest, highest - 1) : records;
  }

  /** The highest few that it has in a range. Its status says where its spans begin. */
  private List<CutRecord> under(ApiQuery api, long lowest, long highest) throws IOException {
    JsonValue status = api.status();
    List<Gap> spans = new ArrayList<>();
    long low = status.get("retainedFromHeight").nat();
    for (JsonValue gap : status.find("gaps").map(all -> all.list(it -> it)).orElse(List.of())) {
      spans.add(new Gap(low, gap.get("fromHeight").nat() - 1));
      low = gap.get("toHeight").nat() + 1;
    }
    spans.add(new Gap(low, Long.MAX_VALUE));
    for (Gap span : spans.reversed()) {
      long floor = Math.max(lowest, span.fromHeight());
      long top = Math.min(highest, span.toHeight());
      if (floor <= top && isProvedIn(api, span, floor)) {
        return window(api, lastProvable(api, span, floor, top), Backfill.HEIGHTS_PER_CERTIFICATE);
      }
    }
    return List.of();
  }

  /** It may have stopped before it left, and cannot prove the last heights under a gap. */
  private static long lastProvable(ApiQuery api, Gap span, long held, long top) throws IOException {
    long low = held;
    for (long high = top, next = top; low < high; next = low + Math.ceilDiv(high - low, 2)) {
      if (isProvedIn(api, span, next)) {
        low = next;
      } else {
        high = next - 1;
      }
    }
    return low;
  }

  /** A batch is believed from a certificate in it, so one beyond a gap is of no use. */
  private static boolean isProvedIn(ApiQuery api, Gap span, long height) throws IOException {
    return get(api, height, 1)
        .filter(it -> decode(it, height).certified().chain().getLast().height() <= span.toHeight())
        .isPresent();
  }

  private static List<CutRecord> genesis(ApiQuery api) throws IOException {
    return get(api, 1, 1).map(bytes -> decode(bytes, 1).certified().checkpoint()).stream()
        .map(genesis -> new CutRecord(genesis, genesis, List.of(), null))
        .toList();
  }

  private List<CutRecord> window(ApiQuery api, long top, int heights) throws IOException {
    List<CutRecord> records = new ArrayList<>();
    Map<Long, Votes> votesByHeight = new HashMap<>();
    long heldBytes = 0;
    for (long from = Math.max(1, top - heights + 1); from <= top; ) {
      Optional<byte[]> page =
          get(api, from, Math.min(Backfill.HEIGHTS_PER_CERTIFICATE, top - from + 1));
      if (page.isEmpty() || heldBytes > WINDOW_BYTES_MAX) {
        records.clear();
        heldBytes = 0;
      }
      if (page.isEmpty()) {
        from += (top - from) / 2 + 1;
        continue;
      }
      Cuts cuts = decode(page.get(), from);
      List<Checkpoint> chain = cuts.certified().chain();
      for (int i = 0; i < cuts.receipts().size() && from <= top; i++, from++) {
        records.add(new CutRecord(chain.get(i + 1), chain.get(i), cuts.receipts().get(i), null));
      }
      votesByHeight.put(chain.getLast().height(), cuts.certified().votes());
      heldBytes += page.get().length;
    }
    windowHeights = Math.clamp(2L * records.size(), 1, WINDOW_HEIGHTS_MAX);
    return records.reversed().stream()
        .map(record -> record.withVotes(votesByHeight.get(record.height())))
        .toList();
  }

  private static Optional<byte[]> get(ApiQuery api, long from, long limit) throws IOException {
    return api.get("/v1/cuts?from=" + from + "&limit=" + limit, Backfill.BATCH_BYTES_MAX);
  }

  private static Cuts decode(byte[] page, long from) {
    Cuts cuts = Cuts.decode(new Decoder(page).withItemsMax(Backfill.BATCH_ITEMS_MAX));
    if (cuts.receipts().isEmpty() || cuts.certified().checkpoint().height() != from - 1) {
      throw new MalformedException("the page is not the one that was asked for");
    }
    return cuts;
  }
}
