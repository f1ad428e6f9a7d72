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

  /** The first height that has places past a cursor. */
  public long heightPast(Cursor cursor) {
    long step = this == OLDEST_FIRST ? 1 : -1;
    boolean isAtEnd = cursor.equals(endOf(cursor.height())) && cursor.height() < Long.MAX_VALUE;
    return cursor.height() + (isAtEnd ? step : 0);
  }

  /** The last place in a span, going this way. */
  Cursor endOf(Span span) {
    return endOf(this == OLDEST_FIRST ? span.high() : span.low());
  }

  /** The last place in a height, going this way. */
  Cursor endOf(long height) {
    return new Cursor(height, this == OLDEST_FIRST ? Integer.MAX_VALUE : 0);
  }
}
