package tollgate.prover.draft;

import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Header;
import tollgate.kernel.Proc;

/**
 * A program without its proof. Its header's entries are variables, in the kernel's order.
 *
 * @param variadic the binds written with {@code ...@rest}, with the number of fields before that
 */
public record Draft(
    Places places,
    Variables variables,
    List<Integer> parameters,
    Formulas formulas,
    List<Integer> purses,
    List<Import> imports,
    List<Publication> publications,
    List<Draw> draws,
    IdentityHashMap<Proc.Bind, Variadic> variadic,
    Proc body) {

  /** The parameters, and then the formulas' variables. */
  public List<Integer> inputs() {
    return formulas.inputs();
  }

  public Draft withBody(Proc other) {
    return new Draft(
        places,
        variables,
        parameters,
        formulas,
        purses,
        imports,
        publications,
        draws,
        variadic,
        other);
  }

  /** A label, and the index of the parameter that ends it or {@code NO_SUFFIX}. */
  public record Label(String text, int suffixParameter) {
    /** Whether a publication with this label may be what an import of that text means. */
    public boolean names(String imported) {
      return suffixParameter == Header.Publication.NO_SUFFIX
          ? imported.equals(text)
          : imported.startsWith(text);
    }
  }

  public record Import(int variable, Label label, @Nullable String file) {}

  public record Publication(int variable, Label label) {}

  /**
   * A draw on the purse with that index.
   *
   * @param amount absent if it is whatever the funding slot on this stack needs
   */
  public record Draw(int variable, int purse, Header.@Nullable Amount amount) {}

  public record Variadic(int at, int arityMin) {}
}
