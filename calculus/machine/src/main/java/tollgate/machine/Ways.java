package tollgate.machine;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Header;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.flow.Outlets.Reach;
import tollgate.machine.value.Author;
import tollgate.machine.value.Detour;
import tollgate.machine.value.Onward;
import tollgate.machine.value.Profile;

/**
 * Tells whether a run could outlast its first slice on its way to a contract with deadlines. Only a
 * run that is still prompt is sure of its place, so such a one gets more slices, or is refused.
 */
public final class Ways {
  public static final Gate ARE_KNOWN = Gate.since(8);

  private static final long TICKS_MAX = Budget.DEFAULT.sliceTicks();

  /** It leaves some of the slice for the caller's own steps. */
  private static final long RELAY_TICKS_MAX = TICKS_MAX * 7 / 8;

  /** A call that may need more than a slice before it sends keeps its place for so many. */
  public static final int SLICES_MAX = 16;

  /** How much work a call may do before it sends. */
  public enum Limit {
    /** A slice, with the most that its largest argument could cost at each use. */
    SLICE,
    /**
     * As much as a direct call. What values cost is left out, since that estimate is far too high.
     */
    SLICES;

    /** The one past which some rules refuse a call. */
    public static Limit of(Edition edition) {
      return edition.has(Clock.KEEPS_ORDER) ? SLICES : SLICE;
    }

    private long ticksMax() {
      return this == SLICE ? TICKS_MAX : SLICES_MAX * TICKS_MAX;
    }

    private long ticksOf(Need need, Detour detour) {
      return need.ticksOf(
          this == SLICE ? detour : new Detour(detour.loop(), detour.checkTicks(), 0));
    }
  }

  private Ways() {}

  /** For how many slices a deployment keeps its place. */
  public static int slicesOf(Need need, List<Publication> imports) {
    boolean isSlow = lateReachOf(need, Limit.SLICE) != Reach.NONE;
    for (int i = 0; !isSlow && i < imports.size(); i++) {
      isSlow = mayBeLate(need, imports.get(i), Limit.SLICE);
    }
    return isSlow ? SLICES_MAX : 1;
  }

  /**
   * Whether a deployment could be late on its way through one of its imports. All of its steps
   * count if it may wait for another contract first, or the import passes calls on. Its sender can
   * always make it short enough, since no such import {@linkplain #makesCallersLate has a dear
   * name}.
   */
  public static boolean mayBeLate(Need need, Publication imported, Limit limit) {
    Onward onward = imported.author().onward();
    boolean isRelayed = onward != null && onward.isTimed();
    long ownTicks = limit.ticksOf(need, need.profile().detour());
    long allSteps = Detour.ticksOf(need.instance().bound());
    long ticks =
        isRelayed || need.profile().passesAnImportOn()
            ? Math.max(ownTicks, allSteps + need.profile().detour().checkTicks())
            : ownTicks;
    return ticks + checkTicksIn(imported) > limit.ticksMax() && leadsToDeadlines(imported);
  }

  /**
   * Whether it takes calls that could be late by its own work. Such a contract must not start,
   * since it could take money in by one name and never be called on the one that pays out.
   */
  public static boolean makesCallersLate(Need need, Publication imported) {
    Onward onward = onwardOf(need.profile(), List.of(imported));
    return onward != null && onward.isTimed() && hasDearName(need, onward.checkTicks());
  }

  /** Where else than to its imports a deployment may send once it is past a limit. */
  public static Reach lateReachOf(Need need, Limit limit) {
    Profile profile = need.profile();
    return ifLate(need, profile.outlets().ofRoot(), profile.rootWork(), limit)
        .or(ifLate(need, profile.outlets().later(), profile.allWork(), limit));
  }

  /** The same as {@link #makesCallersLate}, if one of its open names leads to deadlines. */
  public static boolean mayMakeCallersLate(Need need) {
    Header header = headerOf(need);
    return need.profile().outlets().later() != Reach.NONE
        && !header.opens().isEmpty()
        && !header.publications().isEmpty()
        && hasDearName(need, need.profile().allWork().checkTicks());
  }

  private static Reach ifLate(Need need, Reach reach, Detour before, Limit limit) {
    return reach != Reach.NONE && limit.ticksOf(need, before) > limit.ticksMax()
        ? reach
        : Reach.NONE;
  }

  private static boolean hasDearName(Need need, long checkTicks) {
    Header header = headerOf(need);
    return Stream.concat(
            header.publications().stream().map(Header.Publication::type),
            header.opens().stream().map(Header.Open::type))
        .flatMap(it -> it.shapes().stream())
        .anyMatch(
            it ->
                !it.toll().terms().isEmpty()
                    || Detour.ticksOf(it.toll().constant()) + checkTicks > RELAY_TICKS_MAX);
  }

  private static Header headerOf(Need need) {
    return need.instance().program().program().header();
  }

  static @Nullable Onward onwardOf(Profile own, List<Publication> imports) {
    if (!own.passesAnImportOn()) {
      return null;
    }
    OptionalLong checkTicks =
        imports.stream()
            .filter(Ways::isTimed)
            .mapToLong(it -> own.allWork().checkTicks() + checkTicksIn(it))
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

  /** Anyone may come to listen on the open names that a contract sends on. */
  private static boolean leadsToDeadlines(Publication name) {
    return name.mayHaveDeadlines()
        || importsLeadToDeadlines(name.author())
        || name.author().code().profile().outlets().later() != Reach.NONE;
  }

  /** That is not recorded of a contract from before rules 8, or of one that publishes nothing. */
  static boolean importsLeadToDeadlines(Author author) {
    Onward onward = author.onward();
    return onward == null ? author.code().profile().passesAnImportOn() : onward.meetsDeadlines();
  }

  private static long checkTicksIn(Publication name) {
    Onward onward = name.author().onward();
    return onward == null ? 0 : onward.checkTicks();
  }
}
