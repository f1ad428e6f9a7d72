package tollgate.cli.user;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/** The programs in {@code examples/}, which ship inside the command. */
final class Examples {
  private Examples() {}

  static VerifiedProgram prove(String name) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(Examples::source));
    return Prover.prove(source(name), options).orThrow().program();
  }

  private static String source(String name) {
    try (InputStream in = Examples.class.getResourceAsStream("/tollgate/examples/" + name)) {
      return new String(Objects.requireNonNull(in).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
