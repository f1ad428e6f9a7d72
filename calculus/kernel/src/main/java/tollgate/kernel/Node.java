package tollgate.kernel;

/** Any node of a program's tree. */
public sealed interface Node permits Proc, Expr, Pattern {}
