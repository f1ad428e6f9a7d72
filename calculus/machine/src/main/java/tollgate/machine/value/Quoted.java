package tollgate.machine.value;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Proc;
import tollgate.machine.value.WorkingSet.Unpacked;

/**
 * A process as a value. A quote is stored as its captures alone, and once it has been read back its
 * parts are built only if something looks at them.
 */
public final class Quoted extends Shared implements Value {
  private final Supplier<Rope> parts;
  private final @Nullable Closure closure;
  private final long partsBytes;
  private final int depth;
  private final boolean isStored;

  /** A quote in a program, with the values that it captured. */
  public record Closure(Author author, int site, Rope captures) {
    public Closure(Author author, Expr.Quote quote, Rope captures) {
      this(author, author.code().program().indexOf(quote), captures);
    }

    public Expr.Quote quote() {
      return (Expr.Quote) author.code().site(site);
    }

    Value valueOf(Expr atom) {
      return atom instanceof Expr.Var variable
          ? captures.get(variable.slot())
          : author.code().constant(((Expr.Const) atom).value());
    }

    Value hiddenPart(int ordinal) {
      return new Opaque(author.codeSource().programHash(), site, ordinal, captures);
    }

    private Blueprint blueprint() {
      return author.code().blueprint(site);
    }
  }

  /**
   * A part that patterns cannot look inside.
   *
   * @param quote the index in the program of the quote that it is in
   * @param ordinal how many opaque parts of that quote come before it
   */
  public record Opaque(Hash program, int quote, int ordinal, Rope captures) implements Value {
    @Override
    public long footprint() {
      return Footprint.NAME + captures.footprint();
    }

    @Override
    public Kind kind() {
      return Kind.OPAQUE;
    }

    @Override
    public long bytes() {
      return Limits.NODE_BYTES + Hash.BYTES + captures.bytes();
    }

    @Override
    public int depth() {
      return Math.max(1, captures.depth());
    }

    @Override
    public long newestRun() {
      return captures.newestRun();
    }

    @Override
    public boolean holdsCode() {
      return captures.holdsCode();
    }
  }

  private Quoted(Rope parts, @Nullable Closure closure) {
    this.parts = () -> parts;
    this.closure = closure;
    this.partsBytes = parts.bytes();
    this.depth = 1 + Math.max(parts.depth(), captures().depth());
    this.isStored = false;
  }

  /** One that is read back from a record. */
  public Quoted(Closure closure, WorkingSet workingSet) {
    this.parts = workingSet.onDemand(() -> build(closure));
    this.closure = closure;
    this.partsBytes = closure.blueprint().bytes(closure.captures());
    this.depth = 1 + closure.blueprint().depth(closure.captures());
    this.isStored = true;
  }

  /**
   * The value of a quote.
   *
   * @param charge told of the work ahead, in nodes to visit
   */
  public static Value of(Closure closure, LongConsumer charge) {
    Reading reading = new Reading(closure, charge);
    reading.read(closure.quote().body().proc());
    charge.accept(ticksToSort(reading.count, reading.bytes));
    List<Value> parts = new ArrayList<>(reading.count);
    reading.pieces.forEach(piece -> partsOf(piece).forEach(parts::add));
    return of(sorted(parts), closure);
  }

  /** The process that has these parts, which are in order. */
  public static Value of(Rope parts, @Nullable Closure closure) {
    if (parts.isEmpty()) {
      return Nil.VALUE;
    }
    boolean isData = parts.size() == 1 && parts.get(0).kind().compareTo(Kind.PROCESS) < 0;
    return isData ? parts.get(0) : new Quoted(parts, closure);
  }

  /** The parts of any value: Nil has none, and data is its own. */
  public static Rope partsOf(Value value) {
    return switch (value) {
      case Quoted process -> process.parts();
      case Nil _ -> Rope.EMPTY;
      default -> Rope.of(value);
    };
  }

