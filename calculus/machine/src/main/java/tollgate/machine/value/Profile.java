package tollgate.machine.value;

import java.util.BitSet;
import tollgate.machine.flow.Outlets;

/**
 * What a program can add to the state, read off its code by {@link Profiler}.
 *
 * @param rootBytes what its root activation publishes at most, copies aside
 * @param rootCopies how many values of no fixed size that includes
 * @param growth what the rest of its code adds beyond what it takes
 * @param payees the root's slots that hold addresses which the root itself pays
 * @param mayStay whether a term could refer to its code or its names, and so keep the program
 * @param isIsolated whether it meets no other deployment and keeps nothing: it uses only consoles
 *     and its own new names, which it gives to no one, and neither sets a time nor retires
 * @param hasDeadlines whether it sets a timer, or an {@code until} other than {@code now()}
 * @param passesAnImportOn whether any code but its root may send to an import
 * @param rootWork what it may do before its root sends
 * @param allWork what its own code may do before any other send
 * @param joinedBinds how many messages its joins may keep waiting for a last one
 */
public record Profile(
    long rootBytes,
    long rootCopies,
    Growth growth,
    BitSet payees,
    boolean mayStay,
    boolean isIsolated,
    boolean hasDeadlines,
    Outlets outlets,
    boolean passesAnImportOn,
    Detour rootWork,
    Detour allWork,
    int joinedBinds) {
  /** What its own code may do before it sends to an import. */
  public Detour detour() {
    return passesAnImportOn ? allWork : rootWork;
  }
}
