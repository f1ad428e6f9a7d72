package tollgate.machine.value;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sequence of values: a height-balanced tree with short arrays for leaves.
 *
 * <p>Every change makes a logarithmic number of new nodes and shares the rest, which keeps both a
 * step's work and the records that it changes small. A rope's shape depends on how it was built, so
 * it is stored as it is, and no value depends on it.
 */
public abstract sealed class Rope extends Shared implements Iterable<Value> {
  public static final int LEAF_ITEMS_MAX = 16;
  public static final Rope EMPTY = new Leaf(new Value[0]);

  private int size;
  private int height;
  private int depth;
  private long bytes;
  private long footprint;
  private long tokens;
  private long newestRun;
  private boolean holdsCode;

  /** Takes over the array. */
  public static Rope of(Value... items) {
    return items.length <= LEAF_ITEMS_MAX ? new Leaf(items) : build(items, 0, items.length);
  }

  public static Rope of(List<? extends Value> items) {
    return of(items.toArray(new Value[0]));
  }

  private static Rope build(Value[] items, int from, int to) {
    if (to - from <= LEAF_ITEMS_MAX) {
      return new Leaf(Arrays.copyOfRange(items, from, to));
    }
    int middle = (from + to) >>> 1;
    return new Branch(build(items, from, middle), build(items, middle, to));
  }

  public final int size() {
    return size;
  }

  public final boolean isEmpty() {
    return size == 0;
  }

  /** The greatest {@link Value#depth} of its items. */
  public final int depth() {
    return depth;
  }

  /** The sum of its items' {@link Value#bytes}. */
  public final long bytes() {
    return bytes;
  }

  /** The {@link Footprint} of its nodes and its items. */
  public final long footprint() {
    return footprint;
  }

  /** The sum of its items' {@link Value#tokens}. */
  public final long tokens() {
    return tokens;
  }

  /** The greatest {@link Value#newestRun} of its items. */
  public final long newestRun() {
    return newestRun;
  }

  /** Whether any of its items {@link Value#holdsCode}. */
  public final boolean holdsCode() {
    return holdsCode;
  }

  /** How many of its items are stacks with no tokens. */
  final int emptyStacks() {
    if (this instanceof Leaf leaf && leaf.items != null) {
      return leaf.emptyStacks;
    }
    int count = 0;
    for (Value item : this) {
      count += item instanceof Stack stack && stack.tokens() == 0 ? 1 : 0;
    }
    return count;
  }

  public final Value get(int index) {
    Rope node = this;
    int rest = index;
    while (node instanceof Branch branch) {
      if (rest < branch.left().size) {
        node = branch.left();
      } else {
        rest -= branch.left().size;
        node = branch.right();
      }
    }
    return ((Leaf) node).items()[rest];
  }

  /** The items from {@code from}, included, to {@code to}, excluded. */
  public final Rope slice(int from, int to) {
    if (from >= to) {
      return EMPTY;
    }
    if (from == 0 && to == size) {
      return this;
    }
    return switch (this) {
      case Leaf leaf -> new Leaf(Arrays.copyOfRange(leaf.items(), from, to));
      case Branch branch -> {
        int middle = branch.left().size;
        yield branch
            .left()
            .slice(from, Math.min(to, middle))
            .concat(branch.right().slice(Math.max(from - middle, 0), to - middle));
      }
    };
  }

  public final Rope concat(Rope after) {
    if (isEmpty() || after.isEmpty()) {
      return isEmpty() ? after : this;
    }
    if (this instanceof Leaf first && after instanceof Leaf second) {
      return size + after.size <= LEAF_ITEMS_MAX ? first.merge(second) : new Branch(this, after);
    }
    // A lone leaf always goes down to its neighbour, so that adding one item at a time fills
    // leaves.
    if (this instanceof Branch branch && (height > after.height + 1 || after.height == 0)) {
      return balance(branch.left(), branch.right().concat(after));
    }
    if (after instanceof Branch branch && (after.height > height + 1 || height == 0)) {
      return balance(concat(branch.left()), branch.right());
    }
    return new Branch(this, after);
  }

