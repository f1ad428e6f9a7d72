package tollgate.validator;

import java.util.function.Function;
import tollgate.state.Ledger;

/** A query that runs users' code. These wait apart, so plain reads pass them. */
@FunctionalInterface
public interface CodeQuery<T> extends Function<Ledger, T> {}
