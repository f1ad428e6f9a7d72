package tollgate.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Type;
import tollgate.machine.value.Weight;
import tollgate.runtime.value.Value;

/**
 * A deployment of a service or an {@code atomic} block, whose demand and {@linkplain #depositUnits
 * deposit} have been debited.
 *
 * @param signer the address under which it publishes
 * @param imports the ids of the services that it imports, which allow what it assumes of them
 * @param intent what was signed, which a service keeps for anyone to read
 * @param inputs the instance's, as its code sees them
 * @param keys present if it changes its signer's keys, or a limited one has signed it
 */
public record DirectCall(
    Hash id,
    Instance instance,
    Hash signer,
    List<Hash> imports,
    Bytes intent,
    List<Value> inputs,
    @Nullable KeyEffect keys) {
  /** Any thread may make one. */
  public DirectCall(Hash id, Instance instance, Hash signer, List<Hash> imports, Bytes intent) {
    this(id, instance, signer, imports, intent, inputsOf(instance), null);
  }

  public DirectCall with(KeyEffect effect) {
    return new DirectCall(id, instance, signer, imports, intent, inputs, effect);
  }

  /** The room that its payer puts up, with that for a larger record of keys. */
  public long depositUnits() {
    return depositUnits(instance, intent)
        + (keys instanceof KeyEffect.Change change ? change.units() : 0);
  }

  private static List<Value> inputsOf(Instance instance) {
    List<Type> types = Scope.directOf(instance.program()).parameters();
    List<Data> given = instance.inputs();
    Value[] inputs = new Value[given.size()];
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = Value.of(given.get(i), i < types.size() ? types.get(i) : Type.INT);
    }
    return List.of(inputs);
  }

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
