package tollgate.cli.language;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.util.List;
import java.util.stream.Stream;
import tollgate.cli.user.Shown;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.Inspection;
import tollgate.prover.flow.Lockups.Lockup;

/**
 * Tells a signer what a deployment can hold with no deadline, and whose code can change under it.
 */
public final class Cautions {
  public static final String REPLACEABLE =
      "its publisher can replace its code, and so take what it holds";

  private Cautions() {}

  public static List<String> of(VerifiedProgram program, List<Lockup> lockups) {
    return Stream.concat(
            lockups.stream().map(it -> row("can hold", what(it) + where(it))),
            Inspection.upgradableImports(program).stream()
                .map(it -> row("upgradable", Shown.name(it) + ": " + REPLACEABLE)))
        .toList();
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
