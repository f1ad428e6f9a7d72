package tollgate.syntax.service;

import java.math.BigInteger;
import java.util.List;
import tollgate.syntax.Position;

/** A type as it is written. */
public sealed interface TypeName {
  Position at();

  /** {@code Nat}, {@code List<Address, 8>}, or the asset in {@code Stack<money>}. */
  record Named(Position at, String name, List<TypeName> arguments) implements TypeName {}

  /** The limit in {@code String<64>}. */
  record Limit(Position at, BigInteger value) implements TypeName {}

  /** {@code (buyer: Address, Nat)}. A column with no name has the empty one. */
  record Tuple(Position at, List<String> names, List<TypeName> columns) implements TypeName {}
}
