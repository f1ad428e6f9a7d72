package tollgate.syntax;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process, an expression or a pattern, as written. */
public sealed interface Proc {
  Position at();

  record Nil(Position at) implements Proc {}

  record Bool(Position at, boolean value) implements Proc {}

  record Int(Position at, long value) implements Proc {}

  record BigInt(Position at, BigInteger value) implements Proc {}

  record Text(Position at, String value) implements Proc {}

  record Uri(Position at, String value) implements Proc {}

  record Var(Position at, String name) implements Proc {}

  record Wildcard(Position at) implements Proc {}

  /** {@code =x} or {@code =*x}: in a pattern, the value of an outer variable. */
  record VarRef(Position at, String name) implements Proc {}

  /** {@code Int}, {@code String} and so on, in a pattern. */
  record SimpleType(Position at, String name) implements Proc {}

  /** {@code @x: Stack}: a pattern for a message's field, with the field's sort. */
  record Sorted(Position at, Proc pattern, SortName sort) implements Proc {}

  /** {@code Nat}, {@code Proc<cost>} or {@code Name<toll>}. */
  record SortName(String name, long cost) {}

  /** A list, tuple, set or map. A map's elements are its keys and values in turn. */
  record Collection(Position at, Kind kind, List<Proc> elements, @Nullable Proc rest)
      implements Proc {
    public enum Kind {
      LIST,
      TUPLE,
      SET,
      MAP
    }
  }

  record Not(Position at, Proc operand) implements Proc {}

  record Negate(Position at, Proc operand) implements Proc {}

  /** {@code ~pattern} */
  record Complement(Position at, Proc pattern) implements Proc {}

  record Binary(Position at, Operator operator, Proc left, Proc right) implements Proc {}

  record Method(Position at, Proc target, String name, List<Proc> arguments) implements Proc {}

  /** One of Tollgate's built-in operations, such as {@code now()} or {@code draw(purse, 5)}. */
  record Call(Position at, String name, List<Proc> arguments) implements Proc {}

  /** {@code *name} */
  record Drop(Position at, Name name) implements Proc {}

  record Par(Position at, List<Proc> parts) implements Proc {}

  /** A send, which {@code at time} makes a timer. */
  record Send(Position at, Name channel, boolean persistent, List<Proc> data, @Nullable Proc time)
      implements Proc {}

  /** {@code channel!?(data); then} */
  record SyncSend(Position at, Name channel, List<Proc> data, Proc then) implements Proc {}

  /** A join. A contract is a repeated one, and {@code for (a; b)} is two, nested. */
  record Receive(Position at, List<Bind> binds, Proc body, @Nullable Deadline deadline)
      implements Proc {}

  /** {@code until time else { otherwise }} */
  record Deadline(Proc time, Proc otherwise) {}

  record Select(Position at, List<Receive> branches) implements Proc {}

  record Match(Position at, Proc target, List<Case> cases) implements Proc {}

  record Case(Proc pattern, Proc body) {}

  record If(Position at, Proc condition, Proc then, Proc otherwise) implements Proc {}

  record New(Position at, List<Fresh> names, Proc body) implements Proc {}

  record Fresh(Position at, String name, @Nullable String uri) {}

  record Bundle(Position at, boolean canRead, boolean canWrite, Proc body) implements Proc {}

  /** Concurrent declarations. Sequential ones are nested. */
  record Let(Position at, List<Declaration> declarations, Proc body) implements Proc {}

  record Declaration(Bind.Formals formals, List<Proc> values) {}

  /** {@code {% body %}[payer]}, {@code [payer -o bodyPayer]} or {@code [stack] else otherwise}. */
  record Signed(
      Position at, Proc body, Proc payer, @Nullable Proc bodyPayer, @Nullable Proc otherwise)
      implements Proc {}

  /** {@code ()}, the end of a stack literal. */
  record EmptyStack(Position at) implements Proc {}

  /** {@code #P} */
  record ProgramLock(Position at, String program) implements Proc {}

  record Try(Position at, Proc body, Proc otherwise) implements Proc {}

  /** {@code split stack at amount into part, rest { then } else { otherwise }} */
  record Split(Position at, Var stack, Proc amount, Var part, Var rest, Proc then, Proc otherwise)
      implements Proc {}

  /** {@code publish name as "label"} */
  record Publish(Position at, Var name, Label label) implements Proc {}

  /** {@code upgradable<toll> contract c(x) keeps a, b = { ... }} */
  record Upgradable(Position at, long toll, Receive contract, List<Var> kept) implements Proc {}

  /** {@code upgrade contract c(x) keeps a, b = { ... }} */
  record Upgrade(Position at, Receive contract, List<Var> kept) implements Proc {}
}
