package tollgate.api.http;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The heap that answers hold until they are made. When it is full, a newcomer takes the place of
 * heavier ones, so no crowd of large answers keeps out a small one.
 */
final class Holdings {
  private static final class Shared {
    long bytes;
    int holders;
  }

  private record Hold(Weight weight, long bytes, long number, Runnable onEvicted) {}

  private final long bytesMax;
  private final IdentityHashMap<Object, Shared> parts = new IdentityHashMap<>();
  private final TreeSet<Hold> holds =
      new TreeSet<>(Comparator.comparingLong(Hold::bytes).thenComparingLong(Hold::number));
  private long bytes;
  private long numbers;

  Holdings(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  long bytes() {
    return bytes;
  }

  /**
   * Returns what gives the room back, or nothing if there is none. No answer counts for more than
   * half of all, so none is too heavy to be sent.
   */
  Optional<Runnable> hold(Weight asked, Runnable onEvicted) {
    Weight weight = asked.bytes() > bytesMax / 2 ? Weight.of(bytesMax / 2, 0) : asked;
    Hold hold = new Hold(weight, weight.bytes(), numbers++, onEvicted);
    holds.add(hold);
    weight.parts().forEach(this::share);
    while (bytes > bytesMax && holds.contains(hold)) {
      Hold heaviest = holds.last();
      release(heaviest);
      if (heaviest.number() != hold.number()) {
        heaviest.onEvicted().run();
      }
    }
    return holds.contains(hold) ? Optional.of(() -> release(hold)) : Optional.empty();
  }

  private void share(Weight.Part part) {
    Shared shared = parts.computeIfAbsent(part.object(), _ -> new Shared());
    if (shared.holders++ == 0) {
      shared.bytes = part.bytes();
      bytes += shared.bytes;
    }
  }

  private void release(Hold hold) {
    if (!holds.remove(hold)) {
      return;
    }
    for (Weight.Part part : hold.weight().parts()) {
      Shared shared = Objects.requireNonNull(parts.get(part.object()));
      if (--shared.holders == 0) {
        parts.remove(part.object());
        bytes -= shared.bytes;
      }
    }
  }
}
