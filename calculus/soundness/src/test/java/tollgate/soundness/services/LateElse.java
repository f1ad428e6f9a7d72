package tollgate.soundness.services;

import java.util.List;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.kernel.service.OwedElse;

/** What a timer remembers in case the end comes first: its place, and that routine's frame. */
record LateElse(OwedElse place, List<Object> slots, Hash caller) {
  boolean runs() {
    List<Object> locals = IntStream.of(place.locals()).mapToObj(slots::get).toList();
    return locals.stream().noneMatch(Values.Coins.class::isInstance)
        && (place.onlyTells() || (place.renews() && !place.skipsCode()));
  }
}
