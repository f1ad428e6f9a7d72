package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.cli.language.SourceFile;
import tollgate.client.Draft;
import tollgate.client.Published;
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
import tollgate.prover.Imports;
import tollgate.prover.Options;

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

  @Mixin Signing signing;

  @Override
  public int run(Console console) throws IOException {
    if (withdraws == (file != null)) {
      throw Failure.usage("give a file, or else --withdraw");
    }
    Name name = published.name();
    try (Target target = signing.sending.open()) {
      Signing.Party party = signing.gatherWithWallet(from);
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
        Options options = Options.DEFAULT.withImports(importsOf(found, last, target.session()));
        VerifiedProgram next =
            SourceFile.read(file)
                .proveUpgrade(options, found.terms().orElseThrow(), last)
                .program();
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

  /** What the service pinned at its birth, by the names that its code has for them. */
  private static Imports importsOf(Published service, Program last, Session session) {
    Map<String, Published> live =
        LiveService.pinnedBy(last, service.intent().orElseThrow().imports(), session);
    return Imports.NONE
        .orLookup(spec -> Optional.ofNullable(live.get(spec.name())).map(Published::type))
        .withPublishers(
            spec -> Optional.ofNullable(live.get(spec.name())).flatMap(Published::running));
  }
}
