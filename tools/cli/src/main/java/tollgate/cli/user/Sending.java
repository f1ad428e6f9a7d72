package tollgate.cli.user;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.client.Options;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.Finality;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.Shapes;

/** The last step of every command that sends a deployment. */
final class Sending {
  private static final String CANNOT_TELL =
      """
      dry run: cannot tell how it would end, and it may yet fault. It needs more work than a dry \
      run may take, or would wait for other runs.
      So far it would be\s""";

  @Mixin Target target;

  @Option(
      names = "--dry-run",
      description = "Show what would happen now, by one validator's word, and change nothing.")
  boolean isDryRun;

  @Option(
      names = "--receipts",
      paramLabel = "FORM",
      description =
          "The form of proof to wait for: short, or full. Default: full only with --json.")
  @Nullable ReceiptForm form;

  /**
   * JSON holds the proof, for others to verify. They know no window, and may have release 0.3.0, so
   * there the full form is worth its wait.
   */
  Target open(Console console) {
    ReceiptForm usual = console.isJson() ? ReceiptForm.FULL : Options.DEFAULT.form();
    target.form = Objects.requireNonNullElse(form, usual);
    return target;
  }

  int send(Deployment deployment, Console console) throws IOException {
    if (isDryRun) {
      Receipt receipt = target.session().read(validator -> validator.dryRun(deployment));
      boolean isOpen = receipt.status() == Receipt.Status.RUNNING;
      String verdict = isOpen ? CANNOT_TELL : "dry run: would be ";
      console.result(Shapes.ofDryRun(receipt), verdict + ReceiptText.of(receipt));
      return isOpen ? Action.BAD_RESULT : exitCode(receipt);
    }
    if (!deployment.awaitedSigners().isEmpty()) {
      throw Failure.of(
              "missing-signature",
              "key " + deployment.awaitedSigners().getFirst().toText() + " must sign")
          .explained("Give it with --key. Or write a file with --out, for: tollgate sign");
    }
    console.progress("sending " + deployment.id());
    return report(target.session().submit(deployment), target.session(), console);
  }

  static int report(CertifiedReceipt proof, Session session, Console console) {
    session
        .runOf(proof, console)
        .ifPresentOrElse(
            run -> console.result(Shapes.of(run), ReceiptText.of(run.whole()) + certified(proof)),
            () -> console.result(Shapes.of(proof), describe(proof)));
    return exitCode(proof.receipt());
  }

  static String describe(CertifiedReceipt proof) {
    return ReceiptText.of(proof.receipt()) + certified(proof);
  }

  private static String certified(CertifiedReceipt proof) {
    int signers = proof.certified().votes().count();
    Finality finality = proof.finality();
    String votes =
        finality == null
            ? "by %d validators".formatted(signers)
            : "final by %d validators, its result by %d"
                .formatted(finality.votes().count(), signers);
    return "\n" + ReceiptText.row("certified", votes + ", and verified here");
  }

  private static int exitCode(Receipt receipt) {
    return switch (receipt.status()) {
      case EXECUTED, RUNNING, FOLLOW_UP -> Action.OK;
      case REFUSED, FAULTED -> Action.BAD_RESULT;
    };
  }
}
