package tollgate.kernel;

/**
 * A program with its proof. It is a template: a deployment supplies the arguments, the purses and
 * the imported names, so one proof and one hash serve every call.
 *
 * @param fuel what the body needs in hand, over the parameters; the first purse pays it
 * @param source the text that it was proved from, or empty. Nothing checks it
 */
public record Program(Header header, Linear fuel, Proc body, String source) {}
