package tollgate.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Gets things from peers, some of whom are silent, slow or lying: blocks, cuts, snapshots, history
 * and certificates. Its user says what is wanted and who may have it, and checks what comes.
 *
 * <p>The first few servers take turns. One that wastes time <i>rests</i> for that long, once for
 * each member, and is asked meanwhile only if all are resting. So however it behaves, it takes no
 * more than one member's share of our time.
 *
 * @param <K> names one thing
 */
public final class Fetcher<K> {
  /** Users should put at most so many near peers first, since a whole region may be lying. */
  public static final int SERVERS_IN_TURN = 8;

  /** A server wastes no time if it answers within the longest round trip, and this fast. */
  private static final long PROMPT_MICROS = 250_000;

  private static final int PROMPT_BYTES_PER_MICRO = 2;

  /** What differs from one kind of thing to another. Attempts count from 0. */
  public interface Kind<K> {
    /** Who may have it, the best first. With no one, it stays wanted. */
    List<Integer> servers(K key, int attempt);

    long timeoutMicros(K key, int attempt);

    void ask(int server, List<K> keys);

    /** It is wanted again, unless this cancels it. */
    default void onSilence(int server, K key) {}
  }

  private record Request(int server, int attempt, long askedMicros, long dueMicros) {}

  private final Loop loop;
  private final Kind<K> kind;
  private final long[] restedMicros;
  private final int[] owedCounts;
  private final long[] lastTurns;
  private final SequencedMap<K, Integer> attemptsByWaiting = new LinkedHashMap<>();
  private final SequencedMap<K, Request> requests = new LinkedHashMap<>();
  private long turn;

  public Fetcher(Loop loop, int members, Kind<K> kind) {
    this.loop = loop;
    this.kind = kind;
    this.restedMicros = new long[members];
    this.owedCounts = new int[members];
    this.lastTurns = new long[members];
    Arrays.fill(restedMicros, Long.MIN_VALUE);
  }

  /** Does nothing if it is wanted already. */
  public void want(K key) {
    if (!requests.containsKey(key)) {
      attemptsByWaiting.putIfAbsent(key, 0);
    }
  }

  /** Cancels all else that is wanted. */
  public void wantOnly(Collection<K> keys) {
    attemptsByWaiting.keySet().retainAll(keys);
    List.copyOf(requests.keySet()).stream()
        .filter(key -> !keys.contains(key))
        .forEach(this::cancel);
    keys.forEach(this::want);
  }

  /** Returns whether it was wanted. */
  public boolean cancel(K key) {
    Request request = requests.remove(key);
    if (request != null) {
      owedCounts[request.server]--;
    }
    return attemptsByWaiting.remove(key) != null || request != null;
  }

  public int waitingCount() {
    return attemptsByWaiting.size();
  }

  public int owedCount() {
    return requests.size();
  }

  public boolean isOwed(K key) {
    return requests.containsKey(key);
  }

  public boolean isOwed(int server, K key) {
    Request request = requests.get(key);
    return request != null && request.server == server;
  }

  public Optional<K> oldestOwedBy(int server) {
    return requests.keySet().stream().filter(key -> isOwed(server, key)).findFirst();
  }

  /** A part has come, so the wait starts again. */
  public void onProgress(K key) {
    requests.computeIfPresent(
        key, (_, it) -> new Request(it.server, it.attempt, it.askedMicros, dueOf(key, it.attempt)));
  }

  /** Ends a request, and returns how long it took. If the answer is of no use, want it again. */
  public long onAnswer(K key, int usefulBytes) {
    Request request = requests.get(key);
    if (request == null) {
      return 0;
    }
    cancel(key);
    long tookMicros = loop.nowMicros() - request.askedMicros;
    long wastedMicros = tookMicros - PROMPT_MICROS - usefulBytes / PROMPT_BYTES_PER_MICRO;
    rest(request.server, wastedMicros * restedMicros.length);
    return tookMicros;
  }

  public void rest(int server, long micros) {
    restedMicros[server] = Math.max(restedMicros[server], loop.nowMicros() + micros);
  }

  /** Wants again all that a server owes. */
  public void takeBackFrom(int server) {
    new LinkedHashMap<>(requests)
        .forEach(
            (key, request) -> {
              if (request.server == server) {
                cancel(key);
                attemptsByWaiting.putFirst(key, request.attempt + 1);
              }
            });
  }

  /** Notices silences, and asks for what is wanted, within limits on what is owed. */
  public void advance(int owedMax, int owedByEachMax) {
    long now = loop.nowMicros();
    for (Map.Entry<K, Request> owed : List.copyOf(new LinkedHashMap<>(requests).entrySet())) {
      Request request = owed.getValue();
      if (now >= request.dueMicros && isOwed(request.server, owed.getKey())) {
        onAnswer(owed.getKey(), 0);
        attemptsByWaiting.putFirst(owed.getKey(), request.attempt + 1);
        kind.onSilence(request.server, owed.getKey());
      }
    }
    Map<Integer, List<K>> byServer = new TreeMap<>();
    while (requests.size() < owedMax && !attemptsByWaiting.isEmpty()) {
      K key = attemptsByWaiting.firstEntry().getKey();
      int attempt = attemptsByWaiting.firstEntry().getValue();
      int server = choose(kind.servers(key, attempt), owedByEachMax);
      if (server < 0) {
        break;
      }
      attemptsByWaiting.remove(key);
      requests.put(key, new Request(server, attempt, now, dueOf(key, attempt)));
      owedCounts[server]++;
      lastTurns[server] = ++turn;
      byServer.computeIfAbsent(server, _ -> new ArrayList<>()).add(key);
    }
    byServer.forEach(kind::ask);
  }

  private long dueOf(K key, int attempt) {
    return loop.nowMicros() + kind.timeoutMicros(key, attempt);
  }

  /** Of those in turn, the one who owes least and has waited longest; or -1. */
  private int choose(List<Integer> servers, int owedByEachMax) {
    long now = loop.nowMicros();
    List<Integer> inTurn =
        servers.stream().filter(it -> restedMicros[it] <= now).limit(SERVERS_IN_TURN).toList();
    if (inTurn.isEmpty()) {
      inTurn =
          servers.stream()
              .sorted(Comparator.comparingLong(it -> restedMicros[it]))
              .limit(SERVERS_IN_TURN / 2)
              .toList();
    }
    return inTurn.stream()
        .filter(server -> owedCounts[server] < owedByEachMax)
        .min(
            Comparator.<Integer>comparingInt(server -> owedCounts[server])
                .thenComparingLong(server -> Math.max(now, restedMicros[server]))
                .thenComparingLong(server -> lastTurns[server]))
        .orElse(-1);
  }
}
