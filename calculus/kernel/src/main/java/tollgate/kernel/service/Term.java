package tollgate.kernel.service;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Position;

/**
 * A statement or an expression: a statement is a term whose value is {@code ()}. Operands are
 * evaluated from left to right, and then the term pays its steps and acts. Each term that is
 * evaluated takes {@link Prices#TERM_TICKS}, and only what is stated here besides. {@code at} is a
 * {@link Position}.
 *
 * <p>A term with an {@code otherwise} can <b>fail</b>. It has then paid its steps and changed
 * nothing, and its value is that of {@code otherwise}. If that is null, the call aborts. An
 * operand's failure is not the term's.
 */
public sealed interface Term {
  Term UNIT = new Block(List.of());

  /** A value that the deployment fixes, so that a signer can be shown it. */
  sealed interface Given extends Term {}

  /**
   * What can be assigned. As a term it gives its value, unless it is a stack: those stand only
   * among a primitive's {@link Primitive#places}.
   */
  sealed interface Place extends Term {}

  /** A Bool, an Int, a text or a blob. */
  record Literal(Data value) implements Given {}

  /** A number that does not fit 64 bits. */
  record WideLiteral(BigInteger value) implements Term {}

  /** An argument of the deployment that brought this code, or the value of one of its formulas. */
  record Input(int index) implements Given {}

  /** The address of one of that deployment's purses, but not of the first, which pays. */
  record Purse(int index) implements Given {}

  record Local(int slot) implements Place {}

  record Cell(int index) implements Place {}

  /** Evaluates each term, and gives the last one's value, or {@code ()} if it has none. */
  record Block(List<Term> terms) implements Term {}

  /** Binds locals until the end of its block. It stands only directly in a block. */
  record Let(Binder binder, Term value) implements Term {}

  /**
   * {@link Prices#ASSIGN}. For a cell it takes {@link Prices#valueTicks}, and aborts unless the
   * value fits. A local is not tested: unless it is a number, a Bool or a stack, it must be a
   * parameter or have been bound to a {@link Fit}, and the value must be a {@code Fit} to the same
   * type.
   */
  record Assign(int at, Place place, Term value) implements Term {}

  /**
   * Gives the value, and fails unless it fits: {@link Prices#valueTicks}. With a stack in the type
   * it has no {@code otherwise}.
   */
  record Fit(int at, Type type, Term value, @Nullable Term otherwise) implements Term {}

  /** A type's blank, as in a new {@link Field cell}, such as an empty list or stack. */
  record Blank(Type type) implements Term {}

  /** One field of a tuple that holds no stack. */
  record Select(Term tuple, int index) implements Term {}

  /** {@link Prices#BRANCH}. It also stands for {@code and}, {@code or} and {@code require}. */
  record If(int at, Term condition, Term then, Term otherwise) implements Term {}

  /**
   * Runs the body for each item: {@link Prices#TURN} each. It aborts at once if the list has more
   * than {@code limit}. In an entry, a loop over an {@link Input} that is in no other loop is
   * priced by the argument's length.
   *
   * @param collects whether its value is the list of the body's values, and not {@code ()}
   */
  record Each(int at, Term list, int limit, Binder binder, Term body, boolean collects)
      implements Term {}

  /** Ends the routine with a result. */
  record Return(int at, Term value) implements Term {}

  /** Aborts the call with a text: {@link Prices#valueTicks}. */
  record Abort(int at, Term text) implements Term {}

  /** {@link Prices#steps}, {@link Prices#room} and {@link Prices#ticks}. */
  record Apply(int at, Primitive op, List<Term> operands, @Nullable Term otherwise)
      implements Term {}

  /**
   * Writes a row: {@link Prices#ROW}, {@link Prices#rowTicks}, and {@link Prices#rowRoom} if it is
   * new. It aborts unless the key and the value fit.
   */
  record Put(int at, int table, Term key, Term value) implements Term {}

