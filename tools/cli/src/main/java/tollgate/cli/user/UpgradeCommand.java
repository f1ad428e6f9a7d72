package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.Pairs;
import tollgate.cli.ReceiptText;
import tollgate.cli.language.SourceFile;
import tollgate.client.Draft;
import tollgate.client.Published;
import tollgate.client.Review;
import tollgate.client.RunningContract;
import tollgate.client.ServiceMethod;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Options;
import tollgate.prover.SourceCheck;

@Command(
    name = "upgrade",
    description =
        "Posts new code for an upgradable service, which takes it once its notice has passed.",
    footer = "Exits with 1 if it is refused or aborts, or withdraws nothing.")
final class UpgradeCommand implements Action {
  @Mixin PublishedName published;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "FILE",
      description = "The whole new source.")
  @Nullable Path file;

  @Option(names = "--withdraw", description = "In place of a file: take back what is posted.")
  boolean withdraws;

  @Option(
      names = "--from",
      paramLabel = "PURSE",
      description = {References.PURSE_HELP, "It is the admin. It also pays, unless --payer does."})
  @Nullable String from;

  @Option(
      names = "--import",
      paramLabel = "NAME=PUBLISHER[@ID]",
      description = {
        "Whose service a new import means. Default: that of this service's publisher.",
        "ID is the deployment that must have published it."
      },
      parameterConsumer = Pairs.class)
  Map<String, String> publishers = new LinkedHashMap<>();

  @Mixin Signing signing;

  @Override
  public int run(Console console) throws IOException {
    if (withdraws == (file != null)) {
      throw Failure.usage("give a file, or else --withdraw");
    }
    Name name = published.name();
    try (Target target = signing.sending.open()) {
      Party party = signing.gatherWithWallet(from);
      Published found = target.session().published(name);
      published.requirePin(found.deployment());
      if (found.upgradable().isEmpty()) {
        throw Failure.of("not-upgradable", "that is no service that was declared upgradable");
      }
      Signature post =
          LiveService.member(
              "method",
              Service.UPGRADE,
              LiveService.declaredBy(found).published(),
              Signature::name);
      Bytes code = Bytes.EMPTY;
      if (file != null) {
        Program last = found.running().orElseThrow().program();
        UpgradeImports imports = new UpgradeImports(name, found, publishers, target.session());
        Options options = Options.DEFAULT.withImports(imports.forProver());
        VerifiedProgram next =
            SourceFile.read(file)
                .proveUpgrade(options, found.terms().orElseThrow(), last)
                .program();
        requireTrueSource(next, found, target.session());
        imports.describe().forEach(console::progress);
        warnOfColumns(last, next.program(), console);
        console.progress(ReceiptText.row("posts", "program " + next.hash()));
        code = Bytes.wrap(next.bytes());
      }
      ServiceMethod callee = new ServiceMethod(new Import(name, found.deployment()), post);
      Draft draft = signing.draft(callee.draft(target.network().domain()), party);
      for (Field parameter : post.parameters()) {
        draft.argument(parameter.name(), new Data.Blob(code));
      }
      return signing.finish(draft.build(), party, console);
    }
  }

  /** The very check that will decide whether the service's users can call it. */
  private static void requireTrueSource(VerifiedProgram next, Published service, Session session) {
    RunningContract posted =
        new RunningContract(next.hash(), next, List.of(), Optional.empty(), service.terms());
    if (Review.of(posted, session.lookups()).source().equals(Optional.of(SourceCheck.DIFFERS))) {
      throw Failure.of(
          "false-source",
          "callers could not check this source against the services that it imports, so nothing"
              + " was sent. Give each `from` the source that runs, or leave it out");
    }
  }

  /** The rows of a table that gains columns no longer fit what was generated for it. */
  private static void warnOfColumns(Program last, Program next, Console console) {
    List<Service.Table> tables = Objects.requireNonNull(next.service()).tables();
    for (Service.Table was : Objects.requireNonNull(last.service()).tables()) {
      if (!tables.contains(was)) {
        console.progress(
            ReceiptText.row(
                "warning",
                "%s gains columns, so write its readers' bindings again"
                    .formatted(Shown.name(was.name()))));
      }
    }
  }
}
