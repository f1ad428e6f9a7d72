package tollgate.load.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import tollgate.kernel.check.VerifiedProgram;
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
  CANCEL_LOAD,
  ESCROW,
  CONFIRM,
  SETTLEMENT,
  PAYOUT,
  TRANSFER,
  OPEN_PURSE,
  SPONSOR,
  QUOTE;

  private static final Map<Example, VerifiedProgram> PROVED = new ConcurrentHashMap<>();

  public String fileName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-') + ".rho";
  }

  public String source() {
    return read(fileName());
  }

  public VerifiedProgram program() {
    return PROVED.computeIfAbsent(this, Example::prove);
  }

  private VerifiedProgram prove() {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(Example::read));
    return Prover.prove(source(), options).orThrow().program();
  }

  private static String read(String fileName) {
    try (InputStream in = Example.class.getResourceAsStream("/tollgate/examples/" + fileName)) {
      return new String(
          Objects.requireNonNull(in, fileName).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
