package tollgate.kernel.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;

/**
 * The code of a program that is one service or one {@code atomic} block. It runs at once, and
 * leaves no process behind.
 *
 * <p>It adds to the program's {@link Header}, so arguments, purses, draws, labels and pins work as
 * they do for any program. There each parameter has its type's {@link Type#sort}, each imported
 * service has the plain type, each plain name that a service sends on has the shapes that it sends,
 * and each draw is money from a purse other than the payer. A service is the only publication, also
 * of the plain type. A block has none. Neither has open names.
 *
 * @param parameters the type of each of the header's parameters. None holds a stack
 * @param draws the type of the stack of each of the header's draws: of the token or of a parameter
 * @param imports for each of the header's imports, the methods that this code assumes it has
 * @param service null for a block
 * @param entry the block, or what a service runs when it is deployed: its cells' first values and
 *     {@code on start}. It has no parameters, and its frame starts with the draws. Its result holds
 *     no stack, and is the receipt's output. It may call all of the service's methods
 * @param loops what the entry costs, beyond its signature's cost, for its loops over parameters, in
 *     ascending order of parameter
 */
public record Direct(
    List<Type> parameters,
    List<Type> draws,
    List<List<Signature>> imports,
    @Nullable Service service,
    Routine entry,
    List<PerItem> loops) {
  /** The import of the standard block, which calls one method and has no source. */
  public static final String CALLED = "service";

  /** A cost for each item of the list that is given for a parameter. */
  public record PerItem(int parameter, Cost cost) {}

  /**
   * All that a deployment reserves, but for unwrapping and storing the program: the entry, and a
   * service's own record and {@code on end}.
   */
  public Cost cost(List<Data> arguments) {
    Cost total = fixedCost();
    for (PerItem loop : loops) {
      total = total.plus(loop.cost().times(arguments.get(loop.parameter()).size()));
    }
    return total;
  }

  /** The steps of {@link #cost}, as a form over the parameters. */
  public Linear fuel() {
    return new Linear(
        fixedCost().steps(),
        loops.isEmpty()
            ? List.of()
            : loops.stream()
                .map(it -> new Linear.Term(it.cost().steps(), Measure.of(it.parameter())))
                .toList());
  }

  private Cost fixedCost() {
    Cost shown = new Cost(Prices.outputSteps(entry.signature().result().bytesMax()), 0, 0);
    return entry
        .cost()
        .plus(service == null ? shown : shown.plus(Prices.birth(parameters, service)));
  }
}
