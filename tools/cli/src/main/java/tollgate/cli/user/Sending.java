package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.cli.language.ServiceTerms;
import tollgate.client.Fate;
import tollgate.client.Options;
import tollgate.codec.Hash;
import tollgate.protocol.Call;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Deployment;
import tollgate.protocol.Finality;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;

/** The last step of every command that sends a deployment. */
final class Sending {
  private static final String CANNOT_TELL =
      """
      dry run: cannot tell how it would end, and it may yet fault. It needs more work than a dry \
      run may take, or would wait for other runs.
      So far it would be\s""";

  private static final String NOT_FOLLOWED =
      "dry run: cannot tell how it would end. Its messages were not run, and may fault.\nThe call itself would be ";

  private static final String MAY_RUN = "The new code may already run: see tollgate name";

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

  @Option(
      names = "--min-height",
      paramLabel = "H",
      description = "Look up the names that it calls in nothing older.")
  long minHeight;

  private boolean mayHaveRun;

  Target open() {
    target.minHeight = minHeight;
    target.form = form;
    return target;
  }

  int dryRun(Deployment deployment, Optional<Call> call, Console console) throws IOException {
    Session session = target.session();
    Receipt receipt = Session.await(session.client().dryRun(deployment));
    List<Hash> messages = SentMessages.idsIn(receipt);
    String verdict =
        receipt.status() == Receipt.Status.RUNNING
            ? CANNOT_TELL
            : messages.isEmpty() ? "dry run: would be " : NOT_FOLLOWED;
    Map<String, @Nullable Object> json = Shapes.ofDryRun(receipt);
    json.put("messagesNotRun", messages.isEmpty() ? null : messages.size());
    console.result(
        json,
        verdict
            + ReceiptText.ofDryRun(receipt, id -> AssetNames.shown(id, session))
            + sites(receipt, session, console));
    if (withdrawsNothing(call, receipt)) {
      console.progress("Nothing would be withdrawn. " + MAY_RUN);
      return Action.BAD_RESULT;
    }
    return messages.isEmpty() ? exitCode(receipt) : Action.BAD_RESULT;
  }

  /** For a deployment that is in no file. */
  int sendNew(Deployment deployment, Call call, Console console) throws IOException {
    requireSigned(deployment);
    Path file = Unsettled.keep(deployment);
    Fate fate = settle(deployment, file, console);
    // A file that stays does no harm, and must not hide the receipt.
    var _ = file.toFile().delete();
    return conclude(deployment, Optional.of(call), fate, console);
  }

  int send(Deployment deployment, Optional<Call> call, Path file, Console console)
      throws IOException {
    requireSigned(deployment);
    return conclude(deployment, call, settle(deployment, file, console), console);
  }

  /** False until a deployment is sent, and again once it is known to have done nothing. */
  boolean mayHaveRun() {
    return mayHaveRun;
  }

  private int conclude(Deployment deployment, Optional<Call> call, Fate fate, Console console)
      throws IOException {
    CertifiedReceipt proof = Session.receiptOf(deployment, fate);
    int exitCode = report(proof, target.session(), console);
    if (withdrawsNothing(call, proof.receipt())) {
      console.progress("Nothing was withdrawn. " + MAY_RUN);
      return Action.BAD_RESULT;
    }
    return exitCode;
  }

  /** The ledger announces each withdrawal that finds something posted. */
  private static boolean withdrawsNothing(Optional<Call> call, Receipt receipt) {
    return exitCode(receipt) == Action.OK
        && receipt.effects().events().isEmpty()
        && call.filter(it -> ServiceTerms.of(it.instance()).withdraws()).isPresent();
  }

