package tollgate.kernel.service;

import static tollgate.kernel.Limits.NODE_BYTES;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Frozen;
import tollgate.kernel.Sort;

/**
 * A type, with the greatest size of its values. It is immutable, and knows its size and shape
 * without a walk.
 *
 * <p>The <b>size</b> of a value is 8 bytes for each node, plus its bytes or UTF-8 text, as in
 * {@link Data#weightBytes}. A number past 64 bits has 32 more, and a stack has {@value
 * #STACK_BYTES} in all.
 *
 * <p>As {@link Data}, in an argument, a result or an event, a number is an Int if it fits one, and
 * otherwise a blob of 32 bytes in big-endian two's complement. An address or an asset is a blob of
 * 32 bytes, and the token's are all zero. {@code ()} is the empty tuple.
 */
public final class Type {
  /** Their order is their encoding. */
  public enum Kind {
    /** 64 signed bits. */
    INT,
    /** An Int that is not negative. */
    NAT,
    /** 256 signed bits. */
    WIDE,
    BOOL,
    ADDRESS,
    ASSET,
    /** At most {@link #bound} bytes of UTF-8. */
    TEXT,
    BYTES,
    /** At most {@link #bound} of {@link #item}, which holds no stack. */
    LIST,
    TUPLE,
    /** Its {@link #bound} names its asset. */
    STACK
  }

  public static final int WIDE_BYTES = ServiceLimits.NUMBER_BITS / Byte.SIZE;
  public static final int STACK_BYTES = 2 * NODE_BYTES + 2 * Hash.BYTES;

  /** As a stack's asset: the network's token. */
  public static final int TOKEN = 0;

  /** As a stack's asset: any, as in an assumed signature. No cell has it. */
  public static final int ANY_ASSET = 1;

  /** As a stack's asset: the first parameter. The others follow, and then the service's own. */
  public static final int FIRST_NAMED_ASSET = 2;

  private static final List<Type> NO_PARTS = Frozen.of(new Type[0]);

  public static final Type INT = scalar(Kind.INT, 0);
  public static final Type NAT = scalar(Kind.NAT, 0);
  public static final Type WIDE = scalar(Kind.WIDE, 0);
  public static final Type BOOL = scalar(Kind.BOOL, 0);
  public static final Type ADDRESS = scalar(Kind.ADDRESS, Hash.BYTES);
  public static final Type ASSET = scalar(Kind.ASSET, Hash.BYTES);
  public static final Type UNIT = tuple(List.of());
  public static final Type TOKENS = stack(TOKEN);

  private final Kind kind;
  private final int bound;
  private final List<Type> parts;
  private final long bytesMax;
  private final int stacks;

  /** A byte for each node in prefix order, without ranges, lengths and assets. */
  private final byte[] shape;

  private Type(Kind kind, int bound, Type... parts) {
    this.kind = kind;
    this.bound = bound;
    this.parts = parts.length == 0 ? NO_PARTS : Frozen.of(parts);
    long inside = 0;
    int nodes = 1;
    int held = kind == Kind.STACK ? 1 : 0;
    for (Type part : parts) {
      inside += part.bytesMax;
      nodes += part.shape.length;
      held += part.stacks;
    }
    stacks = held;
    bytesMax = Math.min(Integer.MAX_VALUE, NODE_BYTES + payloadBytes(kind, bound, inside));
    shape = new byte[nodes];
    shape[0] = (byte) (kind == Kind.TUPLE ? -1 - parts.length : family().ordinal());
    nodes = 1;
    for (Type part : parts) {
      System.arraycopy(part.shape, 0, shape, nodes, part.shape.length);
      nodes += part.shape.length;
    }
  }

  public static Type text(int bytesMax) {
    return scalar(Kind.TEXT, bytesMax);
  }

  public static Type bytes(int bytesMax) {
    return scalar(Kind.BYTES, bytesMax);
  }

  public static Type list(Type item, int itemsMax) {
    return new Type(Kind.LIST, itemsMax, item);
  }

  public static Type tuple(List<Type> fields) {
    return new Type(Kind.TUPLE, 0, fields.toArray(Type[]::new));
  }

  public static Type tuple(Type... fields) {
    return new Type(Kind.TUPLE, 0, fields.clone());
  }

  /** A stack of {@link #TOKEN}, {@link #ANY_ASSET}, or from {@link #FIRST_NAMED_ASSET} on. */
  public static Type stack(int asset) {
    return scalar(Kind.STACK, asset);
  }

  public Kind kind() {
    return kind;
  }

  /** The widest kind of this shape: {@code WIDE} for numbers, and {@code BYTES} for all bytes. */
  public Kind family() {
    return switch (kind) {
      case INT, NAT -> Kind.WIDE;
      case ADDRESS, ASSET -> Kind.BYTES;
      default -> kind;
    };
  }

