package tollgate.kernel;

import java.util.List;

/**
 * What a program takes from its deployment and asks of the ledger. The root frame starts with one
 * slot for each entry, list by list in this order.
 *
 * @param parameters their slots hold the arguments
 * @param formulas their slots hold their values. They and the parameters are the <b>inputs</b>
 * @param purses the names of the purses that it may draw on, such as {@code "a (*) b"}; their slots
 *     hold the addresses. The first is the payer. Who may spend a purse is the ledger's affair
 * @param imports their slots hold the published names, send-only
 * @param publications their slots hold fresh names, published if the root activation succeeds
 * @param opens their slots hold the literals themselves
 * @param draws their slots hold the stacks, whose home is the purse drawn on
 */
public record Header(
    List<Parameter> parameters,
    List<Formula> formulas,
    List<String> purses,
    List<Import> imports,
    List<Publication> publications,
    List<Open> opens,
    List<Draw> draws) {
  /** The header of a plain Rholang program. */
  public static final Header PLAIN =
      new Header(List.of(), List.of("payer"), List.of(), List.of(), List.of(), List.of());

  /** A header with no formulas. */
  public Header(
      List<Parameter> parameters,
      List<String> purses,
      List<Import> imports,
      List<Publication> publications,
      List<Open> opens,
      List<Draw> draws) {
    this(parameters, List.of(), purses, imports, publications, opens, draws);
  }

  /** A parameter of any sort but {@code STACK}. */
  public record Parameter(String name, Sort.Basic sort) {}

  /** A published name that the deployment pins, and the type that the proof assumes for it. */
  public record Import(String name, ChannelType type) {
    /** Among the imports of a service, whether it is a plain name and not another service. */
    public boolean isSentOn() {
      return !type.shapes().isEmpty();
    }
  }

  /**
   * A name to publish under the signer's address.
   *
   * @param suffixParameter a {@code TEXT} parameter whose argument ends the label, or {@link
   *     #NO_SUFFIX}
   */
  public record Publication(String label, int suffixParameter, ChannelType type) {
    public static final int NO_SUFFIX = -1;

    /** The whole label, for a deployment with these arguments. */
    public String label(List<Data> arguments) {
      return suffixParameter == NO_SUFFIX
          ? label
          : label + ((Data.Text) arguments.get(suffixParameter)).value();
    }
  }

  /** A literal open name and its type, which holds no stack. The merge refuses one that differs. */
  public record Open(Data name, ChannelType type) {}

  /** Tokens debited from one of the purses at acceptance. */
  public record Draw(int purse, Amount amount) {}

  /** How many tokens a draw takes. It depends on nothing but literals and arguments. */
  public sealed interface Amount {
    /** Money, as a form over the inputs. */
    record Money(Linear form) implements Amount {}

    /** The fuel of a {@code {% P %}[purse]}, which counts toward the bound. */
    record Fuel(Linear form) implements Amount {}

    /**
     * The sum of a list of natural Ints, or of one column of a list of tuples or lists.
     *
     * @param column an index into each row, or {@link #WHOLE_ROW}
     */
    record Sum(int parameter, int column) implements Amount, Formula {
      public static final int WHOLE_ROW = -1;
    }
  }

  public int inputs() {
    return parameters.size() + formulas.size();
  }

  /** The slots that the root frame starts with. */
  public int slots() {
    return firstDrawSlot() + draws.size();
  }

  public int firstDrawSlot() {
    return inputs() + purses.size() + imports.size() + publications.size() + opens.size();
  }
}
