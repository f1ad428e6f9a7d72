package tollgate.kernel;

/**
 * A program with its proof. It is a template: a deployment supplies the arguments, the purses and
 * the imported names, so one proof and one hash serve every call.
 *
 * @param fuel what the body needs in hand, over the header's inputs; the first purse pays it
 * @param source the text that it was proved from, or empty. Nothing checks it
 * @param version of its encoding and its rules: see {@link ProgramCodec}
 */
public record Program(Header header, Linear fuel, Proc body, String source, int version) {
  public Program(Header header, Linear fuel, Proc body, String source) {
    this(header, fuel, body, source, ProgramCodec.LINEAR_VERSION);
  }

  public Program withSource(String text) {
    return new Program(header, fuel, body, text, version);
  }
}
