package tollgate.hostile;

import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import tollgate.kernel.Program;

/** The hostile families of services and {@code atomic} blocks. */
public enum ServiceFamily implements Hostile {
  SERVICE_WIDE_BLOCKS(true, ServiceBloat::wideBlocks),
  SERVICE_DEEP_BLOCKS(true, ServiceBloat::deepBlocks),
  SERVICE_DEEP_LOOPS(true, ServiceBloat::deepLoops),
  SERVICE_DEEP_CALLS(true, ServiceBloat::deepCalls),
  SERVICE_DEEP_TUPLES(true, ServiceBloat::deepTuples),
  SERVICE_DEEP_TYPES(true, ServiceBloat::deepTypes),
  SERVICE_DEEP_BINDERS(true, ServiceBloat::deepBinders),
  SERVICE_JOINED_TYPES(true, ServiceBloat::joinedTypes),
  SERVICE_ACCENTED_TEXTS(true, ServiceBloat::accentedTexts),
  SERVICE_MANY_TABLES(true, ServiceBloat::manyTables),
  SERVICE_MANY_METHODS(true, ServiceBloat::manyMethods),
  SERVICE_COLLIDING_NAMES(true, ServiceBloat::collidingNames),
  SERVICE_MANY_ASSETS(true, ServiceBloat::manyAssets),
  SERVICE_MANY_UPGRADES(true, ServiceBloat::manyUpgrades),
  SERVICE_JUMBLED_POWERS(ServiceJumble::powers),
  SERVICE_JUMBLED_TYPES(ServiceJumble::types),
  SERVICE_JUMBLED_TERMS(ServiceJumble::terms),
  SERVICE_JUMBLED_NUMBERS(ServiceJumble::numbers),
  /** This and the next are refused only at their very end. */
  SERVICE_UNDERFUNDED(false, ServiceBloat::underfunded),
  SERVICE_COPIED_STACK(false, ServiceBloat::copiedStack),
  SERVICE_TOO_DEEP(false, ServiceBloat::tooDeep),
  SERVICE_TOO_MANY_JOINS(false, ServiceBloat::tooManyJoins);

  private final boolean isValid;

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method has no state.
  private final BiFunction<Integer, SplittableRandom, Program> withUnits;

  ServiceFamily(boolean isValid, IntFunction<Program> withUnits) {
    this.isValid = isValid;
    this.withUnits = (units, _) -> withUnits.apply(units);
  }

  ServiceFamily(BiFunction<Integer, SplittableRandom, Program> withUnits) {
    this.isValid = true;
    this.withUnits = withUnits;
  }

  @Override
  public boolean isValid() {
    return isValid;
  }

  @Override
  public byte[] program(int sizeBytes, long seed) {
    return Family.largest(sizeBytes, seed, n -> withUnits.apply(n, new SplittableRandom(seed)));
  }
}
