package tollgate.prover;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.compiler.Diagnostic;
import tollgate.compiler.Shortfalls;
import tollgate.kernel.Header;
import tollgate.kernel.Program;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;

/**
 * Judges a built service or block. Most of their checks are the compiler's, so a service passes
 * only with a text that passes them and compiles to its very bytes.
 *
 * @param imported the programs of those imports that are at hand, by index
 * @param text the one that it carries, or else one that it was just proved from
 */
record CarriedSource(VerifiedProgram built, Map<Integer, VerifiedProgram> imported, String text) {
  /** What comes of lacking the names that a {@code from} file gave to an imported service. */
  private static final Set<String> OF_NAMES =
      Set.of("unknown-import", "unbound-variable", "type-mismatch", "invalid-term");

  Optional<Unproved> objection() {
    Direct code = built.program().direct();
    if (code == null) {
      return Optional.empty();
    }
    List<Diagnostic> shortfalls = DeepStack.call(() -> Shortfalls.in(code));
    if (!shortfalls.isEmpty()) {
      return Optional.of(ServiceProver.unproved(shortfalls));
    }
    if (text.isEmpty()) {
      return unchecked("the service carries no source, so its code cannot be checked");
    }
    Attempt attempt = compile(false);
    if (attempt instanceof Unproved why && mayComeOfAnImport(why)) {
      return Optional.empty();
    }
    if (isItsSource(attempt)) {
      return Optional.empty();
    }
    return attempt instanceof Unproved why && !why.code().equals("syntax")
        ? Optional.of(why)
        : unchecked("the service's source does not prove to its code, so that cannot be checked");
  }

  /** For a service with no objection, what could not be settled without its imports' sources. */
  Optional<Unproved> doubt() {
    Program program = built.program();
    if (program.service() == null || program.header().imports().isEmpty()) {
      return Optional.empty();
    }
    Attempt attempt = compile(true);
    if (!(attempt instanceof Unproved why)) {
      return Optional.empty();
    }
    return mayComeOfAnImport(why)
        ? unchecked("the service cannot be checked without the sources of its imports")
        : Optional.of(why).filter(_ -> !isASoundUpgrade(true));
  }

  /** A block lasts for one call, and the command and the clients make theirs with no text. */
  private Optional<Unproved> unchecked(String why) {
    return Optional.of(Unproved.unchecked(why)).filter(_ -> built.program().service() != null);
  }

  private boolean mayComeOfAnImport(Unproved why) {
    Direct code = Objects.requireNonNull(built.program().direct());
    return code.imports().stream().anyMatch(methods -> !methods.isEmpty())
        && Stream.concat(Stream.of(why), why.others().stream())
            .anyMatch(it -> OF_NAMES.contains(it.code()));
  }

  private Attempt compile(boolean assumesPools) {
    return DeepStack.call(() -> prover(assumesPools).prove(text));
  }

  private boolean isItsSource(Attempt attempt) {
    return built.program().source().isEmpty()
        ? attempt instanceof Proof
        : SourceCheck.gives(attempt, built, _ -> true) || isASoundUpgrade(false);
  }

  private boolean isASoundUpgrade(boolean assumesPools) {
    Service service = built.program().service();
    return service != null
        && service.upgrading() != null
        && SourceCheck.givesUpgrade(prover(assumesPools), built, _ -> true);
  }

  private ServiceProver prover(boolean assumesPools) {
    Header header = built.program().header();
    List<String> names = header.imports().stream().map(Header.Import::name).toList();
    Imports ledger =
        Imports.NONE
            .orLookup(spec -> SourceCheck.typeOf(spec, header))
            .withPublishers(spec -> Optional.ofNullable(imported.get(names.indexOf(spec.name()))));
    return new ServiceProver(Options.DEFAULT.withImports(ledger), built.program(), assumesPools);
  }
}
