package tollgate.kernel;

/**
 * The primitives. They mean what they do in Rholang, and fault on operands of another type, on
 * overflow and on a result past the limits. The checker's reasoning about sizes relies on exactly
 * what is written here. Constants may only be appended, since their order is their encoding.
 */
public enum Op {
  /** Ints only: the prover writes Rholang's {@code +} and {@code -} on sets and maps as methods. */
  ADD(2),
  SUBTRACT(2),
  MULTIPLY(2),
  DIVIDE(2),
  REMAINDER(2),
  NEGATE(1),

  /** Two Ints, two texts or two Bools. */
  LESS(2),
  LESS_OR_EQUAL(2),
  GREATER(2),
  GREATER_OR_EQUAL(2),
  /** Any two values. */
  EQUAL(2),
  NOT_EQUAL(2),
  NOT(1),
  /** Bools. The second operand is evaluated only if the first does not decide. */
  AND(2),
  OR(2),

  LIST(Op.ANY_ARITY),
  TUPLE(Op.ANY_ARITY),
  SET(Op.ANY_ARITY),
  /** Keys and values alternate. */
  MAP(Op.ANY_ARITY),

  /** {@code ++} on two texts, blobs, lists, sets or maps. */
  CONCAT(2, Work.BULK),
  /** {@code text %% map}. */
  INTERPOLATE(2, Work.BULK),
  /** {@code length} and {@code size}: the {@link Data#size} of a text, blob or collection. */
  LENGTH(1),
  /** An item of a list or tuple, or a byte of a blob. */
  NTH(2),
  /** Of a text, blob or list, from one index up to another. Both are clamped to its length. */
  SLICE(3, Work.BULK),
  /** The first so many items of a list. */
  TAKE(2, Work.BULK),
  /** Of a set, or of a map's keys. */
  CONTAINS(2),
  /** A map's value, or Nil. */
  GET(2),
  GET_OR_ELSE(3),
  /** A map's {@code set}. */
  PUT(3, Work.BULK),
  /** A set's {@code add}. */
  INSERT(2, Work.BULK),
  /** From a set or map. */
  DELETE(2, Work.BULK),
  /** Of two sets or two maps. */
  UNION(2, Work.BULK),
  /** {@code diff} and {@code --}, of two sets or two maps. */
  DIFF(2, Work.BULK),
  /** The set of a map's keys. */
  KEYS(1, Work.BULK),
  /** Of a list, tuple, set or map; a map gives pairs. */
  TO_LIST(1, Work.BULK),
  TO_SET(1, Work.BULK),
  TO_MAP(1, Work.BULK),
  /** The canonical bytes of any value. */
  TO_BYTE_ARRAY(1, Work.BULK),
  HEX_TO_BYTES(1, Work.BULK),
  BYTES_TO_HEX(1, Work.BULK),
  TO_UTF8_BYTES(1, Work.BULK),
  /** A value as it is printed; a text stays as it is. */
  TO_TEXT(1, Work.BULK),

  /** {@code bundle}, {@code bundle+}, {@code bundle-} and {@code bundle0}. Rights only shrink. */
  BUNDLE(1),
  BUNDLE_SEND(1),
  BUNDLE_RECEIVE(1),
  BUNDLE_NONE(1),

  /** A stack of no tokens. */
  STACK_EMPTY(0),
  /** The tokens in a stack, as an Int. Its operand is a variable, which it does not move. */
  STACK_COUNT(1),
  /** Two stacks as one. */
  STACK_JOIN(2),
  /** A stack whose tokens all have the given address as their home. */
  STACK_REHOME(2),

  /** Of a blob. */
  SHA_256(1, Work.BULK),
  KECCAK_256(1, Work.BULK),
  BLAKE2B_256(1, Work.BULK),
  /** Blobs of data, signature and public key, to a Bool. */
  VERIFY_ED25519(3, Work.SIGNATURE),
  VERIFY_SECP256K1(3, Work.SIGNATURE),

  /** A send-only name of the plain type. What is sent there is printed by the send itself. */
  STDOUT(0),
  STDERR(0),
  /**
   * The time in ms of the cut that accepted the deployment, or fired the timer, behind this run.
   */
  NOW(0),
  /** The height of that cut. */
  HEIGHT(0),
  /** The address of the signer of the deployment that wrote this code. */
  DEPLOYER(0),
  /** An unforgeable name of the plain type that all of that signer's deployments share. */
  DEPLOYER_ID(0),
  /** The id of that deployment, as a blob. */
  DEPLOYMENT_ID(0),
  /** The list of the addresses of all who signed that deployment. */
  SIGNERS(0),
  /**
   * The {@link #DEPLOYER} behind the call that this activation took. In an activation that took
   * none, its own {@link #DEPLOYER}.
   */
  CALLER(0),
  /** Stores a value in the registry, as an effect of this activation, and gives its fresh Uri. */
  REGISTER(1),
  /** The value registered under a Uri, or Nil. */
  LOOKUP(1),
  /**
   * Runs a view of a service, and gives its result. The operands are the service, as its id or as a
   * pair of publisher and label, the view's name, and a list of arguments. Its steps are one and
   * the view's own. It faults if there is no such view, if that aborts, or if that takes over
   * {@link Steps#VIEW_MAX}. Only from {@link ProgramCodec#VIEWING_VERSION} on.
   */
  VIEW(3);

  /** The arity of a constructor, which takes up to {@link Limits#OPERANDS_MAX} operands. */
  public static final int ANY_ARITY = -1;

  private static final int SIGNATURE_STEPS = 32;

  private enum Work {
    UNIT,
    BULK,
    SIGNATURE
  }

  private final int arity;
  private final Work work;

  Op(int arity) {
    this(arity, Work.UNIT);
  }

  Op(int arity, Work work) {
    this.arity = arity;
    this.work = work;
  }

  public int arity() {
    return arity;
  }

  /** Whether its steps grow with the weight of its operands and result. */
  public boolean isBulk() {
    return work != Work.UNIT;
  }

  /** The steps for its first chunk. */
  int steps() {
    return work == Work.SIGNATURE ? SIGNATURE_STEPS : 1;
  }
}
