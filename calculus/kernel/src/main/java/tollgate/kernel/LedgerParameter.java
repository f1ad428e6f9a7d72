package tollgate.kernel;

import java.util.Optional;

/**
 * The parameters of sort {@code Nat} with which a program booked room under rules 3. The ledger no
 * longer reads them. A client passes 0 for one that its user left out, so such programs run as
 * ever.
 */
public enum LedgerParameter {
  ROOM_BYTES,
  FEE_MAX,
  DEPOSIT_MAX;

  public static final Data LEFT_OUT = new Data.Int(0);

  public static Optional<LedgerParameter> of(Header.Parameter parameter) {
    if (parameter.sort() != Sort.Basic.NAT) {
      return Optional.empty();
    }
    return named(parameter.name());
  }

  private static Optional<LedgerParameter> named(String name) {
    return switch (name) {
      case "roomBytes" -> Optional.of(ROOM_BYTES);
      case "feeMax" -> Optional.of(FEE_MAX);
      case "depositMax" -> Optional.of(DEPOSIT_MAX);
      default -> Optional.empty();
    };
  }

  /** Whether an argument of this name may be given to a program that no longer declares it. */
  public static boolean isNamed(String name) {
    return named(name).isPresent();
  }

  public static boolean is(Header.Parameter parameter) {
    return of(parameter).isPresent();
  }
}
