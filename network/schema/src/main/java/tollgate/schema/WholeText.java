package tollgate.schema;

import tollgate.codec.MalformedException;
import tollgate.kernel.Data;

/** Refuses text that UTF-8 cannot carry, which would otherwise be sent with a {@code ?} in it. */
public final class WholeText {
  private WholeText() {}

  public static String checked(String text) {
    if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw new MalformedException("text holds half of a surrogate pair");
    }
    return text;
  }

  public static Data checked(Data data) {
    switch (data) {
      case Data.Text(String text) -> checked(text);
      case Data.Uri(String text) -> checked(text);
      default -> data.children().forEach(WholeText::checked);
    }
    return data;
  }
}
