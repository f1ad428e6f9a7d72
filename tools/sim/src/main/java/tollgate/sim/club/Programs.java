package tollgate.sim.club;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/** The club's sources, proved once. */
final class Programs {
  private static final Options OPTIONS =
      Options.DEFAULT.withImports(Imports.fromSources(Sources::read));

  static final VerifiedProgram TILL = proved(Sources.read("till.rho"));
  static final VerifiedProgram BANK = proved(Sources.read("bank.rho"));
  static final VerifiedProgram CLUB = proved(Sources.read("club.rho"));
  static final VerifiedProgram MINT = proved(Sources.read("mint.rho"));
  static final VerifiedProgram DEAL = proved(Sources.read("deal.rho"));
  static final VerifiedProgram ERRAND = proved(Sources.read("errand.rho"));

  /** The club with one more method, which takes the place of the one that its timers run. */
  static final VerifiedProgram UPGRADED =
      Prover.proveUpgrade(
              Sources.read("club.rho")
                  .replace(
                      "private method",
                      "private method lose(pay: Stack) { deposit(pay, heir) }\nprivate method"),
              OPTIONS,
              CLUB.program())
          .orThrow()
          .program();

  static final VerifiedProgram POST =
      proved(
          """
          param code: Bytes<8000>
          purse founder
          import service club from "club.rho"
          atomic as founder { club.upgrade(code) }
          """);

  private Programs() {}

  private static VerifiedProgram proved(String source) {
    return Prover.prove(source, OPTIONS).orThrow().program();
  }

  /** The prover reads on a thread of its own, which would wait for the outer class to be ready. */
  private static final class Sources {
    private static String read(String file) {
      try (InputStream in = Objects.requireNonNull(Sources.class.getResourceAsStream(file))) {
        return new String(in.readAllBytes(), StandardCharsets.UTF_8);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
