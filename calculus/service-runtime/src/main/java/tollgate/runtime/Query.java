package tollgate.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;

/** A question to a service, which is free and changes nothing. */
public sealed interface Query {
  record View(String name, List<Data> arguments) implements Query {}

  record Cell(String name) implements Query {}

  /**
   * A list of pairs of key and value, in order. It may be cut short of the limit.
   *
   * @param under the whole key, or the first fields of one that is a tuple
   * @param after a key that all the rows are above
   */
  record Rows(String table, List<Data> under, @Nullable Data after, int limit) implements Query {
    public static final int ROWS_MAX = 1000;
    public static final int BYTES_MAX = 256 << 10;
  }
}
