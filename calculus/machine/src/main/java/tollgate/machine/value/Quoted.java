package tollgate.machine.value;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Proc;

/**
 * A process as a value. It is always stored in a record of its own, since its parts are read off
 * its code again on restoring, and that must happen once however many terms hold it.
 */
public final class Quoted extends Shared implements Value {
  private final Rope parts;
  private final @Nullable Closure closure;

  /** A quote in a program, with the values that it captured. */
  public record Closure(Author author, Expr.Quote quote, Rope captures) {}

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
    this.parts = parts;
    this.closure = closure;
  }

  /**
   * The value of a quote.
   *
   * @param charge told of the work ahead, in nodes to visit
   */
  public static Value of(Closure closure, LongConsumer charge) {
    Reading reading = new Reading(closure, charge);
    reading.read(closure.quote().body().proc());
    int comparisons = Integer.SIZE - Integer.numberOfLeadingZeros(reading.parts.size() / 2);
    charge.accept(comparisons * reading.bytes / Limits.NODE_BYTES);
    reading.parts.sort(Order::compare);
    return of(Rope.of(reading.parts), closure);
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
      case Quoted process -> process.parts;
      case Nil _ -> Rope.EMPTY;
      default -> Rope.of(value);
    };
  }

  @Override
  public long footprint() {
    return Footprint.OBJECT
        + Footprint.RECORD
        + (closure == null
            ? parts.footprint()
            : captures().footprint() + Footprint.QUOTED_BYTE * parts.bytes());
  }

  @Override
  public Kind kind() {
    return Kind.PROCESS;
  }

  @Override
  public long bytes() {
    return Limits.NODE_BYTES + Math.max(parts.bytes(), captures().bytes());
  }

  @Override
  public int depth() {
    return 1 + Math.max(parts.depth(), captures().depth());
  }

  @Override
  public long newestRun() {
    return Math.max(parts.newestRun(), captures().newestRun());
  }

  @Override
  public boolean holdsCode() {
    return closure != null || parts.holdsCode();
  }

  /**
   * What equality, patterns and printing see, in order: sends, data, names and {@link Opaque} code.
   * A process that is one piece of data is that data, and never a {@code Quoted}.
   */
  public Rope parts() {
    return parts;
  }

  /** What {@code *x} runs. A piece that a pattern took from a process has nothing. */
  public @Nullable Closure closure() {
    return closure;
  }

  public Rope captures() {
    return closure == null ? Rope.EMPTY : closure.captures();
  }

  /** Reads the parts off a quote's body, and faults as soon as they weigh too much. */
  private static final class Reading {
    private final Closure closure;
    private final LongConsumer charge;
    private final List<Value> parts = new ArrayList<>();
    private long bytes;
    private int opaqueParts;

    Reading(Closure closure, LongConsumer charge) {
      this.closure = closure;
      this.charge = charge;
    }

    void read(Proc proc) {
      charge.accept(proc instanceof Proc.Send send ? 4L + send.arguments().size() : 1);
      switch (proc) {
        case Proc.Par par -> par.parts().forEach(this::read);
        case Proc.Eval eval when isAtom(eval.code()) ->
            partsOf(atom(eval.code())).forEach(this::add);
        case Proc.Send send when isPlain(send) -> {
          List<Value> items = new ArrayList<>(List.of(atom(send.channel())));
          send.arguments().forEach(argument -> items.add(atom(argument)));
          add(new Items(send.persistent() ? Kind.PERSISTENT_SEND : Kind.SEND, Rope.of(items)));
        }
        default -> {
          Code code = closure.author().code();
          int quote = code.program().indexOf(closure.quote());
          add(new Opaque(code.program().hash(), quote, opaqueParts++, closure.captures()));
        }
      }
    }

    private void add(Value part) {
      bytes += part.bytes();
      Value.checkWeight(bytes);
      parts.add(part);
    }

    private static boolean isPlain(Proc.Send send) {
      return send.timeMs() == null
          && isAtom(send.channel())
          && send.arguments().stream().allMatch(Reading::isAtom);
    }

    private static boolean isAtom(Expr expr) {
      return expr instanceof Expr.Var || expr instanceof Expr.Const;
    }

    private Value atom(Expr expr) {
      return expr instanceof Expr.Var variable
          ? closure.captures().get(variable.slot())
          : closure.author().code().constant(((Expr.Const) expr).value());
    }
  }
}
