package tollgate.kernel.service;

/**
 * What a {@link Term.Apply} can do. No operand holds a stack, but for the {@link #places} and a
 * tuple's fields. One that takes an address or an asset fails unless it gets 32 bytes. One that
 * would take a stack from a frozen home, or bring one to a frozen address, fails too. Constants may
 * only be appended, since their order is their encoding.
 */
public enum Primitive {
  /** Exact. They fail if the result needs over {@link ServiceLimits#NUMBER_BITS}. */
  ADD(2),
  SUBTRACT(2),
  MULTIPLY(2),
  /** They round toward 0, and fail on 0. */
  DIVIDE(2),
  REMAINDER(2),
  NEGATE(1),
  MIN(2),
  MAX(2),

  /** Two values of one shape, in the order of a table's keys. Lists go item by item. */
  LESS(2),
  LESS_OR_EQUAL(2),
  GREATER(2),
  GREATER_OR_EQUAL(2),
  EQUAL(2),
  NOT_EQUAL(2),
  NOT(1),

  TUPLE(Primitive.ANY_ARITY),
  /** One or more items of one shape. */
  LIST(Primitive.ANY_ARITY),
  /** Of two texts, byte strings or lists. */
  CONCAT(2),
  /** The items of a list, or the bytes of a byte string or of a text in UTF-8. */
  LENGTH(1),
  /** An item of a list, or a byte from 0 to 255. It fails if there is none. */
  NTH(2),
  /** Of a list or a byte string, from one index up to another. Both are clamped to its length. */
  SLICE(3),
  /** Whether a list has an item. */
  CONTAINS(2),
  /** The encoding of the value as {@code Data}. */
  TO_BYTE_ARRAY(1),
  TO_UTF8_BYTES(1),
  /** A number in decimal, a Bool, a byte string in lower-case hex, or a text as it is. */
  TO_TEXT(1),

  SHA_256(1),
  KECCAK_256(1),
  BLAKE2B_256(1),
  /** Bytes of data, signature and public key, to a Bool. */
  VERIFY_ED25519(3),
  VERIFY_SECP256K1(3),

  /** The time in ms of the cut that runs this call. */
  NOW(0),
  HEIGHT(0),
  /** Whoever made this very call. Not in a view, nor in what an entry, a timer or the end runs. */
  CALLER(0),
  /** The service's address. */
  SELF(0),
  /** When the service ends. Only in one that does. */
  ENDS_AT(0),
  /** Moves that to a time, held between 0 and the latest end. */
  END_AT(1),
  /** Records an event: an address whose stream shows it too, and a value. */
  EMIT(2),
  /** Records an event for no one in particular. */
  ANNOUNCE(1),

  COUNT(1, 1),
  /** It fails if the stack is empty. */
  HOME(1, 1),
  ASSET(1, 1),
  /** Gives the stack, and leaves its place empty. */
  MOVE(1, 1),
  /** Gives so many of a stack, with its home. It fails if it has fewer, or they are negative. */
  SPLIT(2, 1),
  /** Empties two places in turn, and gives one stack with that home. It fails if assets differ. */
  JOIN(3, 2),
  /** Empties a place, and gives its stack with that home. */
  REHOME(2, 1),
  /** Empties a place into the balance of an address. */
  DEPOSIT(2, 1),

  /** Gives all of an asset that earlier cuts paid to the service, with the service as its home. */
  COLLECT(1),
  /** Gives so many new units of an {@link #ISSUED} asset. It fails past the greatest supply. */
  MINT(2),
  /** Empties a place. It fails unless this service issues its asset. */
  BURN(1, 1),
  /** An {@link #ISSUED} asset that is freezable, an address and a Bool. */
  FREEZE(3),

  /**
   * Pays the heir of a service that has gone all of an asset that earlier cuts paid to its address,
   * and gives that address. After the asset it takes what that address is the hash of, so anyone
   * may: the service's id, the height of its birth, and its heir. It fails unless that height is
   * past, no service has that id, and neither address is frozen.
   */
  ESTATE(4),
  /** The address under which the service is published. */
  PUBLISHER(0),
  /**
   * Posts a program that replaces this one once the notice has passed, in place of any posted
   * before. No bytes post none. It aborts unless the caller is the admin, and the program checks
   * and is a {@link Succession} of this one.
   */
  UPGRADE(1),
  /** The id of one of the service's own assets. Its operand is that one's index, as a literal. */
  ISSUED(1);

  public static final int ANY_ARITY = -1;

  private final int arity;
  private final int places;

  Primitive(int arity) {
    this(arity, 0);
  }

  Primitive(int arity, int places) {
    this.arity = arity;
    this.places = places;
  }

  public int arity() {
    return arity;
  }

  /**
   * How many of its first operands are each a {@link Term.Place} that holds a stack. It looks at
   * them once the others are evaluated, and leaves them as they are if it fails.
   */
  public int places() {
    return places;
  }
}
