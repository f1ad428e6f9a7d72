package tollgate.prover;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.KeptNames;
import tollgate.kernel.service.Service;

/** Whether the text that a program carries is its source. No validator looks at that. */
public enum SourceCheck {
  /** It proves to these very bytes. */
  MATCHES,
  /** It has no proof, or proves to other bytes: it is false, or another release built them. */
  DIFFERS,
  /** The program carries no text. */
  ABSENT;

  /**
   * Proves the text again, with the types that the program's header assumes.
   *
   * @param ledger what the header does not tell: the imports' programs, and the registry
   */
  public static SourceCheck of(VerifiedProgram built, Imports ledger) {
    return of(built, ledger, _ -> true);
  }

  /** The same for a deployment, which binds each import to a label that the bytes do not hold. */
  public static SourceCheck of(
      VerifiedProgram built, Imports ledger, Predicate<ImportSpec> isBound) {
    Program program = built.program();
    if (program.source().isEmpty()) {
      return ABSENT;
    }
    Imports linked = ledger.orLookup(spec -> typeOf(spec, program.header()));
    if (program.direct() != null) {
      ServiceProver prover = proverOf(program, linked);
      Attempt attempt = DeepStack.call(() -> prover.prove(program.source()));
      return gives(attempt, built, isBound) ? MATCHES : DIFFERS;
    }
    // Its author may have found its open names unused, or in use.
    boolean matches =
        Stream.of(linked, linked.withOpenNames(name -> typeOf(name, program.header())))
            .limit(program.header().opens().isEmpty() ? 1 : 2)
            .map(Options.DEFAULT.allowingFaults().acceptingTolls()::withImports)
            .anyMatch(options -> gives(Prover.prove(program.source(), options), built, isBound));
    return matches ? MATCHES : DIFFERS;
  }

  /**
   * The same for an upgrade, whose costs are those before it, and whose entry sets its new cells.
   */
  public static SourceCheck ofUpgrade(
      VerifiedProgram built, Imports ledger, Predicate<ImportSpec> isBound) {
    Program program = built.program();
    if (program.source().isEmpty()) {
      return ABSENT;
    }
    Imports linked = ledger.orLookup(spec -> typeOf(spec, program.header()));
    return givesUpgrade(proverOf(program, linked), built, isBound) ? MATCHES : DIFFERS;
  }

  private static ServiceProver proverOf(Program built, Imports linked) {
    return new ServiceProver(
        Options.DEFAULT.allowingFaults().acceptingTolls().withImports(linked), built, false);
  }

  static boolean givesUpgrade(
      ServiceProver prover, VerifiedProgram built, Predicate<ImportSpec> isBound) {
    Program program = built.program();
    for (int kept = Objects.requireNonNull(program.service()).cells().size(); kept >= 0; kept--) {
      List<Program> earlier = List.of(withCells(program, kept));
      if (gives(
          DeepStack.call(() -> prover.proveUpgrade(program.source(), earlier)), built, isBound)) {
        return true;
      }
    }
    return false;
  }

  static boolean gives(Attempt attempt, VerifiedProgram built, Predicate<ImportSpec> isBound) {
    return attempt instanceof Proof proof
        && (proof.program().hash().equals(built.hash())
            || Arrays.equals(
                ProgramCodec.encode(withoutNames(proof.program().program())), built.bytes()))
        && proof.imports().stream().allMatch(isBound);
  }

  /** As releases before 0.7.0 built it. */
  private static Program withoutNames(Program program) {
    Service all = program.service();
    return all == null || all.method(KeptNames.VIEW) == null
        ? program
        : withMembers(program, all.cells().size(), all.methods().size() - 1)
            .withSource(program.source());
  }

  /** It stands in for the code before it. Only a source says which timers were set with try. */
  private static Program withCells(Program program, int count) {
    return withMembers(program, count, Objects.requireNonNull(program.service()).methods().size())
        .withSource(program.source());
  }

  private static Program withMembers(Program program, int cells, int methods) {
    Direct code = Objects.requireNonNull(program.direct());
    Service all = Objects.requireNonNull(code.service());
    Service some =
        new Service(
            all.assets(),
            all.cells().subList(0, cells),
            all.tables(),
            all.methods().subList(0, methods),
            all.ending(),
            all.upgrading());
    return new Program(
        program.header(),
        new Direct(
            code.parameters(), code.draws(), code.imports(), some, code.entry(), code.loops()),
        "");
  }

  static Optional<ChannelType> typeOf(ImportSpec spec, Header header) {
    return header.imports().stream()
        .filter(it -> it.name().equals(spec.name()))
        .map(Header.Import::type)
        .findFirst();
  }

  private static Optional<ChannelType> typeOf(Data openName, Header header) {
    return header.opens().stream()
        .filter(it -> it.name().equals(openName))
        .map(Header.Open::type)
        .findFirst();
  }
}
