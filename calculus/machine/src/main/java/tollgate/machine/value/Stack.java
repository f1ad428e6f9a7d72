package tollgate.machine.value;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Limits;

/** Tokens, as a run-length list of {@link Tokens}. Joining and splitting take logarithmic time. */
public final class Stack implements Value {
  public static final Stack EMPTY = new Stack(Rope.EMPTY);

  /** A pool of more runs is kept {@link #byOwner}. */
  public static final int UNORDERED_RUNS_MAX = 4096;

  /**
   * Tokens that are all alike.
   *
   * @param source the deployment that they were debited for, or {@link #REHOMED}
   * @param home the purse that they go to if they are dropped
   * @param owner whom they were paid in for, as {@code caller()} would name that party
   * @param origins absent unless some were rehomed in this cut
   */
  public record Tokens(Hash source, Hash home, Hash owner, long count, @Nullable Origins origins)
      implements Value {
    /** The source of tokens that were given a new home, and so count as paid. */
    public static final Hash REHOMED = Hash.ZERO;

    /** Tokens that their home owns. */
    public Tokens(Hash source, Hash home, long count) {
      this(source, home, home, count);
    }

    public Tokens(Hash source, Hash home, Hash owner, long count) {
      this(source, home, owner, count, null);
    }

    /** The first so many. */
    public Tokens withCount(long fewer) {
      return new Tokens(source, home, owner, fewer, origins);
    }

    private Tokens after(long first) {
      return new Tokens(
          source, home, owner, count - first, origins == null ? null : origins.after(first));
    }

    private Tokens followedBy(Tokens alike) {
      return new Tokens(source, home, owner, count + alike.count, Origins.ofJoined(this, alike));
    }

    @Override
    public long footprint() {
      return Footprint.RUN_OF_TOKENS;
    }

    @Override
    public Kind kind() {
      return Kind.TOKENS;
    }

    @Override
    public long bytes() {
      return Limits.NODE_BYTES + 2 * Hash.BYTES;
    }

    @Override
    public long tokens() {
      return count;
    }
  }

  /** The two sides of a split. */
  public record Halves(Stack first, Stack rest) {}

  /** Most stacks are one run, and their rope is made only when it is asked for. */
  private final @Nullable Tokens only;

  private final Rope several;

  public Stack(Rope runs) {
    this.only = runs.size() == 1 && runs.get(0) instanceof Tokens run ? run : null;
    this.several = only == null ? runs : Rope.EMPTY;
  }

  private Stack(Tokens only) {
    this.only = only;
    this.several = Rope.EMPTY;
  }

  public static Stack of(Hash source, Hash home, long count) {
    return of(source, home, home, count);
  }

  public static Stack of(Hash source, Hash home, Hash owner, long count) {
    return count == 0 ? EMPTY : new Stack(new Tokens(source, home, owner, count));
  }

  /** The same tokens as one run with another home. A receipt may be told their origins. */
  public Stack rehomed(Hash home, Origins.@Nullable Scope receipt) {
    if (tokens() == 0) {
      return EMPTY;
    }
    Origins origins = receipt == null ? null : Origins.of(this, receipt);
    return new Stack(new Tokens(Tokens.REHOMED, home, home, tokens(), origins));
  }

  /** The stacks among some values. */
  public static List<Stack> among(Rope values) {
    if (values.tokens() == 0) {
      return List.of();
    }
    List<Stack> stacks = new ArrayList<>();
    for (Value value : values) {
      if (value instanceof Stack stack) {
        stacks.add(stack);
      }
    }
    return stacks;
  }

  public Rope runs() {
    return only != null ? Rope.of(only) : several;
  }

  public int runCount() {
    return only != null ? 1 : several.size();
  }

  public Tokens run(int index) {
    return only != null ? only : (Tokens) several.get(index);
  }

  public Stack join(Stack after) {
    if (runCount() == 0 || after.runCount() == 0) {
      return runCount() == 0 ? after : this;
    }
    Tokens last = run(runCount() - 1);
    Tokens next = after.run(0);
    if (!last.source.equals(next.source)
        || !last.home.equals(next.home)
        || !last.owner.equals(next.owner)) {
      return new Stack(runs().concat(after.runs()));
    }
    if (only != null && after.only != null) {
      return new Stack(last.followedBy(next));
    }
    Rope merged = after.runs().splice(0, 1, last.followedBy(next));
    return new Stack(runs().slice(0, runCount() - 1).concat(merged));
  }

  /** The same tokens in the order of their owners, and each one's oldest first. */
  public Stack byOwner() {
    List<Value> runs = new ArrayList<>(runCount());
    runs().forEach(runs::add);
    runs.sort(Comparator.comparing(run -> ((Tokens) run).owner()));
    return new Stack(Rope.of(runs));
  }

  /** Splits off the first so many tokens, which it must hold. */
  public Halves split(long count) {
    if (count == 0 || count == tokens()) {
      return count == 0 ? new Halves(EMPTY, this) : new Halves(this, EMPTY);
    }
    if (only != null) {
      return new Halves(new Stack(only.withCount(count)), new Stack(only.after(count)));
    }
    int whole = several.itemsWithin(count);
    Rope first = several.slice(0, whole);
    Rope rest = several.slice(whole, several.size());
    long missing = count - first.tokens();
    if (missing > 0) {
      Tokens cut = run(whole);
      first = first.concat(Rope.of(cut.withCount(missing)));
      rest = rest.splice(0, 1, cut.after(missing));
    }
    return new Halves(new Stack(first), new Stack(rest));
  }

  @Override
  public long footprint() {
    return only != null ? only.footprint() + Footprint.ofShared(only.bytes()) : several.footprint();
  }

  @Override
  public Kind kind() {
    return Kind.STACK;
  }

  @Override
  public long bytes() {
    return Limits.NODE_BYTES + (only != null ? only.bytes() : several.bytes());
  }

  @Override
  public long tokens() {
    return only != null ? only.count : several.tokens();
  }
}
