package tollgate.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;

/** Checks in constructors, so that what can be built can also be decoded. */
final class Require {
  private Require() {}

  static void that(boolean holds, String rule) {
    if (!holds) {
      throw new MalformedException(rule);
    }
  }

  static void count(Collection<?> items, int min, int max, String what) {
    if (items.size() < min || items.size() > max) {
      throw new MalformedException(
          "there must be from " + min + " to " + max + " " + what + ", not " + items.size());
    }
  }

  static void label(String label, int bytesMax) {
    if (label.length() <= bytesMax && Encoder.isAscii(label)) {
      return;
    }
    byte[] bytes = label.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > bytesMax) {
      throw new MalformedException(
          "a label has at most " + bytesMax + " bytes, not " + bytes.length);
    }
    that(label.equals(new String(bytes, StandardCharsets.UTF_8)), "a label must be whole text");
  }
}
