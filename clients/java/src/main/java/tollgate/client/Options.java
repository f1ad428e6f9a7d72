package tollgate.client;

import java.nio.file.Path;
import java.util.Optional;

/**
 * How long a client waits for what.
 *
 * @param silenceMs a validator that has said nothing for this long is passed over
 * @param hedgeMs a deployment that was admitted and has no receipt after this long also goes to a
 *     second validator, and to a third after twice as long again
 * @param patienceMs after this long, a deployment's fate is reported as unknown
 * @param authorities a PEM file of the certificate authorities to trust, in place of the system's
 */
public record Options(long silenceMs, long hedgeMs, long patienceMs, Optional<Path> authorities) {
  public static final Options DEFAULT = new Options(700, 1200, 30_000, Optional.empty());

  public Options withSilenceMs(long value) {
    return new Options(value, hedgeMs, patienceMs, authorities);
  }

  public Options withHedgeMs(long value) {
    return new Options(silenceMs, value, patienceMs, authorities);
  }

  public Options withPatienceMs(long value) {
    return new Options(silenceMs, hedgeMs, value, authorities);
  }

  public Options withAuthorities(Path pemFile) {
    return new Options(silenceMs, hedgeMs, patienceMs, Optional.of(pemFile));
  }
}
