package tollgate.cli.language;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.util.List;
import tollgate.prover.flow.Lockups.Lockup;

/** Tells a signer what a deployment can hold with no deadline. */
public final class LockupText {
  private LockupText() {}

  public static List<String> of(List<Lockup> lockups) {
    return lockups.stream().map(it -> row("can hold", what(it) + where(it))).toList();
  }

  private static String what(Lockup lockup) {
    if (lockup.purse() == null) {
      return lockup.amount();
    }
    Long tokens = lockup.tokens();
    return "up to "
        + (tokens == null ? lockup.amount() : count(tokens))
        + (lockup.isFuel() ? " of fuel" : "")
        + " from "
        + lockup.purse();
  }

  private static String where(Lockup lockup) {
    String line = " (line " + lockup.line() + ")";
    return lockup.heldBy() == null
        ? ", with no deadline" + line
        : ", for as long as " + lockup.heldBy() + " keeps it" + line;
  }
}
