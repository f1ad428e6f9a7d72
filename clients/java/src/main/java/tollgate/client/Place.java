package tollgate.client;

import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.codec.MalformedException;
import tollgate.schema.History;

/** What a cursor means: a height, and an index among its receipts. */
record Place(long height, long index) {
  /** That of a bare height, which is past all its receipts. */
  private static final long LAST = Integer.MAX_VALUE;

  private static final Pattern CURSOR = Pattern.compile("(\\d{1,18})(?:\\.(\\d{1,10}))?");

  static final Comparator<Place> OLDEST_FIRST =
      Comparator.comparingLong(Place::height).thenComparingLong(Place::index);
  static final Comparator<Place> NEWEST_FIRST = OLDEST_FIRST.reversed();
  static final Place START = new Place(0, 0);
  static final Place FIRST = new Place(1, 0);
  static final Place END = new Place(Long.MAX_VALUE, 0);

  static Place parse(String cursor) {
    Matcher parts = CURSOR.matcher(cursor);
    if (!parts.matches() || indexIn(parts) > LAST) {
      throw new MalformedException("\"" + cursor + "\" is not a cursor");
    }
    return new Place(Long.parseLong(parts.group(1)), indexIn(parts));
  }

  static Place of(History.Item item) {
    return parse(item.cursor());
  }

  static Place endOf(long height) {
    return new Place(height, LAST);
  }

  private static long indexIn(Matcher parts) {
    return parts.group(2) == null ? LAST : Long.parseLong(parts.group(2));
  }

  @Override
  public String toString() {
    return index == LAST ? String.valueOf(height) : height + "." + index;
  }
}
