package tollgate.syntax;

import org.jspecify.annotations.Nullable;

/** {@code "text" ++ suffix}: a published name's label, which a parameter's argument may end. */
public record Label(String text, Proc.@Nullable Var suffix) {}
