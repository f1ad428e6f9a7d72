package tollgate.client;

import java.util.OptionalLong;

/**
 * Where a read goes on, written as {@code HEIGHT.PLACE}. A place alone means the newest height.
 *
 * @param height that of the pages before
 */
public record PageCursor(OptionalLong height, String place) {
  public PageCursor(long height, String place) {
    this(OptionalLong.of(height), place);
  }

  public static PageCursor parse(String text) {
    int dot = text.indexOf('.');
    return text.matches("[0-9]{1,18}\\..+")
        ? new PageCursor(Long.parseLong(text.substring(0, dot)), text.substring(dot + 1))
        : new PageCursor(OptionalLong.empty(), text);
  }

  /** What reads the next page. */
  public Pages pages(Client client, long minHeight) {
    if (height.isPresent() && height.getAsLong() < minHeight) {
      throw new IllegalArgumentException("the cursor's height is below " + minHeight);
    }
    return height.isPresent() ? client.at(height.getAsLong()) : client.atNewest(minHeight);
  }

  @Override
  public String toString() {
    return height.isPresent() ? height.getAsLong() + "." + place : place;
  }
}