  /** Puts a few items in the place of the {@code removed} (0 or 1) items at an index. */
  public final Rope splice(int index, int removed, Value... added) {
    return switch (this) {
      case Leaf leaf -> {
        Value[] items = Arrays.copyOf(leaf.items(), size - removed + added.length);
        System.arraycopy(added, 0, items, index, added.length);
        System.arraycopy(
            leaf.items(), index + removed, items, index + added.length, size - index - removed);
        yield of(items);
      }
      case Branch branch ->
          index < branch.left().size
              ? branch.left().splice(index, removed, added).concat(branch.right())
              : branch
                  .left()
                  .concat(branch.right().splice(index - branch.left().size, removed, added));
    };
  }

  /**
   * Searches a sorted rope as {@link Arrays#binarySearch} does.
   *
   * @param order negative for an item that comes before the one sought
   */
  public final int search(ToIntFunction<Value> order) {
    int low = 0;
    int high = size - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int sign = order.applyAsInt(get(middle));
      if (sign == 0) {
        return middle;
      }
      if (sign < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  /** How many of the first items hold no more than so many tokens between them. */
  public final int itemsWithin(long tokensMax) {
    return switch (this) {
      case Leaf leaf -> {
        int count = 0;
        for (long rest = tokensMax; count < size && leaf.items()[count].tokens() <= rest; count++) {
          rest -= leaf.items()[count].tokens();
        }
        yield count;
      }
      case Branch branch ->
          tokensMax < branch.left().tokens
              ? branch.left().itemsWithin(tokensMax)
              : branch.left().size + branch.right().itemsWithin(tokensMax - branch.left().tokens);
    };
  }

  @Override
  public final Iterator<Value> iterator() {
    return this instanceof Leaf leaf ? Arrays.asList(leaf.items()).iterator() : new Walk(this);
  }

  /** Joins two balanced trees whose heights differ by two at most. */
  private static Rope balance(Rope left, Rope right) {
    if (left.height > right.height + 1 && left instanceof Branch high) {
      if (high.right().height > high.left().height && high.right() instanceof Branch inner) {
        return new Branch(new Branch(high.left(), inner.left()), new Branch(inner.right(), right));
      }
      return new Branch(high.left(), new Branch(high.right(), right));
    }
    if (right.height > left.height + 1 && right instanceof Branch high) {
      if (high.left().height > high.right().height && high.left() instanceof Branch inner) {
        return new Branch(new Branch(left, inner.left()), new Branch(inner.right(), high.right()));
      }
      return new Branch(new Branch(left, high.left()), high.right());
    }
    return new Branch(left, right);
  }

  public final int height() {
    return height;
  }

  /** The same rope, which holds only what it adds up to, and asks for its items at each use. */
  public final Rope standIn(Supplier<Rope> whole) {
    Rope standIn = this instanceof Leaf ? new Leaf(whole) : new Branch(whole);
    standIn.size = size;
    standIn.height = height;
    standIn.depth = depth;
    standIn.bytes = bytes;
    standIn.footprint = footprint;
    standIn.tokens = tokens;
    standIn.newestRun = newestRun;
    standIn.holdsCode = holdsCode;
    return standIn;
  }

  /** A few items. */
  public static final class Leaf extends Rope {
    private final Value @Nullable [] items;
    private final @Nullable Supplier<Rope> whole;
    private byte emptyStacks;

    private Leaf(Supplier<Rope> whole) {
      this.items = null;
      this.whole = whole;
    }

    @SuppressWarnings("IfChainToSwitch") // A switch on types is slow until it is optimised.
    private Leaf(Value[] items) {
      this.items = items;
      this.whole = null;
      super.size = items.length;
      for (Value item : items) {
        // Naming the commonest classes saves six calls through the interface for each item.
        if (item instanceof Stack.Tokens run) {
          weigh(run.depth(), run.bytes(), run.tokens(), run.footprint());
        } else if (item instanceof Value.Blob blob) {
          weigh(blob.depth(), blob.bytes(), blob.tokens(), blob.footprint());
        } else if (item instanceof Value.Int number) {
          weigh(number.depth(), number.bytes(), number.tokens(), number.footprint());
        } else if (item instanceof Name name) {
          weigh(name.depth(), name.bytes(), name.tokens(), name.footprint());
          noteCode(name.newestRun(), name.holdsCode());
        } else if (item instanceof Value.Text text) {
          weigh(text.depth(), text.bytes(), text.tokens(), text.footprint());
        } else if (item instanceof Stack stack) {
          weigh(stack.depth(), stack.bytes(), stack.tokens(), stack.footprint());
          emptyStacks += (byte) (stack.tokens() == 0 ? 1 : 0);
        } else if (item instanceof Value.Items list) {
          weigh(list.depth(), list.bytes(), list.tokens(), list.footprint());
          noteCode(list.newestRun(), list.holdsCode());
        } else {
          weigh(item.depth(), item.bytes(), item.tokens(), item.footprint());
          noteCode(item.newestRun(), item.holdsCode());
        }
      }
      super.footprint += Footprint.ofShared(super.bytes);
    }

    private void weigh(int depth, long bytes, long tokens, long footprint) {
      super.depth = Math.max(super.depth, depth);
      super.bytes += bytes;
      super.tokens += tokens;
      super.footprint += footprint;
    }

    private void noteCode(long newestRun, boolean holdsCode) {
      super.newestRun = Math.max(super.newestRun, newestRun);
      super.holdsCode |= holdsCode;
    }

    private Leaf merge(Leaf after) {
      Value[] both = Arrays.copyOf(items(), size() + after.size());
      System.arraycopy(after.items(), 0, both, size(), after.size());
      return new Leaf(both);
    }

    private Value[] items() {
      return items != null ? items : ((Leaf) Objects.requireNonNull(whole).get()).items();
    }
  }

  /** Two ropes, neither empty, whose heights differ by one at most. */
  public static final class Branch extends Rope {
    /** What a stack's node adds up to, which is all that is known of it until it is loaded. */
    public record Outline(int size, int height, long bytes, long footprint, long tokens) {}

    private @Nullable Rope left;
    private @Nullable Rope right;
    private @Nullable Supplier<Branch> stored;
    private @Nullable Supplier<Rope> whole;

    private Branch(Supplier<Rope> whole) {
      this.whole = whole;
    }

    /** A node of a stack that is loaded when its sides are first asked for. */
    public Branch(Outline outline, Supplier<Branch> stored) {
      this.stored = stored;
      super.size = outline.size();
      super.height = outline.height();
      super.depth = 1;
      super.bytes = outline.bytes();
      super.footprint = outline.footprint();
      super.tokens = outline.tokens();
    }

    public Branch(Rope left, Rope right) {
      this.left = left;
      this.right = right;
      super.size = left.size + right.size;
      super.height = 1 + Math.max(left.height, right.height);
      super.depth = Math.max(left.depth, right.depth);
      super.bytes = left.bytes + right.bytes;
      super.footprint = left.footprint + right.footprint + Footprint.ofShared(super.bytes);
      super.tokens = left.tokens + right.tokens;
      super.newestRun = Math.max(left.newestRun, right.newestRun);
      super.holdsCode = left.holdsCode || right.holdsCode;
    }

    public Rope left() {
      load();
      return left != null ? left : whole().left();
    }

    public Rope right() {
      load();
      return right != null ? right : whole().right();
    }

    private Branch whole() {
      return (Branch) Objects.requireNonNull(whole).get();
    }

    private void load() {
      if (stored != null) {
        Branch loaded = stored.get();
        left = loaded.left;
        right = loaded.right;
        stored = null;
      }
    }
  }

  private static final class Walk implements Iterator<Value> {
    private final ArrayDeque<Rope> ahead = new ArrayDeque<>();
    private Value[] items = new Value[0];
    private int next;

    Walk(Rope root) {
      ahead.push(root);
    }

    @Override
    public boolean hasNext() {
      return next < items.length || !ahead.isEmpty();
    }

    @Override
    public Value next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      if (next == items.length) {
        Rope node = ahead.pop();
        while (node instanceof Branch branch) {
          ahead.push(branch.right());
          node = branch.left();
        }
        items = ((Leaf) node).items();
        next = 0;
      }
      return items[next++];
    }
  }
}
