package tollgate.compiler;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.service.AddedImports;

/**
 * An {@code import} as the source has it.
 *
 * @param suffixParameter the parameter that ends the label, or {@link Header.Publication#NO_SUFFIX}
 */
public record ServiceImport(String name, String label, int suffixParameter, @Nullable String file) {
  /** Finds what an import means. */
  public interface Resolver {
    ServiceInterface resolve(ServiceImport wanted) throws NotFoundException;

    default PlainName plain(ServiceImport wanted) throws NotFoundException {
      throw new NotFoundException("no plain name is known here", "");
    }

    /** For an import that an upgrade adds. */
    default Optional<AddedImports.Pin> pin(ServiceImport wanted) {
      return Optional.empty();
    }
  }

  /**
   * What is known of a plain name.
   *
   * @param hasPools whether its program both joins and splits stacks
   */
  public record PlainName(ChannelType type, boolean hasPools) {}

  /** There is no such service. */
  public static final class NotFoundException extends Exception {
    private static final long serialVersionUID = 1;

    final String advice;

    public NotFoundException(String message, String advice) {
      super(message, null, false, false);
      this.advice = advice;
    }
  }

  /** Whether some arguments give the two one label. */
  public boolean canMean(Header.Publication service) {
    return label.equals(service.label())
        || (service.suffixParameter() != Header.Publication.NO_SUFFIX
            && label.startsWith(service.label()))
        || (suffixParameter != Header.Publication.NO_SUFFIX && service.label().startsWith(label));
  }
}
