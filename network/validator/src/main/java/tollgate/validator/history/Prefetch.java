package tollgate.validator.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.host.Fetcher;
import tollgate.host.Loop;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Keeps the next batches of a gap under way, so that a round trip is not paid for each. Each is for
 * as many heights as are likely to fit. Nothing is checked or concluded here: what does not come is
 * planned again, or asked for in the usual way.
 */
final class Prefetch {
  private static final int BATCHES_EACH_MAX = 3;
  private static final int BATCHES_MAX = BATCHES_EACH_MAX * Fetcher.SERVERS_IN_TURN;

  /** So many are stored together, with one sync. */
  private static final int TOGETHER_MAX = 8;

  private static final double STRIDE = 0.85;

  /** Slower answers mean that they queue on the way, where votes would wait behind them. */
  private static final long PROMPT_MICROS = 750_000;

  /** Unchecked records, which may begin above the height that is needed. */
  record Served(int server, Bytes bytes) {}

  /** It is empty while on its way. */
  private record Planned(int heights, Optional<Served> served) {}

  private final Peers peers;
  private final Fetcher<Long> fetcher;

  private final NavigableMap<Long, Planned> byTop = new TreeMap<>();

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
    byTop.entrySet().removeIf(it -> it.getKey() - it.getValue().heights >= gap.toHeight());
    long top = gap.toHeight();
    for (int i = 0; i < batches && top >= gap.fromHeight(); i++) {
      Map.Entry<Long, Planned> planned = plannedWith(top);
      if (planned == null) {
        long below = Objects.requireNonNullElse(byTop.lowerKey(top), gap.fromHeight() - 1);
        planned =
            Map.entry(top, new Planned((int) Math.min(stride, top - below), Optional.empty()));
        byTop.put(top, planned.getValue());
      }
      top = planned.getKey() - planned.getValue().heights;
    }
    while (byTop.size() > BATCHES_MAX) {
      byTop.pollFirstEntry();
    }
    tick();
  }

  private Map.@Nullable Entry<Long, Planned> plannedWith(long height) {
    Map.Entry<Long, Planned> above = byTop.ceilingEntry(height);
    return above != null && above.getKey() - above.getValue().heights < height ? above : null;
  }

  /** Whether the batch for a height is on its way. */
  boolean awaits(long height) {
    Map.Entry<Long, Planned> planned = plannedWith(height);
    return planned != null && fetcher.isOwed(planned.getKey());
  }

  /**
   * Gives that batch if it has come, and some that have come right below it. It forgets the first,
   * and all above it.
   */
  List<Served> take(long height) {
    List<Served> taken = new ArrayList<>();
    Map.Entry<Long, Planned> next = plannedWith(height);
    while (next != null && next.getValue().served.isPresent() && taken.size() < TOGETHER_MAX) {
      taken.add(next.getValue().served.get());
      next = plannedWith(next.getKey() - next.getValue().heights);
    }
    byTop.tailMap(height, true).clear();
    return taken;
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
    Planned planned = byTop.get(top);
    if (planned == null || !fetcher.isOwed(peer, top)) {
      return false;
    }
    byte[] bytes = slice.bytes().array();
    boolean isPrompt = fetcher.onAnswer(top, bytes.length) <= PROMPT_MICROS;
    batches = isPrompt ? Math.min(BATCHES_MAX, batches + 1) : Math.max(1, batches - 1);
    if (slice.length() == 0) {
      fetcher.rest(peer, Backfill.LACKER_REST_MICROS);
      byTop.remove(top);
    } else if (bytes.length == slice.length() && bytes.length <= HistoryServer.SLICE_BYTES_MAX) {
      byTop.put(top, new Planned(planned.heights, Optional.of(new Served(peer, slice.bytes()))));
    } else {
      byTop.remove(top);
    }
    return true;
  }

  void tick() {
    fetcher.wantOnly(
        byTop.entrySet().stream()
            .filter(it -> it.getValue().served.isEmpty())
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
      // A follower cannot tell what its sources read.
      boolean readsHeights =
          peers.isMember() && peers.answers(server, Message.HistoryRequest.KIND_FOR_HEIGHTS);
      for (long top : tops) {
        int heights = readsHeights ? Objects.requireNonNull(byTop.get(top)).heights : 0;
        peers.send(server, new Message.HistoryRequest(top, 0, heights));
      }
    }

    @Override
    public void onSilence(int server, Long top) {
      batches = Math.max(1, batches / 2);
      fetcher.cancel(top);
      byTop.remove(top);
    }
  }
}
