package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;
import tollgate.prover.Imports;
import tollgate.prover.Inspection;
import tollgate.prover.Options;
import tollgate.prover.SourceCheck;
import tollgate.schema.Json;
import tollgate.schema.TextFile;

@Command(
    name = "purse",
    description = "Creates and shows purses, shared and joint ones too.",
    subcommands = {PurseCommand.New.class, PurseCommand.Show.class})
final class PurseCommand {
  @Command(
      name = "new",
      description = "Describes a purse in a file. It needs no opening: just pay into it.")
  static final class New implements Action {
    @Parameters(paramLabel = "FILE", description = "It must not exist yet.")
    Path file;

    @Option(
        names = "--owner",
        required = true,
        paramLabel = "KEY",
        description = "A public key (tgpub1…), a key file or dev:N. Repeat it for each owner.")
    List<String> owners;

    @Option(
        names = "--threshold",
        paramLabel = "K",
        description = "How many owners must sign: 1 for a shared purse, all for a joint one.")
    @Nullable Integer threshold;

    @Option(names = "--label", description = "Tells apart purses with the same owners.")
    String label = "";

    @Option(
        names = "--only-program",
        paramLabel = "PROGRAM",
        description = "The only program that may spend it: a source file or a built one.")
    @Nullable Path program;

    @Option(
        names = "--made-earlier",
        description =
            "With --only-program: describe a purse that an earlier release made, and that this one refuses as unsafe, in order to empty it.")
    boolean isEarlier;

    @Option(
        names = "--accept-hex",
        description = "Accept an owner in hexadecimal. If it is wrong, no one can sign for it.")
    boolean acceptsHex;

    @Override
    public int run(Console console) throws IOException {
      if (threshold == null && owners.size() > 1) {
        throw Failure.usage(
            "say how many owners must sign: --threshold 1 for any, " + owners.size() + " for all");
      }
      List<PublicKey> keys = new ArrayList<>();
      for (String owner : owners) {
        if (TextForm.isHex(owner) && !acceptsHex) {
          throw Failure.of(
                  "bad-address", owner + " has no checksum, so it may be mistyped, or an address")
              .explained(
                  "Ask its owner for the tgpub1… that `tollgate key show` prints, or add --accept-hex.");
        }
        keys.add(References.publicKey(owner));
      }
      Policy policy = Policy.of(threshold == null ? 1 : threshold, keys);
      if (program != null && isEarlier) {
        Hash hash = BuiltProgram.load(program, Options.DEFAULT).program().hash();
        policy = new Policy(policy.threshold(), policy.keys(), hash);
      } else if (program != null) {
        policy = policy.onlyFor(soleSpender(program));
      }
      Purse purse = new Purse(policy, label);
      TextFile.create(file, Json.toIndentedText(PurseFile.toJson(purse)));
      return show(console, "Wrote " + file + ". Whoever spends from it needs a copy.", purse);
    }

    /** An open name's toll is part of a program's hash, and whoever listens first sets it. */
    private static VerifiedProgram soleSpender(Path program) throws IOException {
      BuiltProgram built = BuiltProgram.load(program, Options.DEFAULT);
      if (!built.header().opens().isEmpty()) {
        throw Failure.of(
                "open-name",
                program
                    + " uses an open name, so a stranger could stop it from running, and lock the purse")
            .explained("Use emit(...) in place of the open name.");
      }
      if (lacksARegisteredToll(built.program())) {
        throw Failure.of(
                "toll-unknown",
                program
                    + " may look up a registered name whose toll it does not offer, which would lock the purse")
            .explained("Give the file from: tollgate build --dir NETWORK, with its source.");
      }
      if (!built.header().imports().isEmpty()) {
        throw Failure.of(
                "unbound-import",
                program
                    + " has an import, so whoever spends the purse could put their own code in its place")
            .explained(
                "Keep the tokens in a service whose method checks the caller and pays, or bind a program with no import.");
      }
      return built.program();
    }

    /** Whether these may be the bytes that its source gives when no registry answers. */
    private static boolean lacksARegisteredToll(VerifiedProgram program) {
      List<Data.Uri> asked = new ArrayList<>();
      Imports offline =
          Imports.NONE.withRegistry(
              uri -> {
                asked.add(uri);
                return Optional.empty();
              });
      return switch (SourceCheck.of(program, offline)) {
        case MATCHES -> !asked.isEmpty();
        case DIFFERS -> !asked.isEmpty() && !program.program().header().imports().isEmpty();
        case ABSENT -> Inspection.mayBeUnderpaid(program);
      };
    }
  }

  @Command(name = "show", description = "Shows a purse's address, and who may spend it.")
  static final class Show implements Action {
    @Parameters(paramLabel = "PURSE", description = References.PURSE_HELP)
    String purse;

    @Override
    public int run(Console console) throws IOException {
      return show(console, purse, References.purse(purse));
    }
  }

  private static int show(Console console, String title, Purse purse) {
    List<String> lines = new ArrayList<>(List.of(title));
    String address = TextForm.ADDRESS.format(purse.address());
    lines.add(row("address", address));
    lines.add(row("spent by", PurseFile.describe(purse)));
    purse.policy().keys().forEach(key -> lines.add(row("owner", key.toText())));
    lines.add(
        row(
            "",
            "An owner's keys may have been replaced. To see who signs now: tollgate account show"));
    var json = PurseFile.toJson(purse);
    json.remove("payTo");
    json.put("address", address);
    json.put("addressHex", purse.address());
    console.result(json, String.join("\n", lines));
    return Action.OK;
  }
}
