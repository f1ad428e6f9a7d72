package tollgate.kernel;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;

/**
 * A program with its proof. It is a template: a deployment supplies the arguments, the purses and
 * the imported names, so one proof and one hash serve every call.
 *
 * @param fuel what the body needs in hand, over the header's inputs; the first purse pays it
 * @param source the text that it was proved from, or empty. Nothing checks it
 * @param version of its encoding and its rules: see {@link ProgramCodec}
 * @param direct the service or the {@code atomic} block that it is, and then its body is Nil. Null
 *     for plain Rholang
 */
public record Program(
    Header header, Linear fuel, Proc body, String source, int version, @Nullable Direct direct) {
  public Program(Header header, Linear fuel, Proc body, String source, int version) {
    this(header, fuel, body, source, version, null);
  }

  public Program(Header header, Linear fuel, Proc body, String source) {
    this(header, fuel, body, source, ProgramCodec.LINEAR_VERSION);
  }

  /** A service or an {@code atomic} block. */
  public Program(Header header, Direct direct, String source) {
    this(header, direct.fuel(), Proc.NIL, source, ProgramCodec.SERVICE_VERSION, direct);
  }

  /** The service that it deploys, if any. */
  public @Nullable Service service() {
    return direct == null ? null : direct.service();
  }

  public Program withSource(String text) {
    return new Program(header, fuel, body, text, version, direct);
  }
}
