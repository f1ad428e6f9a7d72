package tollgate.machine;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Header;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Detour;
import tollgate.machine.value.Onward;

/**
 * Tells whether a run could outlast its first slice on its way to a contract with deadlines. Only a
 * run within that slice is sure of its place, so others' calls would decide whether it was in time.
 */
public final class Ways {
  public static final Gate ARE_KNOWN = Gate.since(8);

  private static final long TICKS_MAX = Budget.DEFAULT.sliceTicks();

  /** It leaves some of the slice for the caller's own steps. */
  private static final long RELAY_TICKS_MAX = TICKS_MAX * 7 / 8;

  private Ways() {}

  /**
   * Whether a deployment could be late on its way through one of its imports. All of its steps
   * count if it may wait for another contract first, or the import passes calls on. Its sender can
   * always make it short enough, since no such import {@linkplain #makesCallersLate has a dear
   * name}.
   */
  public static boolean mayBeLate(Need need, Publication imported) {
    Onward onward = imported.author().onward();
    boolean isRelayed = onward != null && onward.isTimed();
    long allSteps = Detour.ticksOf(need.instance().bound());
    long ticks =
        isRelayed || need.profile().detour().passesAnImportOn()
            ? Math.max(need.detourTicks(), allSteps + need.profile().detour().checkTicks())
            : need.detourTicks();
    return ticks + checkTicksIn(imported) > TICKS_MAX && leadsToDeadlines(imported);
  }

  /**
   * Whether it publishes a name whose calls could be late by its own work. Such a contract must not
   * start, since it could take money in by one name and never be called on the one that pays out.
   */
  public static boolean makesCallersLate(Need need, Publication imported) {
    List<Header.Publication> published =
        need.instance().program().program().header().publications();
    Onward onward = onwardOf(need.profile().detour(), List.of(imported));
    return onward != null
        && onward.isTimed()
        && published.stream()
            .flatMap(it -> it.type().shapes().stream())
            .anyMatch(
                it ->
                    !it.toll().terms().isEmpty()
                        || Detour.ticksOf(it.toll().constant()) + onward.checkTicks()
                            > RELAY_TICKS_MAX);
  }

  static @Nullable Onward onwardOf(Detour own, List<Publication> imports) {
    if (!own.passesAnImportOn()) {
      return null;
    }
    OptionalLong checkTicks =
        imports.stream()
            .filter(Ways::isTimed)
            .mapToLong(it -> own.checkTicks() + checkTicksIn(it))
            .max();
    return new Onward(
        imports.stream().anyMatch(Ways::leadsToDeadlines),
        checkTicks.isPresent(),
        checkTicks.orElse(0));
  }

  private static boolean isTimed(Publication name) {
    Onward onward = name.author().onward();
    return name.author().code().profile().hasDeadlines() || (onward != null && onward.isTimed());
  }

  /** Where a contract from before rules 8 passes calls on is not known. */
  private static boolean leadsToDeadlines(Publication name) {
    Onward onward = name.author().onward();
    return name.mayHaveDeadlines()
        || (onward == null
            ? name.author().code().profile().detour().passesAnImportOn()
            : onward.meetsDeadlines());
  }

  private static long checkTicksIn(Publication name) {
    Onward onward = name.author().onward();
    return onward == null ? 0 : onward.checkTicks();
  }
}
