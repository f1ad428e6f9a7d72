package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Files;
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
import tollgate.cli.language.Arguments;
import tollgate.kernel.Data;
import tollgate.prover.Inspection;
import tollgate.prover.Unproved;
import tollgate.prover.check.Checks;
import tollgate.schema.Interfaces;
import tollgate.schema.Json;
import tollgate.schema.TextFile;

@Command(
    name = "build",
    description = "Proves a program once, for deploy to call with any arguments.",
    footer = "A network is needed only to look up names whose source is not at hand.")
final class BuildCommand implements Action {
  @Parameters(paramLabel = "FILE", description = "The source, or an earlier build to check.")
  Path file;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "A name that ends in .json. Only an earlier build is replaced.")
  Path out;

  @Mixin Linking linking;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    if (!out.toString().endsWith(BuiltProgram.EXTENSION)) {
      throw Failure.usage("--out must end in .json, which is how deploy tells it from source");
    }
    if (Files.exists(out) && !BuiltProgram.isIn(out)) {
      throw Failure.of("exists", out + " exists, and is not a built program");
    }
    try (var _ = target) {
      BuiltProgram built = linking.load(file, target, null);
      linking.fuel.check(built.program().program(), built.markup());
      Map<String, @Nullable Object> contents = built.toJson();
      if (!linking.proving.allowsFaults) {
        BuiltConditions conditions = conditionsOf(built);
        contents.put("conditions", conditions.toJson());
        contents.put(
            "reviewed",
            new Reviewed().withBuilt(built, file, conditions, linking, target).toBuiltJson());
        conditions
            .lines()
            .forEach(it -> console.progress("For TypeScript it is checked for " + it));
      }
      TextFile.replace(out, Json.toIndentedText(contents));
      Map<String, @Nullable Object> json = Interfaces.of(built.program());
      json.remove("source");
      console.result(
          json,
          String.join(
              "\n",
              "Wrote "
                  + out
                  + ". "
                  + ArgumentOptions.list(Arguments.of(built.program().program()))
                  + ".",
              row("program", built.program().hash()),
              row("purses", String.join(", ", built.header().purses())),
              row("fuel", json.get("fuel") + ", and the unwrapping")));
    }
    return OK;
  }

  /** No client will see its imports, so a doubt counts as a flaw. */
  private Optional<Unproved> flawOf(BuiltProgram built) throws IOException {
    var imported = linking.imported(built, target);
    String text = built.program().program().source();
    return Audit.flawOfCode(built.program(), imported, text)
        .or(
            () ->
                Inspection.doubtAboutBuilt(built.program(), imported, text)
                    .map(BuildCommand::inDoubt));
  }

  private static Unproved inDoubt(Unproved why) {
    String unless = ", unless a build with --import and --dir shows otherwise";
    return new Unproved(why.code(), why.message() + unless, why.line(), why.column(), "");
  }

  /** A network is asked for its supply only if that matters. */
  private BuiltConditions conditionsOf(BuiltProgram built) throws IOException {
    Optional<Unproved> flaw =
        file.toString().endsWith(BuiltProgram.EXTENSION) ? flawOf(built) : Optional.empty();
    if (flaw.isPresent()) {
      return new BuiltConditions(Inspection.Clearance.refused(flaw.get()), null);
    }
    Map<String, Data> given = linking.arguments.values(built.program().program(), target);
    long nowMs = Reviewed.todayMs();
    var anywhere = Inspection.clearance(built.program(), given, Checks.SUPPLY_MAX, nowMs);
    if (!target.isGiven()
        || anywhere.equals(Inspection.clearance(built.program(), given, 1, nowMs))) {
      return new BuiltConditions(anywhere, null);
    }
    return new BuiltConditions(
        Inspection.clearance(built.program(), given, Audit.supplyOf(target), nowMs),
        target.network().networkId());
  }
}
