package tollgate.kernel;

import java.util.Optional;

/**
 * The parameters of sort {@code Nat} that speak to the ledger, and are signed like any other. A
 * program that lacks one is taken to have 0, which asks for nothing and agrees to nothing. So a
 * client may pass 0 for one that its user left out.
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
    return switch (parameter.name()) {
      case "roomBytes" -> Optional.of(ROOM_BYTES);
      case "feeMax" -> Optional.of(FEE_MAX);
      case "depositMax" -> Optional.of(DEPOSIT_MAX);
      default -> Optional.empty();
    };
  }

  public static boolean is(Header.Parameter parameter) {
    return of(parameter).isPresent();
  }
}
