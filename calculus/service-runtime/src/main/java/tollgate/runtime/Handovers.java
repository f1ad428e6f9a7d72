package tollgate.runtime;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;
import tollgate.machine.value.Origins;
import tollgate.runtime.value.Givers;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/**
 * Tells a receipt whose money became whose. Each coin has one leg, from its {@linkplain Givers
 * giver}: a payment if it ends in a balance, and otherwise a rehoming. Rules 6 have a leg for each
 * change of home instead.
 */
final class Handovers {
  /** A leg, and naming its giver in a receipt. A stack's first is part of its movement. */
  private static final int GIVER_TICKS = 60;

  /** A cell, a row or a timer. */
  record Place(Hash service, Bytes key) {}

  /** Copies of the stacks that one receipt's work has left in a place. They hold no money. */
  record Left(Hash deployment, List<Stack> stacks) {}

  private final ServiceCut cut;
  private final Hash deployment;
  private final Consumer<Leg> legs;

  /** Where it has put rehomed stacks, or has taken them from. */
  private Map<Place, List<Stack>> changed = Map.of();

  Handovers(ServiceCut cut, Hash deployment, Consumer<Leg> legs) {
    this.cut = cut;
    this.deployment = deployment;
    this.legs = legs;
  }

  /** Empties two stacks, which may be the same one, into a new one. */
  Stack join(Stack one, Stack other, Hash home) {
    if (!cut.has(Origins.ARE_TRACED)) {
      Hash giver = (one.count() > 0 ? one : other).giverTo(home);
      boolean isOnesGift = other.count() == 0 || Objects.equals(giver, other.giverTo(home));
      long count = giveTo(home, one) + giveTo(home, other);
      return new Stack(one.asset(), count, home, isOnesGift ? giver : null);
    }
    Givers givers = takeGivers(one).followedBy(takeGivers(other));
    Stack joined = new Stack(one.asset(), givers.parts().tokens(), home);
    joined.setGivers(givers);
    return joined;
  }

  /** A stack is about to reach a balance. */
  void pay(Stack stack, Hash payee) {
    Hash giver = stack.giverTo(payee);
    if (stack.isRehomed()) {
      noteEach(Leg.Kind.PAYMENT, stack, payee, 1);
    } else if (giver != null) {
      note(Leg.Kind.PAYMENT, stack, giver, payee, stack.count());
      note(Leg.Kind.REHOME, stack, giver, stack.home(), -stack.count());
    }
  }

  /** A stack is about to be burnt, spent or sent on, as its home's. */
  void useUp(Stack stack) {
    noteEach(Leg.Kind.REHOME, stack, stack.home(), 1);
  }

  /** A value's stacks are about to be emptied into a place. */
  void store(Value value, Hash service, byte[] key) {
    if (value.hasRehomedStack()) {
      List<Stack> copies = new ArrayList<>(1);
      value.forEachStack(stack -> copies.add(stack.copy()));
      change(new Place(service, Bytes.wrap(key)), copies);
    }
  }

  /**
   * Gives the stacks that have come out of a place the givers with which this receipt left them.
   */
  void recall(Value value, Hash service, byte[] key) {
    if (changed.isEmpty() && cut.leftByTurns.isEmpty()) {
      return;
    }
    Place place = new Place(service, Bytes.wrap(key));
    List<Stack> left = changed.containsKey(place) ? changed.get(place) : reopen(place);
    if (left != null) {
      change(place, List.of());
      Iterator<Stack> copies = left.iterator();
      if (copies.hasNext()) {
        value.forEachStack(stack -> stack.setGivers(copies.next().givers()));
      }
    }
  }

  void rollBack() {
    changed = Map.of();
  }

  /** What stays stored has been rehomed, unless another turn of the same receipt takes it up. */
  void settle(boolean mayGoOn) {
    if (changed.isEmpty()) {
      return;
    }
    changed.forEach(
        (place, stacks) -> {
          stacks.forEach(this::useUp);
          if (mayGoOn) {
            cut.leftByTurns.put(place, new Left(deployment, stacks));
          }
        });
  }

  private void change(Place place, List<Stack> stacks) {
    changed = changed.isEmpty() ? new LinkedHashMap<>() : changed;
    changed.put(place, stacks);
  }

  private @Nullable List<Stack> reopen(Place place) {
    Left left = cut.leftByTurns.get(place);
    if (left == null || !left.deployment.equals(deployment)) {
      return left == null ? null : List.of();
    }
    left.stacks.forEach(it -> noteEach(Leg.Kind.REHOME, it, it.home(), -1));
    return left.stacks;
  }

  private void noteEach(Leg.Kind kind, Stack stack, Hash payee, int sign) {
    if (stack.isRehomed()) {
      cut.count(GIVER_TICKS * (stack.givers().parts().runCount() - 1L));
      stack.givers().forEach((giver, count) -> note(kind, stack, giver, payee, sign * count));
    }
  }

  private long giveTo(Hash home, Stack stack) {
    note(Leg.Kind.REHOME, stack, stack.home(), home, stack.count());
    return stack.takeAll();
  }

  private void note(Leg.Kind kind, Stack stack, Hash giver, Hash payee, long count) {
    if (!giver.equals(payee)) {
      legs.accept(new Leg(kind, stack.asset(), giver, payee, count));
    }
  }

  private static Givers takeGivers(Stack stack) {
    Givers givers = stack.givers();
    stack.takeAll();
    return givers;
  }
}
