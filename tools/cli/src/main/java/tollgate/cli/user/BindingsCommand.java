package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.compiler.Outline;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.Inspection;
import tollgate.schema.Json;
import tollgate.schema.TextFile;

@Command(
    name = "bindings",
    description = "Prints a typed module for a service's methods, views, cells and tables.",
    footer = "A network is needed only to look up imports whose source is not at hand.")
final class BindingsCommand implements Action {
  @Parameters(paramLabel = "FILE", description = "A service's source, or its built program.")
  Path file;

  @Option(names = "--typescript", required = true, description = "For @tollgate/client.")
  boolean isTypeScript;

  @Mixin Linking linking;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    try (var _ = target) {
      // The service may run already, so the rules for new sources alone do not apply.
      boolean allowsFaults = linking.proving.allowsFaults;
      linking.proving.allowsFaults = true;
      BuiltProgram built = linking.load(file, target, null);
      VerifiedProgram program = built.program();
      Outline outline =
          Inspection.outline(program)
              .orElseThrow(
                  () ->
                      Failure.of(
                          "no-service", file + " has no service. Give the file that declares one"));
      if (!allowsFaults && !BuiltProgram.isIn(file)) {
        Inspection.objectionToBuilt(program, linking.imported(built, target), TextFile.read(file))
            .ifPresent(
                why -> {
                  throw Flaws.failureOf(why).explained(why.advice());
                });
      }
      Reviewed reviewed =
          new Reviewed().withBuilt(built, file, Reviewed.anywhere(built), linking, target);
      String module = TypeScriptBindings.of(program.hash(), outline, reviewed.toJson());
      console.result(Json.object("program", program.hash(), "typescript", module), module);
    }
    return OK;
  }
}
