package tollgate.load.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.load.plan.Contracts;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/** The programs in {@code examples/}, each proved when it is first needed. */
public enum Example {
  AUCTION,
  BID,
  CLOSE,
  SEALED_AUCTION,
  COMMIT,
  REVEAL,
  LANE,
  POST_LOAD,
  CLAIM_LOAD,
  CONFIRM_LOAD,
  REFUSE_CARRIER,
  CANCEL_LOAD,
  ESCROW,
  CONFIRM,
  SETTLEMENT,
  PAYOUT,
  TRANSFER,
  SPONSOR,
  QUOTE,

  // The workload's load board, which is not in that folder, and the lane's callers proved for it.
  BOARD,
  BOARD_POST_LOAD,
  BOARD_CLAIM_LOAD,
  BOARD_CANCEL_LOAD;

  private static final Map<Example, VerifiedProgram> PROVED = new ConcurrentHashMap<>();
  private static final Map<Example, VerifiedProgram> SERVICES = new ConcurrentHashMap<>();
  private static final String SERVICES_FOLDER = "freight-services/";

  public boolean isOfBoard() {
    return name().startsWith(BOARD.name());
  }

  public String fileName() {
    return name().replace("BOARD_", "").toLowerCase(Locale.ROOT).replace('_', '-') + ".rho";
  }

  public String source() {
    return read(fileName());
  }

  public VerifiedProgram program() {
    return PROVED.computeIfAbsent(this, Example::prove);
  }

  /** Each of {@link Workload#PROGRAMS} has a twin that is a service or an atomic block. */
  public VerifiedProgram program(Contracts contracts) {
    return contracts == Contracts.PLAIN
        ? program()
        : SERVICES.computeIfAbsent(this, Example::proveTwin);
  }

  /** The same code under a hash of its own, with a comment that brings it to about this size. */
  public VerifiedProgram variant(Contracts contracts, String name, int bytes) {
    Program same = program(contracts).program();
    int padding = Math.max(0, bytes - program(contracts).bytes().length - name.length());
    String source = same.source() + "// " + name + " ".repeat(padding);
    Program padded =
        contracts == Contracts.PLAIN
            ? new Program(same.header(), same.fuel(), same.body(), source)
            : same.withSource(source);
    return (VerifiedProgram) Checker.check(ProgramCodec.encode(padded));
  }

  private VerifiedProgram proveTwin() {
    Imports imports = Imports.fromSources(file -> read(SERVICES_FOLDER + file));
    return Prover.prove(read(SERVICES_FOLDER + fileName()), Options.DEFAULT.withImports(imports))
        .orThrow()
        .program();
  }

  private VerifiedProgram prove() {
    Imports imports = Imports.fromSources(file -> isOfBoard() ? BOARD.source() : read(file));
    Options options = Options.DEFAULT.withImports(imports);
    // The board sets no limit to a load's name, and a test would change the workload's steps.
    return Prover.prove(source(), this == BOARD ? options.allowingFaults() : options)
        .orThrow()
        .program();
  }

  /** Any source under {@code examples/}. */
  public static String read(String fileName) {
    try (InputStream in = Example.class.getResourceAsStream("/tollgate/examples/" + fileName)) {
      return new String(
          Objects.requireNonNull(in, fileName).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
