package tollgate.syntax.service;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.syntax.Position;

/** Code in a method or an {@code atomic} block. A statement is a node whose value is {@code ()}. */
public sealed interface Node {
  Position at();

  record Numeral(Position at, BigInteger value) implements Node {}

  record Text(Position at, String value) implements Node {}

  record Bool(Position at, boolean value) implements Node {}

  /** In a pattern, {@code _} binds nothing. */
  record Name(Position at, String text) implements Node {}

  /** A column with no name has the empty one. */
  record Tuple(Position at, List<String> names, List<Node> items) implements Node {}

  record ListOf(Position at, List<Node> items) implements Node {}

  record Unary(Position at, String operator, Node operand) implements Node {}

  record Binary(Position at, String operator, Node left, Node right) implements Node {}

  /** {@code list[index]} */
  record Index(Position at, Node of, Node index) implements Node {}

  /** {@code row.price} or {@code row.0} */
  record Column(Position at, Node of, String name) implements Node {}

  /** {@code receiver.name<asset>(arguments) as speaker} */
  record Call(
      Position at,
      @Nullable Node receiver,
      String name,
      @Nullable Name asset,
      List<Node> arguments,
      @Nullable Node speaker)
      implements Node {}

  /** An argument that bounds a table's keys: {@code under prefix} or {@code after key}. */
  record Bound(Position at, String word, Node key) implements Node {}

  /** {@code attempt else fallback} */
  record Else(Position at, Node attempt, Node fallback) implements Node {}

  /** Its value is its last statement's. */
  record Block(Position at, List<Node> statements) implements Node {}

  record If(Position at, Node condition, Block then, @Nullable Block otherwise) implements Node {}

  record Each(Position at, Node pattern, Node list, Block body) implements Node {}

  /** A pattern is a {@link Name}, or a {@link Tuple} of patterns. */
  record Let(Position at, boolean isVariable, Node pattern, @Nullable TypeName type, Node value)
      implements Node {}

  /** {@code x += 1} is parsed as {@code x = x + 1}. */
  record Assign(Position at, Node target, Node value) implements Node {}

  record Require(Position at, Node condition, @Nullable Node reason) implements Node {}

  record Abort(Position at, Node reason) implements Node {}

  record Return(Position at, @Nullable Node value) implements Node {}

  /** {@code call at time from fuel}, which may abort if {@code try} comes before it. */
  record Timer(Position at, Call call, Node time, @Nullable Node fuel, boolean mayAbort)
      implements Node {}

  /** {@code name!(fields)} */
  record Send(Position at, Name name, List<Node> fields) implements Node {}

  /** Text that did not parse. Its error has been reported. */
  record Broken(Position at) implements Node {}
}
