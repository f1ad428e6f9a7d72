package tollgate.validator.history;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tollgate.codec.Bytes;
import tollgate.host.Fetcher;
import tollgate.host.Loop;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Keeps the next batches of a gap under way, so that a round trip is not paid for each. A server
 * decides where its batch ends, so their tops are guesses, which overlap a little. Nothing is
 * checked or concluded here: what a guess misses is asked for in the usual way.
 */
final class Prefetch {
  private static final int BATCHES_MAX = 8;
  private static final int BATCHES_EACH_MAX = 3;
  private static final double STRIDE = 0.85;

  /** Slower answers mean that they queue on the way, where votes would wait behind them. */
  private static final long PROMPT_MICROS = 750_000;

  /** Unchecked records, which may begin above the height that is needed. */
  record Served(int server, Bytes bytes) {}

  private final Peers peers;
  private final Fetcher<Long> fetcher;

  /** Empty while on its way. */
  private final NavigableMap<Long, Optional<Served>> byTop = new TreeMap<>();

  private int batches = 2;

  Prefetch(Loop loop, Peers peers) {
    this.peers = peers;
    this.fetcher = new Fetcher<>(loop, peers.census().size(), new Requests());
  }

  /** Asks for more of a gap, going by the size of the records that lie above it. */
  void plan(Gap gap, int bytesPerHeight) {
    int heights =
        Math.min(HistoryServer.BATCH_RECORDS_MAX, HistoryServer.BATCH_BYTES / bytesPerHeight);
    long stride = Math.max(1, (long) (STRIDE * heights));
    byTop.headMap(gap.fromHeight()).clear();
    long top = gap.toHeight();
    while (byTop.size() < batches) {
      top = byTop.isEmpty() ? top : Math.min(top, byTop.firstKey() - stride);
      if (top < gap.fromHeight()) {
        break;
      }
      byTop.put(top, Optional.empty());
      fetcher.want(top);
    }
    tick();
  }

  /** Whether the batch that is likeliest to have a height is on its way. */
  boolean awaits(long height) {
    Map.Entry<Long, Optional<Served>> likeliest = byTop.ceilingEntry(height);
    return likeliest != null && fetcher.isOwed(likeliest.getKey());
  }

  /** Gives that batch if it has come, and forgets it and all above it. */
  Optional<Served> take(long height) {
    var passed = byTop.tailMap(height, true);
    Optional<Served> likeliest = passed.values().stream().findFirst().flatMap(it -> it);
    passed.clear();
    return likeliest;
  }

  void clear() {
    byTop.clear();
  }

  void rest(int server, long micros) {
    fetcher.rest(server, micros);
  }

  /** Returns whether it was asked for here. */
  boolean onSlice(int peer, Message.HistorySlice slice) {
    long top = slice.top();
    if (!byTop.containsKey(top) || !fetcher.isOwed(peer, top)) {
      return false;
    }
    byte[] bytes = slice.bytes().array();
    boolean isPrompt = fetcher.onAnswer(top, bytes.length) <= PROMPT_MICROS;
    batches = isPrompt ? Math.min(BATCHES_MAX, batches + 1) : Math.max(1, batches - 1);
    if (slice.length() == 0) {
      fetcher.rest(peer, Backfill.LACKER_REST_MICROS);
      byTop.remove(top);
    } else if (bytes.length == slice.length() && bytes.length <= HistoryServer.SLICE_BYTES_MAX) {
      byTop.put(top, Optional.of(new Served(peer, slice.bytes())));
    } else {
      byTop.remove(top);
    }
    return true;
  }

  void tick() {
    fetcher.wantOnly(
        byTop.entrySet().stream()
            .filter(it -> it.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .toList());
    fetcher.advance(BATCHES_MAX, BATCHES_EACH_MAX);
  }

  private final class Requests implements Fetcher.Kind<Long> {
    @Override
    public List<Integer> servers(Long top, int attempt) {
      return peers.linked();
    }

    @Override
    public long timeoutMicros(Long top, int attempt) {
      return Backfill.TIMEOUT_MICROS;
    }

    @Override
    public void ask(int server, List<Long> tops) {
      tops.forEach(top -> peers.send(server, new Message.HistoryRequest(top, 0)));
    }

    @Override
    public void onSilence(int server, Long top) {
      batches = Math.max(1, batches / 2);
      fetcher.cancel(top);
      byTop.remove(top);
    }
  }
}
