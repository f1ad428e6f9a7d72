package tollgate.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Votes;
import tollgate.host.Loop;
import tollgate.protocol.Checkpoint;
import tollgate.schema.Cuts;
import tollgate.schema.NetworkFile;
import tollgate.validator.history.Backfill;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.Leavers;

/**
 * Reads history from the APIs of those who have left. Their pages go upwards, and history is filled
 * downwards, so a batch is a window that ends at the wanted height. One is read at a time.
 */
final class LeaverApis implements Leavers {
  private static final System.Logger LOG = System.getLogger(LeaverApis.class.getName());

  /** Those who left before so many handovers are taken to be gone. */
  private static final int HANDOVERS_MAX = 8;

  private static final int WINDOW_HEIGHTS_MAX = 512;
  private static final int WINDOW_BYTES_MAX = 8 << 20;
  private static final Duration WINDOW_TIME_MAX = Duration.ofSeconds(30);

  private final Loop loop;
  private final List<URI> apis;
  private volatile int windowHeights = WINDOW_HEIGHTS_MAX;

  LeaverApis(Loop loop, List<URI> apis) {
    this.loop = loop;
    this.apis = apis;
  }

  /** The latest to leave come first. */
  static List<URI> of(NetworkFile network) {
    int handovers = network.handovers().size();
    List<URI> present = network.validators().stream().map(NetworkFile.Seat::api).toList();
    return IntStream.rangeClosed(1, Math.min(handovers, HANDOVERS_MAX))
        .mapToObj(back -> network.withHandovers(network.handovers().subList(0, handovers - back)))
        .flatMap(earlier -> earlier.validators().stream())
        .filter(seat -> network.indexOf(seat.member().identity()).isEmpty())
        .map(NetworkFile.Seat::api)
        .filter(api -> !present.contains(api))
        .distinct()
        .toList();
  }

  @Override
  public int count() {
    return apis.size();
  }

  @Override
  public void fetch(
      int leaver, long top, Duration silenceMax, Consumer<Optional<List<CutRecord>>> answer) {
    Thread.ofVirtual()
        .start(
            () -> {
              Optional<List<CutRecord>> records = attempt(apis.get(leaver), top, silenceMax);
              loop.after(0, () -> answer.accept(records));
            });
  }

  private Optional<List<CutRecord>> attempt(URI api, long top, Duration silenceMax) {
    ApiQuery query = new ApiQuery(api, silenceMax);
    // Connecting takes a round trip too.
    Duration timeMax = WINDOW_TIME_MAX.plus(silenceMax.multipliedBy(2));
    try {
      return Optional.of(
          ApiQuery.within(timeMax, () -> top == 0 ? genesis(query) : window(query, top)));
    } catch (IOException silence) {
      LOG.log(Level.DEBUG, () -> api + " gave no history: " + silence);
      windowHeights = Math.max(1, windowHeights / 2);
      return Optional.empty();
    }
  }

  private static List<CutRecord> genesis(ApiQuery api) throws IOException {
    return get(api, 1, 1).map(bytes -> decode(bytes, 1).certified().checkpoint()).stream()
        .map(genesis -> new CutRecord(genesis, genesis, List.of(), null))
        .toList();
  }

  private List<CutRecord> window(ApiQuery api, long top) throws IOException {
    List<CutRecord> records = new ArrayList<>();
    Map<Long, Votes> votesByHeight = new HashMap<>();
    long heldBytes = 0;
    for (long from = Math.max(1, top - windowHeights + 1); from <= top; ) {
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
