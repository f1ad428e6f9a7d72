package tollgate.prover;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;

/**
 * Compiles again the text that a built service or block carries, since their checks are the
 * compiler's and cannot be made on bytes.
 *
 * @param imported the programs of those imports that are at hand, by index
 */
record CarriedSource(VerifiedProgram built, Map<Integer, VerifiedProgram> imported) {
  private static final String UNKNOWN_IMPORT = "unknown-import";

  /** What comes of lacking the names that a {@code from} file gave to an imported service. */
  private static final Set<String> OF_NAMES =
      Set.of("unbound-variable", "type-mismatch", "invalid-term");

  Optional<Unproved> objection() {
    return refusal(false).filter(why -> codesOf(why).noneMatch(this::mayComeOfAnImport));
  }

  /** A block lasts for one call, and its signer is told if its imports are not known. */
  Optional<Unproved> doubt() {
    boolean isOpen = imported.size() < built.program().header().imports().size();
    return isOpen && built.program().service() != null ? refusal(true) : Optional.empty();
  }

  private boolean mayComeOfAnImport(String code) {
    Direct direct = built.program().direct();
    return code.equals(UNKNOWN_IMPORT)
        || (OF_NAMES.contains(code)
            && direct != null
            && direct.imports().stream().anyMatch(methods -> !methods.isEmpty()));
  }

  private static Stream<String> codesOf(Unproved why) {
    return Stream.concat(Stream.of(why), why.others().stream()).map(Unproved::code);
  }

  /** A text that does not parse says nothing of the code. {@link SourceCheck} reports that. */
  private Optional<Unproved> refusal(boolean assumesPools) {
    String text = built.program().source();
    if (built.program().direct() == null || text.isEmpty()) {
      return Optional.empty();
    }
    ServiceProver prover = new ServiceProver(Options.DEFAULT.withImports(ledger()), assumesPools);
    return DeepStack.call(() -> prover.prove(text)) instanceof Unproved why
            && !why.code().equals("syntax")
            && !isASoundUpgrade()
        ? Optional.of(why)
        : Optional.empty();
  }

  private boolean isASoundUpgrade() {
    Service service = built.program().service();
    return service != null
        && service.upgrading() != null
        && SourceCheck.ofUpgrade(built, ledger(), _ -> true) == SourceCheck.MATCHES;
  }

  private Imports ledger() {
    Header header = built.program().header();
    List<String> names = header.imports().stream().map(Header.Import::name).toList();
    return Imports.NONE
        .orLookup(spec -> SourceCheck.typeOf(spec, header))
        .withPublishers(spec -> Optional.ofNullable(imported.get(names.indexOf(spec.name()))));
  }
}
