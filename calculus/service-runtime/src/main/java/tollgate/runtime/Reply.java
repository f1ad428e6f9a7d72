package tollgate.runtime;

import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.value.Fault;

/** The reply to a {@link Query}. */
public sealed interface Reply {
  /**
   * A value, with its count for each stack.
   *
   * @param deployment the service's id
   * @param hasMore whether there are rows after these
   */
  record Answer(Hash deployment, Data value, boolean hasMore) implements Reply {}

  /**
   * Why there is no answer.
   *
   * @param code that of a fault in a receipt, or {@link #NO_MEMBER}
   */
  record Failure(String code, String message) implements Reply {
    public static final String NO_MEMBER = "no-member";
    public static final Failure NO_SERVICE =
        new Failure(Fault.Reason.NO_CONTRACT.code(), "no service is published under that name");
  }
}
