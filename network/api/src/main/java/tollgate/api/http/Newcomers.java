package tollgate.api.http;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;

/** Those who may pass a line. Their addresses take turns, and each sends its latest. */
final class Newcomers<T> {
  /** One IPv6 host has a whole /64. */
  private static final int PREFIX_BYTES = 8;

  private final SequencedMap<Bytes, SequencedMap<Long, T>> byOrigin = new LinkedHashMap<>();
  private final Map<Long, Bytes> origins = new HashMap<>();

  void add(long number, @Nullable SocketAddress client, T newcomer) {
    Bytes origin =
        client instanceof InetSocketAddress it
            ? Bytes.wrap(Arrays.copyOf(it.getAddress().getAddress(), PREFIX_BYTES))
            : Bytes.EMPTY;
    origins.put(number, origin);
    byOrigin.computeIfAbsent(origin, _ -> new LinkedHashMap<>()).put(number, newcomer);
  }

  void remove(long number) {
    Bytes origin = origins.remove(number);
    if (origin != null) {
      Map<Long, T> fellows = Objects.requireNonNull(byOrigin.get(origin));
      fellows.remove(number);
      if (fellows.isEmpty()) {
        byOrigin.remove(origin);
      }
    }
  }

  Optional<T> takeNextIf(Predicate<T> test) {
    var first = byOrigin.firstEntry();
    if (first == null || !test.test(first.getValue().lastEntry().getValue())) {
      return Optional.empty();
    }
    var latest = first.getValue().lastEntry();
    byOrigin.putLast(first.getKey(), first.getValue());
    remove(latest.getKey());
    return Optional.of(latest.getValue());
  }
}
