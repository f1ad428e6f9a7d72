package tollgate.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.machine.primitive.Meter;
import tollgate.machine.primitive.Operands;
import tollgate.machine.value.Value;

/**
 * Whose share of a {@link Pool} may be leaving, the likeliest first.
 *
 * @param lookedUp those whom the activation looked up in a map, as it would in its books
 * @param named the others that it has to do with
 * @param owed what its books leave to each party after this split, if it has books
 */
record Parties(List<Hash> lookedUp, List<Hash> named, Map<Hash, Long> owed) {
  /** An address that was looked up in a map, and what came of it. */
  record LookUp(Value.MapOf map, Hash key, Value found) {}

  /**
   * Reads them off an activation that is splitting off an amount.
   *
   * @param purses those behind its run
   */
  static Parties of(
      List<LookUp> lookUps, Value[] frame, List<Hash> purses, long amount, Meter meter) {
    meter.charge(frame.length);
    List<Hash> inFrame = new ArrayList<>();
    for (Value value : frame) {
      if (value != null && Operands.isAddress(value)) {
        inFrame.add(Operands.address(value));
      }
    }
    // One that is both is the caller, who takes out a share of their own more often than another's.
    List<Hash> named = new ArrayList<>(purses.stream().filter(inFrame::contains).toList());
    named.addAll(inFrame);
    named.addAll(purses);
    return new Parties(
        lookUps.stream().map(LookUp::key).toList(), named, owedAfter(lookUps, amount, meter));
  }

  /** The books are the first map in which it found a balance that covers the amount. */
  private static Map<Hash, Long> owedAfter(List<LookUp> lookUps, long amount, Meter meter) {
    for (LookUp each : lookUps) {
      if (each.found() instanceof Value.Int balance && balance.value() >= amount) {
        meter.charge(Meter.STEP_TICKS * each.map().size());
        Map<Hash, Long> owed = balancesIn(each.map());
        owed.put(each.key(), balance.value() - amount);
        return owed;
      }
    }
    return Map.of();
  }

  private static Map<Hash, Long> balancesIn(Value.MapOf books) {
    Map<Hash, Long> balances = new HashMap<>();
    Iterator<Value> values = books.values().iterator();
    for (Value key : books.keys()) {
      if (values.next() instanceof Value.Int balance && Operands.isAddress(key)) {
        balances.put(Operands.address(key), Math.max(0, balance.value()));
      }
    }
    return balances;
  }
}
