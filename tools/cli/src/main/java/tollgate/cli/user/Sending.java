package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.client.Fate;
import tollgate.client.Options;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.Finality;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;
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
      description = "Show what would happen now, by the validators' word, and change nothing.")
  boolean isDryRun;

  @Option(
      names = "--receipts",
      paramLabel = "FORM",
      description = "The form of proof to wait for: full (the default), or short.")
  ReceiptForm form = Options.DEFAULT.form();

  Target open() {
    target.form = form;
    return target;
  }

  int dryRun(Deployment deployment, Console console) throws IOException {
    Receipt receipt = Session.await(target.session().client().dryRun(deployment));
    String verdict =
        receipt.status() == Receipt.Status.RUNNING ? CANNOT_TELL : "dry run: would be ";
    console.result(
        Shapes.ofDryRun(receipt),
        verdict + ReceiptText.ofDryRun(receipt) + sites(receipt, target.session(), console));
    return exitCode(receipt);
  }

  /** For a deployment that is in no file. */
  int sendNew(Deployment deployment, Console console) throws IOException {
    requireSigned(deployment);
    Path file = Unsettled.keep(deployment);
    Fate fate = settle(deployment, file, console);
    Files.deleteIfExists(file);
    return report(Session.receiptOf(deployment, fate), target.session(), console);
  }

  int send(Deployment deployment, Path file, Console console) throws IOException {
    requireSigned(deployment);
    Fate fate = settle(deployment, file, console);
    return report(Session.receiptOf(deployment, fate), target.session(), console);
  }

  /** Fails while the deployment may still run. */
  private Fate settle(Deployment deployment, Path file, Console console) throws IOException {
    console.progress("sending " + deployment.id());
    Fate fate = target.session().client().submit(deployment).join().fate();
    if (fate instanceof Fate.Unknown(Problem last) && last.code() != ErrorCode.PRUNED) {
      throw Unsettled.advise(Session.failureOf(deployment, fate), deployment, file);
    }
    return fate;
  }

  private static void requireSigned(Deployment deployment) {
    if (!deployment.awaitedSigners().isEmpty()) {
      throw Failure.of(
              "missing-signature",
              "key " + deployment.awaitedSigners().getFirst().toText() + " must sign")
          .explained("Give it with --key. Or write a file with --out, for: tollgate sign");
    }
  }

  static int report(CertifiedReceipt proof, Session session, Console console) {
    String sites = sites(proof.receipt(), session, console);
    session
        .runOf(proof, console)
        .ifPresentOrElse(
            run ->
                console.result(
                    Shapes.of(run), ReceiptText.of(run.whole()) + sites + certified(proof)),
            () -> console.result(Shapes.of(proof), describe(proof) + sites));
    return exitCode(proof.receipt());
  }

  private static String sites(Receipt receipt, Session session, Console console) {
    return console.isJson() ? "" : FaultSites.of(receipt, session);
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
      case EXECUTED -> Action.OK;
      case RUNNING, FOLLOW_UP, REFUSED, FAULTED -> Action.BAD_RESULT;
    };
  }
}
