package tollgate.compiler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A point of a {@link FlowGraph}. A place is a local's slot, or one of the negative numbers. */
final class Step {
  /** A payee, a cell, a row, a timer or another service. */
  static final int PAID = -1;

  static final int REFUNDED = -2;
  static final int RESULT = -3;

  /** Out of the routine's reach. */
  static final int AWAY = -4;

  static final int FIRST_TEMPORARY = -5;

  sealed interface Action {}

  record Pass() implements Action {}

  /** Does what only an abort would undo. */
  record Change() implements Action {}

  /** Takes up tokens that the service has kept. */
  record Take(Moves.Origin origin, int to) implements Action {}

  /** Moves a place's tokens, or a part of them, to any of some others. */
  record Move(int from, String name, List<Integer> to, boolean isWhole) implements Action {}

  /**
   * Pays all of a place to the caller. That is a change, unless it is the caller's own stack.
   *
   * @param isSure false if the payee may be another
   */
  record GiveBack(int from, String name, boolean isSure) implements Action {}

  /** Gives a place's tokens another home than the caller, who gets them if no one else does. */
  record Rehome(int place) implements Action {}

  record Clear(List<Integer> places) implements Action {}

  /** Counts a stack, for more than to abort. */
  record Count(int stack, int to) implements Action {}

  /** Is reached only if a number is 0 or less. */
  record Zero(int number) implements Action {}

  /** A method, and which of its parameters are given the caller's address. */
  record Callee(int method, List<Callers.Whose> callers) {}

  record Call(Callee callee, List<Integer> arguments, int to) implements Action {}

  /** Sets a timer. The steps after it take the arguments away. */
  record Timer(Callee callee, List<Integer> arguments) implements Action {}

  /**
   * Starts one of two ways.
   *
   * @param meeting where the other way joins this one, if it can
   * @param exits whether this way never comes to the meeting
   * @param owesNothing the places of which the other way would take 0 tokens
   */
  record Branch(
      int at,
      Step other,
      @Nullable Step meeting,
      Cause cause,
      boolean exits,
      IntPredicate owesNothing)
      implements Action {
    boolean isShortfall() {
      return cause == Cause.SHORTFALL;
    }
  }

  /** What chooses a branch's way. */
  enum Cause {
    /** A condition that no stack in this routine can sway. */
    CONDITION,
    /** Any other condition, or a failure. */
    ANYTHING,
    /** A split or a timer cannot be made. */
    SHORTFALL
  }

  record Return(int at) implements Action {}

  enum Share {
    NONE,
    PART,
    ALL
  }

  /** The most of a place's tokens that any path pays, and what the source calls the place. */
  record Use(Share share, String name) {
    static final Use NONE = new Use(Share.NONE, "");

    boolean exceeds(Use other) {
      return share.compareTo(other.share) > 0;
    }

    Use or(Use other) {
      return other.exceeds(this) ? other : this;
    }
  }

  final Action action;
  final List<Step> next;

  private Map<Integer, Use> uses = Map.of();
  private Map<Integer, Use> usesInLastTurn = Map.of();

  Step(Action action, List<Step> next) {
    this.action = action;
    this.next = new ArrayList<>(next);
  }

  /** What is paid from here on of the tokens that are now in a place. */
  Use use(int place, boolean isLastTurn) {
    return (isLastTurn ? usesInLastTurn : uses).getOrDefault(place, Use.NONE);
  }

  /**
   * Whether some path from here pays, or sets aside to be paid, tokens that are now in a place,
   * before it comes to a later step.
   */
  boolean paysBefore(Step meeting, int place, boolean countsGivingBack) {
    record Visit(Step step, int place) {}
    Set<Visit> seen = new HashSet<>();
    Deque<Visit> open = new ArrayDeque<>(List.of(new Visit(this, place)));
    while (!open.isEmpty()) {
      Visit visit = open.remove();
      int at = visit.place();
      if (visit.step().equals(meeting)) {
        if (at != place && meeting.use(at, false).share() != Share.NONE) {
          return true;
        }
      } else if (seen.add(visit)) {
        for (int to : visit.step().placesAfter(at, countsGivingBack)) {
          if (to == PAID) {
            return true;
          }
          visit.step().next.forEach(it -> open.add(new Visit(it, to)));
        }
      }
    }
    return false;
  }

  private List<Integer> placesAfter(int place, boolean countsGivingBack) {
    return switch (action) {
      case Clear it when it.places().contains(place) -> List.of();
      case Call it when it.arguments().contains(place) -> List.of(PAID);
      case Rehome it when it.place() == place -> List.of(PAID);
      case GiveBack it when it.from() == place ->
          countsGivingBack || !it.isSure() ? List.of(PAID) : List.of();
      case Move it when it.from() == place ->
          Stream.concat(it.to().stream(), it.isWhole() ? Stream.empty() : Stream.of(place))
              .filter(to -> to != REFUNDED)
              .toList();
      default -> List.of(place);
    };
  }

  /** The first round, in which nothing is known yet of any loop's next turn. */
  void findUsesInLastTurn() {
    findUses();
    usesInLastTurn = uses;
  }

  /** Works them out from those of the next steps, and returns whether any has grown. */
  boolean findUses() {
    Map<Integer, Use> found = new HashMap<>();
    next.forEach(it -> it.uses.forEach((place, use) -> found.merge(place, use, Use::or)));
    if (action instanceof Clear it) {
      it.places().forEach(found::remove);
    } else if (action instanceof Call it) {
      it.arguments().forEach(place -> found.put(place, new Use(Share.ALL, "")));
    } else if (action instanceof GiveBack it) {
      found.put(it.from(), new Use(Share.ALL, it.name()));
    } else if (action instanceof Move it) {
      if (it.isWhole()) {
        found.remove(it.from());
      }
      for (int to : it.to()) {
        Share share =
            to == PAID || to == RESULT ? Share.ALL : found.getOrDefault(to, Use.NONE).share();
        if (share != Share.NONE) {
          found.merge(it.from(), new Use(it.isWhole() ? share : Share.PART, it.name()), Use::or);
        }
      }
    }
    boolean hasGrown =
        found.entrySet().stream().anyMatch(it -> it.getValue().exceeds(use(it.getKey(), false)));
    uses = found;
    return hasGrown;
  }
}
