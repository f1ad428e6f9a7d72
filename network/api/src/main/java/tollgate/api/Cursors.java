package tollgate.api;

import tollgate.api.http.Request;
import tollgate.validator.history.Cursor;

/** A cursor's text: a height and an index among its receipts, or a bare height for its end. */
final class Cursors {
  private Cursors() {}

  static Cursor parse(String text) {
    String[] parts = text.split("\\.", 2);
    long height = Request.parseNumber(parts[0], Long.MAX_VALUE);
    return parts.length == 1
        ? Cursor.endOf(height)
        : new Cursor(height, (int) Request.parseNumber(parts[1], Integer.MAX_VALUE));
  }

  static String format(Cursor cursor) {
    boolean isEnd = cursor.equals(Cursor.endOf(cursor.height()));
    return cursor.height() + (isEnd ? "" : "." + cursor.index());
  }
}
