package tollgate.runtime;

import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.machine.value.Weight;

/**
 * A deployment of a service or an {@code atomic} block, whose demand and {@linkplain #depositUnits
 * deposit} have been debited.
 *
 * @param signer the address under which it publishes
 * @param imports the ids of the services that it imports, which allow what it assumes of them
 * @param intent what was signed, which a service keeps for anyone to read
 */
public record DirectCall(
    Hash id, Instance instance, Hash signer, List<Hash> imports, Bytes intent) {
  /** The room that the payer puts up. What the call does not keep comes back at once. */
  public static long depositUnits(Instance instance, Bytes intent) {
    return instance.directCost().room() + storageUnits(instance, intent);
  }

  /**
   * What a service keeps that its proof does not count: its program, what was signed, and its
   * header's values, with its imports' addresses.
   */
  static long storageUnits(Instance instance, Bytes intent) {
    Header header = instance.program().program().header();
    return instance.program().program().service() == null
        ? 0
        : Weight.unitsOf(instance.program())
            + Tariff.units(
                intent.length() + (long) Hash.BYTES * (header.slots() + header.imports().size()));
  }
}