  /** Fails while the deployment may still run. */
  private Fate settle(Deployment deployment, Path file, Console console) throws IOException {
    Failure stopped =
        Failure.of(
            "no-receipt", "the command was stopped, and " + deployment.id() + " may have run");
    Thread lastWords = new Thread(() -> console.fail(Unsettled.advise(stopped, deployment, file)));
    Runtime.getRuntime().addShutdownHook(lastWords);
    Fate fate;
    try {
      console.progress("sending " + deployment.id());
      mayHaveRun = true;
      // The command has made its own review.
      fate = target.session().client().submitAllowingFaults(deployment, List.of()).join().fate();
    } finally {
      Runtime.getRuntime().removeShutdownHook(lastWords);
    }
    mayHaveRun =
        switch (fate) {
          case Fate.Final(CertifiedReceipt proof) ->
              proof.receipt().status() != Receipt.Status.REFUSED
                  && proof.receipt().status() != Receipt.Status.FAULTED;
          case Fate.Invalid _, Fate.Expired _ -> false;
          case Fate.Unknown _ -> true;
        };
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

  /** Shows a receipt, and then waits for those of the messages that its methods sent. */
  static int report(CertifiedReceipt proof, Session session, Console console) {
    return report(proof, Optional.empty(), session, console);
  }

  static int report(
      CertifiedReceipt proof, Optional<Signers> signers, Session session, Console console) {
    // The rest takes time and can fail, and whoever sees no receipt may pay again.
    Runnable showBare = () -> console.result(Shapes.of(proof), describe(proof));
    Thread lastWords = new Thread(showBare);
    StringJoiner text = new StringJoiner("\n\na sent message: ");
    Map<String, @Nullable Object> json;
    int exitCode = exitCode(proof.receipt());
    List<Hash> sent = SentMessages.idsIn(proof.receipt());
    Runtime.getRuntime().addShutdownHook(lastWords);
    try {
      json = add(proof, signers, text, session, console);
      List<Object> messages = new ArrayList<>();
      for (Hash id : sent) {
        Optional<CertifiedReceipt> message = SentMessages.await(id, session);
        if (message.isPresent()) {
          messages.add(add(message.get(), Optional.empty(), text, session, console));
        } else {
          messages.add(Json.object("id", id, "status", "unknown"));
          text.add("no receipt came. Do not call again, but ask later: tollgate receipt " + id);
        }
        exitCode =
            Math.max(exitCode, message.map(it -> exitCode(it.receipt())).orElse(Action.BAD_RESULT));
      }
      json.put("messages", messages.isEmpty() ? null : messages);
    } catch (RuntimeException e) {
      console.progress("only the receipt itself can be shown: " + e.getMessage());
      showBare.run();
      return sent.isEmpty() ? exitCode : Action.BAD_RESULT;
    } finally {
      Runtime.getRuntime().removeShutdownHook(lastWords);
    }
    boolean isHalfDone = exitCode != exitCode(proof.receipt());
    console.result(
        json, text + (isHalfDone ? "\nThe call itself has run, and is not undone." : ""));
    return exitCode;
  }

  private static Map<String, @Nullable Object> add(
      CertifiedReceipt proof,
      Optional<Signers> signers,
      StringJoiner text,
      Session session,
      Console console) {
    String sites =
        sites(proof.receipt(), session, console) + signers.map(it -> it.rows(proof)).orElse("");
    Optional<CertifiedRun> run = session.runOf(proof, console);
    text.add(
        run.map(
                it ->
                    ReceiptText.of(it.whole(), id -> AssetNames.shown(id, session))
                        + sites
                        + certified(proof))
            .orElseGet(() -> describe(proof) + sites));
    Map<String, @Nullable Object> json = run.map(Shapes::of).orElseGet(() -> Shapes.of(proof));
    signers.ifPresent(it -> it.addTo(json, proof));
    return json;
  }

  private static String sites(Receipt receipt, Session session, Console console) {
    try {
      return console.isJson() ? "" : FaultSites.of(receipt, session);
    } catch (Failure unanswered) {
      console.progress("the service that faulted could not be named: " + unanswered.getMessage());
      return "";
    }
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
