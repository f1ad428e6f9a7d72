package tollgate.machine;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Intents;
import tollgate.machine.state.Reserves;
import tollgate.machine.value.Detour;
import tollgate.machine.value.Growth;
import tollgate.machine.value.Profile;
import tollgate.machine.value.Value;
import tollgate.machine.value.Weight;

/**
 * What a deployment could add to the state, as far as that follows from what was signed.
 *
 * @param growth that of its own code, with its arguments
 * @param payees the addresses among its arguments and purses that its root pays
 * @param spareBytes what its payer has chosen to put up for besides, so that its run never waits
 * @param intentBytes the size of what was signed, if that may be kept
 * @param wayOutUnits the room that it buys for calls to it in a full ledger: see {@link WayOut}
 */
public record Need(
    Instance instance,
    Profile profile,
    Growth growth,
    List<Hash> payees,
    long spareBytes,
    int intentBytes,
    long wayOutUnits) {
  private static final Gate TAKES_SPARE_BYTES = Gate.since(5);

  /** A small message that waits in a join, such as a vote. */
  private static final int JOINED_UNITS = 3;

  private static final int SMALL_ROOT_BYTES_MAX = 1024;

  public static Need of(
      Instance instance, Profile profile, Edition edition, Supplier<Bytes> intent) {
    long valueBytes = profile.rootBytes() > 0 ? largestArgumentOf(instance) : 0;
    Growth growth = profile.growth().or(new Growth(0, 0, valueBytes));
    return new Need(
        instance,
        profile,
        growth,
        payeesOf(instance, profile),
        edition.has(TAKES_SPARE_BYTES) ? bytesIn("spareBytes", instance) : 0,
        profile.mayStay() && edition.has(Intents.ARE_KEPT) ? intent.get().length() : 0,
        edition.has(Reserves.ARE_PAID_FOR) ? wayOutOf(instance, profile) : 0);
  }

  private static long wayOutOf(Instance instance, Profile profile) {
    return instance.labels().isEmpty()
        ? 0
        : Math.max(Reserves.WAY_OUT_UNITS, (long) JOINED_UNITS * profile.joinedBinds())
            + Tariff.units(bytesIn("wayOutBytes", instance));
  }

  /**
   * The deposit to take at acceptance.
   *
   * @param imports the growth of each name that it imports
   * @param isNew whether paying an address would open a purse
   */
  public Deposit deposit(Tariff tariff, List<Growth> imports, Predicate<Hash> isNew) {
    Growth all = growth;
    for (Growth imported : imports) {
      all = all.or(imported);
    }
    long bytes = profile.rootBytes() + profile.rootCopies() * growth.valueBytes();
    long forProgram =
        profile.mayStay()
            ? Weight.unitsOf(instance.program()) + Intents.unitsOf(intentBytes) + wayOutUnits
            : 0;
    long units =
        forProgram
            + Tariff.units(spareBytes)
            + (bytes == 0 ? 0 : Tariff.units(bytes + all.bytesIn(instance.bound())));
    for (Hash payee : payees) {
      units += isNew.test(payee) ? 1 : 0;
    }
    return new Deposit(
        units, tariff.tokensFor(units), tariff.tokensFor(forProgram), wayOutUnits, all, null);
  }

  /**
   * Whether a deployment is within its limit with so many bytes in use. What is open must be able
   * to finish, so one that may be a way out has none.
   *
   * @param mayStay whether it can leave code of its own behind
   */
  public static boolean fits(
      Instance instance, boolean mayStay, Deposit deposit, long usedBytes, Tariff tariff) {
    if (deposit.units() == 0 || mayBeAWayOut(instance, mayStay)) {
      return true;
    }
    long limitBytes = isCall(instance) ? tariff.capacityBytes() : tariff.nearlyFullBytes();
    return deposit.units() <= (limitBytes - usedBytes) / Tariff.UNIT_BYTES;
  }

  /** Whether it is a call that brings no money and leaves no code, as a close or a claim is. */
  public static boolean mayBeAWayOut(Instance instance, boolean mayStay) {
    return isCall(instance) && !mayStay && instance.program().program().header().draws().isEmpty();
  }

  /** The units to set aside when a plain deployment is accepted. */
  public static long roomOf(Instance instance, Deposit deposit) {
    return Math.max(deposit.units(), unitsOfLargeRoot(instance))
        + (instance.labels().isEmpty() || deposit.wayOutUnits() > 0 ? 0 : Reserves.WAY_OUT_UNITS);
  }

  /**
   * A root that its cut cannot finish is stored with its arguments. A small one needs no room, or a
   * full ledger would take no payment.
   */
  private static long unitsOfLargeRoot(Instance instance) {
    long bytes = 0;
    for (Data argument : instance.arguments()) {
      bytes += Weight.of(Value.of(argument));
    }
    return bytes <= SMALL_ROOT_BYTES_MAX ? 0 : Tariff.units(bytes + SMALL_ROOT_BYTES_MAX);
  }

  private static boolean isCall(Instance instance) {
    Header header = instance.program().program().header();
    boolean isDirect = instance.program().program().direct() != null;
    return (isDirect || !header.imports().isEmpty()) && header.publications().isEmpty();
  }

  /** About the most work that a part of its own code may do. */
  long ticksOf(Detour detour) {
    long loopSteps =
        switch (detour.loop()) {
          case NONE -> 0;
          case PROVED -> instance.bound();
          case FUNDED ->
              instance.demand().stream()
                  .mapToLong(claim -> Math.min(claim.amount(), Integer.MAX_VALUE))
                  .sum();
        };
    long valueBytes = detour.largeUses() == 0 ? 0 : largestArgumentOf(instance);
    return detour.ticks(loopSteps, valueBytes);
  }

  private static long largestArgumentOf(Instance instance) {
    long bytes = 0;
    for (Data argument : instance.arguments()) {
      bytes = Math.max(bytes, Weight.of(Value.of(argument)));
    }
    return bytes;
  }

  private static long bytesIn(String parameter, Instance instance) {
    List<Header.Parameter> parameters = instance.program().program().header().parameters();
    for (int i = 0; i < parameters.size(); i++) {
      if (parameters.get(i).name().equals(parameter)
          && instance.arguments().get(i) instanceof Data.Int(long bytes)) {
        return Math.clamp(bytes, 0, Tariff.CAPACITY_BYTES_MAX);
      }
    }
    return 0;
  }

  private static List<Hash> payeesOf(Instance instance, Profile profile) {
    if (profile.payees().isEmpty()) {
      return List.of();
    }
    Header header = instance.program().program().header();
    List<Hash> payees = new ArrayList<>(2);
    BitSet slots = profile.payees();
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      if (slot >= header.inputs()) {
        payees.add(instance.purses().get(slot - header.inputs()));
      } else if (slot < header.parameters().size()
          && instance.arguments().get(slot) instanceof Data.Blob address
          && address.size() == Hash.BYTES) {
        payees.add(Hash.read(address.value().array(), 0));
      }
    }
    return payees;
  }
}
