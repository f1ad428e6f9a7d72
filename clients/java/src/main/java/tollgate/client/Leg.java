package tollgate.client;

import java.util.Comparator;
import java.util.stream.Stream;
import tollgate.codec.MalformedException;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Problem;
import tollgate.schema.Status;

/** Where a page of history starts, and which way it goes. */
record Leg(Place from, boolean isForward) {
  static final String NOW = "now";

  static Leg before(String cursor) {
    return new Leg(cursor.isEmpty() || cursor.equals(NOW) ? Place.END : given(cursor), false);
  }

  /** A validator decides what {@link #NOW} is, so any receipt may follow that. */
  static Leg after(String cursor) {
    return new Leg(cursor.equals(NOW) ? Place.START : given(cursor), true);
  }

  Comparator<Place> order() {
    return isForward ? Place.OLDEST_FIRST : Place.NEWEST_FIRST;
  }

  /** Past every receipt. */
  Place end() {
    return isForward ? Place.END : Place.START;
  }

  /** The last place in a height, going this way. */
  Place endOf(long height) {
    return isForward ? Place.endOf(height) : new Place(height, 0);
  }

  /** The first height that has places past this one. */
  long heightPast(Place place) {
    long step = isForward ? 1 : -1;
    return place.height() + (place.equals(endOf(place.height())) ? step : 0);
  }

  /** The far side of the first heights on this leg that a validator says it lacks. */
  Place endOfLack(Status status) {
    Status.Gap pruned = new Status.Gap(0, status.retainedFromHeight() - 1);
    return Stream.concat(Stream.of(pruned), status.gaps().stream())
        .map(gap -> endOf(isForward ? gap.toHeight() : gap.fromHeight()))
        .filter(place -> isPast(place, from))
        .min(order())
        .orElse(end());
  }

  boolean isPast(Place place, Place other) {
    return order().compare(place, other) > 0;
  }

  /** Whether each of a page's cursors is past the one before, and its own is behind none. */
  boolean isInOrder(History page) {
    Place last = from;
    for (History.Item item : page.items()) {
      Place place = Place.of(item);
      if (!isPast(place, last)) {
        return false;
      }
      last = place;
    }
    Place reach = Place.parse(page.cursor());
    // Going back, a validator that has nothing older names the oldest place that it has.
    return !isPast(last, reach) || (!isForward && page.items().isEmpty() && !page.more());
  }

  private static Place given(String cursor) {
    try {
      return Place.parse(cursor);
    } catch (MalformedException e) {
      throw new ApiException(new Problem(ErrorCode.BAD_REQUEST, String.valueOf(e.getMessage())));
    }
  }
}
