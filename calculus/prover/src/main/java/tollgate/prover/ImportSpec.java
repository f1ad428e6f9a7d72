package tollgate.prover;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Header;

/**
 * An {@code import} as the source has it.
 *
 * @param suffixParameter the parameter whose argument ends the label, or {@link
 *     Header.Publication#NO_SUFFIX}
 * @param file the publisher's source, if it names one
 */
public record ImportSpec(String name, String label, int suffixParameter, @Nullable String file) {
  /** The whole label, for a deployment with these arguments. */
  public String label(List<Data> arguments) {
    return suffixParameter != Header.Publication.NO_SUFFIX
            && arguments.get(suffixParameter) instanceof Data.Text(String suffix)
        ? label + suffix
        : label;
  }
}