  /**
   * Looks for one key: {@link Prices#ROW} and {@link Prices#rowTicks}. A key that does not fit has
   * no row.
   */
  record Lookup(int at, Lookup.Mode mode, int table, Term key, @Nullable Term otherwise)
      implements Term {
    /** Their order is their encoding. */
    public enum Mode {
      /** The value, with a count for each stack. It fails if there is no row. */
      GET,
      /** The value with its stacks, and the row is removed. It fails if there is none. */
      TAKE,
      /** Whether there is a row. */
      HAS,
      /** Removes the row, if there is one, and gives {@code ()}. */
      REMOVE
    }
  }

  /**
   * Reads rows in order, as pairs of key and value: {@link Prices#ROW} and {@link Prices#rowTicks}
   * for each row that it gives, and once if it gives none.
   *
   * @param limit the most rows, which is 1 unless the mode is {@code ROWS}
   * @param under the first fields of a key that is a tuple. If one does not fit there is no row
   * @param after a whole key that all the rows are above. It aborts unless this fits
   */
  record Scan(
      int at,
      Scan.Mode mode,
      int table,
      int limit,
      List<Term> under,
      @Nullable Term after,
      @Nullable Term otherwise)
      implements Term {
    /** Their order is their encoding. */
    public enum Mode {
      /** One pair, with a count for each stack. It fails if there is none. */
      FIRST,
      /** One pair with its stacks, and the row is removed. It fails if there is none. */
      TAKE_FIRST,
      /** A list of pairs, with a count for each stack. */
      ROWS
    }
  }

  /** Runs an earlier {@link Routine} of this service, for the same caller. */
  record Call(int at, int method, List<Term> arguments) implements Term {}

  /**
   * Runs a {@link Routine} of an imported service: {@link Prices#INVOKE_TICKS}. It aborts if that
   * has ended. Each stack in the result takes the caller as its home, for {@link Prices#HOME_ROOM}.
   *
   * @param service an index into {@link Direct#imports}
   * @param method an index into the signatures assumed of it
   * @param purse the caller, which is not the payer. {@link #NO_PURSE} in a service, which is the
   *     caller itself, and may be so in a block that calls a view
   * @param estate if not null, the method sees this as its caller, though stacks in the result
   *     still come to the real one. It is a {@link Primitive#ESTATE} with no {@code otherwise},
   *     whose heir is the real caller or another such term. It is evaluated after the arguments
   */
  record Invoke(
      int at, int service, int method, int purse, List<Term> arguments, @Nullable Term estate)
      implements Term {
    public static final int NO_PURSE = -1;

    public Invoke(int at, int service, int method, int purse, List<Term> arguments) {
      this(at, service, method, purse, arguments, null);
    }
  }

  /**
   * An imported service's address: {@link Prices#INVOKE_TICKS}. A service knows those of its
   * imports from its birth, which aborts if one has ended. A block aborts as an {@link Invoke}
   * would.
   */
  record AddressOf(int at, int service) implements Term {}

  /**
   * Sends a message on an imported plain name, once the call has committed: {@link Prices#SEND} and
   * {@link Prices#letter}. It fails if the name has retired or cannot take the message now.
   *
   * @param name an index into the header's imports, whose type has a shape of this arity
   * @param fields a {@link Place} for each stack of that shape, which is emptied
   */
  record Send(int at, int name, List<Term> fields, @Nullable Term otherwise) implements Term {}

  /**
   * Sets a timer, which holds its method's steps and room: {@link Prices#timer}. It aborts unless
   * the arguments fit, and fails if the time is past the latest end or is no Int. The method has no
   * caller, and its result is dropped.
   *
   * @param fuel null if this call pays, and then the method is an earlier one. Otherwise a stack of
   *     tokens that pays the method's steps and all the room, and it fails if that has too few
   */
  record Schedule(
      int at,
      int method,
      List<Term> arguments,
      Term timeMs,
      @Nullable Place fuel,
      @Nullable Term otherwise)
      implements Term {}
}
