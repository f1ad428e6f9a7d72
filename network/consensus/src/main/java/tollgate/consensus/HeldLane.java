package tollgate.consensus;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.BlockStore.Held;

/**
 * One lane's blocks that have a place in it, by rising sequence number. Each block is looked up
 * several times, on cold caches, so they lie in two short arrays.
 */
final class HeldLane {
  /** Far more than a lane has room for. It bounds what a cut of a liar's blocks costs to shift. */
  private static final int PLACES_MAX = 8 * BlockStore.LANE_BLOCKS_MAX;

  private long[] sequences = new long[8];
  private Held[] places = new Held[sequences.length];
  private int size;

  /** Of all the lane's blocks, with a place or without. */
  long bytes;

  int size() {
    return size;
  }

  @Nullable Held at(long sequence) {
    int place = search(sequence);
    return place < 0 ? null : places[place];
  }

  /** A view, which lasts until the next change. */
  List<Held> after(long sequence) {
    int place = search(sequence);
    int first = place < 0 ? ~place : place + 1;
    return first == size ? List.of() : Arrays.asList(places).subList(first, size);
  }

  /** Says whether it has got a place. */
  boolean add(Held held) {
    long sequence = held.block().id().sequence();
    int place = ~search(sequence);
    if (place < 0 || size == PLACES_MAX) {
      return false;
    }
    if (size == sequences.length) {
      sequences = Arrays.copyOf(sequences, 2 * size);
      places = Arrays.copyOf(places, 2 * size);
    }
    shift(place, place + 1);
    sequences[place] = sequence;
    places[place] = held;
    return true;
  }

  /** Says whether it had a place. */
  boolean remove(Held held) {
    int place = search(held.block().id().sequence());
    if (place < 0 || places[place] != held) {
      return false;
    }
    shift(place + 1, place);
    places[size] = null;
    return true;
  }

  private void shift(int from, int to) {
    System.arraycopy(sequences, from, sequences, to, size - from);
    System.arraycopy(places, from, places, to, size - from);
    size += to - from;
  }

  private int search(long sequence) {
    return Arrays.binarySearch(sequences, 0, size, sequence);
  }
}
