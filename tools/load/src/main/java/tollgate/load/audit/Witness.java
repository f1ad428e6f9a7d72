package tollgate.load.audit;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;

/**
 * One validator, with no failover. All that it returns but its height has been verified against a
 * certificate. Calls block, may come from any thread, and throw if the validator does not answer.
 */
public interface Witness {
  int PURSES_MAX = tollgate.schema.Balances.PURSES_MAX;

  /** Its latest certified height. */
  long height() throws IOException;

  Checkpoint checkpoint(long height) throws IOException;

  /** Consecutive cuts from a height on: at least one, if it has that height. */
  List<Cut> cuts(long fromHeight, int countMax) throws IOException;

  /** A deployment's final receipt. */
  Optional<Receipt> receipt(Hash id) throws IOException;

  /** The balances of at most {@link #PURSES_MAX} purses, at its latest height. */
  Reading balances(List<Hash> purses) throws IOException;

  /** The validator answered, but no certificate stands behind what it said. */
  final class FalseAnswerException extends IOException {
    private static final long serialVersionUID = 1;

    public FalseAnswerException(String message) {
      super(message);
    }
  }

  /** The validator is up, but no longer has what the audit must see. */
  final class PrunedException extends IOException {
    private static final long serialVersionUID = 1;

    public PrunedException(String message) {
      super(message);
    }
  }

  record Cut(Checkpoint checkpoint, List<Receipt> receipts) {
    /** Without those that only say that a deployment is queued. */
    List<Receipt> outcomes() {
      return receipts.stream().filter(it -> !it.isQueued()).toList();
    }

    public long height() {
      return checkpoint.height();
    }
  }

  /** The lists go together. */
  record Reading(long height, List<Hash> purses, List<Long> balances) {}
}