  /** The greatest length of a text, bytes or a list, or the asset of a stack. */
  public int bound() {
    return bound;
  }

  /** A tuple's fields, or a list's one item. */
  public List<Type> parts() {
    return parts;
  }

  public Type item() {
    return parts.getFirst();
  }

  /**
   * The size of its largest value. A list counts as at least one item, so that a limit on a type is
   * also a limit on each of its parts.
   */
  public long bytesMax() {
    return bytesMax;
  }

  public int nodes() {
    return shape.length;
  }

  /** How many stacks a value holds. */
  public int stacks() {
    return stacks;
  }

  public boolean hasStack() {
    return stacks > 0;
  }

  /** The same with a Nat for each stack, which is what reading a row gives. */
  public Type counted() {
    if (!hasStack()) {
      return this;
    }
    Type[] counted = new Type[parts.size()];
    for (int i = 0; i < counted.length; i++) {
      counted[i] = parts.get(i).counted();
    }
    return kind == Kind.STACK ? NAT : new Type(kind, bound, counted);
  }

  /** Whether the two differ only in ranges, lengths and assets. An address is bytes. */
  public boolean hasShapeOf(Type other) {
    return Arrays.equals(shape, other.shape);
  }

  /** Whether it has the other's shape, and each part is at least as large. */
  public boolean covers(Type other) {
    if (!hasShapeOf(other) || bytesMax < other.bytesMax) {
      return false;
    }
    for (int i = 0; i < parts.size(); i++) {
      if (!parts.get(i).covers(other.parts.get(i))) {
        return false;
      }
    }
    return kind != Kind.LIST || bound >= other.bound;
  }

  /** Whether an argument fits. */
  public boolean admits(Data data) {
    return switch (kind) {
      case INT, NAT, BOOL, ADDRESS, ASSET, STACK -> sort().admits(data);
      case WIDE ->
          data instanceof Data.Int
              || (data instanceof Data.Blob blob
                  && blob.size() == WIDE_BYTES
                  && new BigInteger(blob.value().array()).bitLength() >= Long.SIZE);
      case TEXT, BYTES -> sort().admits(data) && data.weightBytes() <= bytesMax;
      case LIST ->
          data instanceof Data.ListOf(List<Data> items)
              && items.size() <= bound
              && items.stream().allMatch(item()::admits);
      case TUPLE -> data instanceof Data.Tuple(List<Data> items) && admitsFields(items);
    };
  }

  /** The sort of a parameter of this type in a program's header. */
  public Sort.Basic sort() {
    return switch (kind) {
      case INT -> Sort.Basic.INT;
      case NAT -> Sort.Basic.NAT;
      case BOOL -> Sort.Basic.BOOL;
      case ADDRESS, ASSET -> Sort.Basic.ADDRESS;
      case TEXT -> Sort.Basic.TEXT;
      case BYTES -> Sort.Basic.BYTES;
      case LIST -> Sort.Basic.LIST;
      case STACK -> Sort.Basic.STACK;
      case WIDE, TUPLE -> Sort.Basic.ANY;
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Type it
        && kind == it.kind
        && bound == it.bound
        && parts.equals(it.parts);
  }

  @Override
  public int hashCode() {
    return Objects.hash(kind.ordinal(), bound, parts);
  }

  /** As a source writes it, but that an asset has no name here. */
  @Override
  public String toString() {
    return switch (kind) {
      case INT -> "Int";
      case NAT -> "Nat";
      case WIDE -> "Wide";
      case BOOL -> "Bool";
      case ADDRESS -> "Address";
      case ASSET -> "Asset";
      case TEXT -> "String<" + bound + ">";
      case BYTES -> "Bytes<" + bound + ">";
      case LIST -> "List<" + item() + ", " + bound + ">";
      case TUPLE -> parts.stream().map(Type::toString).collect(Collectors.joining(", ", "(", ")"));
      case STACK -> bound == TOKEN ? "Stack" : "Stack<_>";
    };
  }

  private boolean admitsFields(List<Data> items) {
    boolean fits = items.size() == parts.size();
    for (int i = 0; fits && i < items.size(); i++) {
      fits = parts.get(i).admits(items.get(i));
    }
    return fits;
  }

  private static Type scalar(Kind kind, int bound) {
    return new Type(kind, bound);
  }

  private static long payloadBytes(Kind kind, int bound, long inside) {
    return switch (kind) {
      case INT, NAT, BOOL -> 0;
      case WIDE -> WIDE_BYTES;
      case ADDRESS, ASSET, TEXT, BYTES -> bound;
      case LIST -> Math.max(1, bound) * inside;
      case TUPLE -> inside;
      case STACK -> STACK_BYTES - NODE_BYTES;
    };
  }
}
