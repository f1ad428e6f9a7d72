package tollgate.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed file: what it asks of the deployment, then its process. */
public record Source(
    List<Parameter> parameters, List<Proc.Var> purses, List<Import> imports, Proc body) {

  /** {@code param name: Sort} */
  public record Parameter(Position at, String name, Proc.@Nullable SortName sort) {}

  /** {@code import name = "label" from "file"} */
  public record Import(Position at, String name, Label label, @Nullable String file) {}
}
