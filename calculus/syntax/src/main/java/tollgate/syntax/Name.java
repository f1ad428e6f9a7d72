package tollgate.syntax;

/**
 * A name: a variable, a wildcard, or a quoted process.
 *
 * @param quoted whether it is written with {@code @}; if not, {@code proc} is a variable or
 *     wildcard
 */
public record Name(Position at, boolean quoted, Proc proc) {}
