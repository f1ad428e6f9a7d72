package tollgate.validator;

import java.util.function.Function;

/** A query that runs users' code. These wait apart, so plain reads pass them. */
@FunctionalInterface
public interface CodeQuery<L, T> extends Function<L, T> {}
