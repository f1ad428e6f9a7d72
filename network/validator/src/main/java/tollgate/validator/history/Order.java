package tollgate.validator.history;

import java.util.List;

/** The direction in which to page through history. */
public enum Order {
  OLDEST_FIRST,
  NEWEST_FIRST;

  <T> List<T> arrange(List<T> rising) {
    return this == OLDEST_FIRST ? rising : rising.reversed();
  }

  boolean isPast(Cursor place, Cursor cursor) {
    int comparison = place.compareTo(cursor);
    return this == OLDEST_FIRST ? comparison > 0 : comparison < 0;
  }

  /** The last place in a height, going this way. */
  Cursor endOf(long height) {
    return new Cursor(height, this == OLDEST_FIRST ? Integer.MAX_VALUE : 0);
  }
}