  static long bytesOfParts(Value value) {
    return switch (value) {
      case Quoted process -> process.partsBytes;
      case Nil _ -> 0;
      default -> value.bytes();
    };
  }

  /** The same as {@link #partsOf}, in an order that a stable sort turns into that. */
  static List<Value> gather(Value value, LongConsumer onNodes) {
    if (value instanceof Quoted process && process.isStored && process.closure != null) {
      return process.closure.blueprint().gather(process.closure, onNodes);
    }
    List<Value> parts = new ArrayList<>();
    partsOf(value).forEach(parts::add);
    onNodes.accept(parts.size() / Limits.NODE_BYTES);
    return parts;
  }

  private static Unpacked<Rope> build(Closure closure) {
    LongAdder nodes = new LongAdder();
    Rope parts = sorted(closure.blueprint().gather(closure, nodes::add));
    nodes.add(parts.size() / 2);
    return new Unpacked<>(
        parts,
        WorkingSet.NODE_BYTES * nodes.sum(),
        WorkingSet.NODE_TICKS * nodes.sum() + ticksToSort(parts.size(), parts.bytes()));
  }

  private static Rope sorted(List<Value> parts) {
    parts.sort(Order::compare);
    return Rope.of(parts);
  }

  private static long ticksToSort(int count, long bytes) {
    int comparisons = Integer.SIZE - Integer.numberOfLeadingZeros(count / 2);
    return comparisons * bytes / Limits.NODE_BYTES;
  }

  @Override
  public long footprint() {
    return Footprint.OBJECT
        + Footprint.RECORD
        + (closure == null
            ? parts().footprint()
            : captures().footprint() + Footprint.QUOTED_BYTE * partsBytes);
  }

  @Override
  public Kind kind() {
    return Kind.PROCESS;
  }

  @Override
  public long bytes() {
    return Limits.NODE_BYTES + Math.max(partsBytes, captures().bytes());
  }

  @Override
  public int depth() {
    return depth;
  }

  @Override
  public long newestRun() {
    return (closure == null ? parts() : captures()).newestRun();
  }

  @Override
  public boolean holdsCode() {
    return closure != null || parts().holdsCode();
  }

  /**
   * What equality, patterns and printing see, in order: sends, data, names and {@link Opaque} code.
   * A process that is one piece of data is that data, and never a {@code Quoted}.
   */
  public Rope parts() {
    return parts.get();
  }

  /** What {@code *x} runs. A piece that a pattern took from a process has nothing. */
  public @Nullable Closure closure() {
    return closure;
  }

  public Rope captures() {
    return closure == null ? Rope.EMPTY : closure.captures();
  }

  /**
   * Reads the parts off a quote's body, and faults as soon as they weigh too much. It copies none,
   * since they are paid for only once all are known.
   */
  private static final class Reading {
    private final Closure closure;
    private final LongConsumer charge;
    private final List<Value> pieces = new ArrayList<>();
    private int count;
    private long bytes;
    private int opaqueParts;

    Reading(Closure closure, LongConsumer charge) {
      this.closure = closure;
      this.charge = charge;
    }

    void read(Proc proc) {
      charge.accept(proc instanceof Proc.Send send ? 4L + send.arguments().size() : 1);
      if (proc instanceof Proc.Par par) {
        par.parts().forEach(this::read);
        return;
      }
      Value piece =
          switch (Blueprint.Step.of(proc)) {
            case Blueprint.Splice splice -> closure.valueOf(splice.atom());
            case Blueprint.Send send -> send.in(closure);
            case Blueprint.Hidden _ -> closure.hiddenPart(opaqueParts++);
          };
      bytes += bytesOfParts(piece);
      Value.checkWeight(bytes);
      count +=
          piece instanceof Quoted process ? process.parts().size() : piece instanceof Nil ? 0 : 1;
      pieces.add(piece);
    }
  }
}
