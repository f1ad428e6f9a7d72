package tollgate.machine;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/**
 * A page of the messages that wait on one deployment's names, oldest first. They are its state.
 *
 * @param next the serial to go on from, unless the page is the last. A page may be short, or empty,
 *     and still not be the last
 */
public record Contents(Hash deployment, List<Row> rows, OptionalLong next) {
  /**
   * What to list.
   *
   * @param channel as a row names it. It is among the first 64 names that the deployment made
   * @param key only the messages whose first field is this
   */
  public record Query(Optional<String> channel, Optional<Data> key, long fromSerial, int limit) {}

  /**
   * One message.
   *
   * @param channel as the source spells it where the message was sent, or else {@code #} and the
   *     name's index in its run
   */
  public record Row(long serial, String channel, List<Field> fields) {}

  public sealed interface Field {
    /** A value, {@linkplain tollgate.machine.value.Printer#escaped escaped}. */
    record Printed(String text) implements Field {}

    record Tokens(long count) implements Field {}
  }
}
