package tollgate.machine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.state.Port;
import tollgate.machine.state.State;
import tollgate.machine.value.Value;

/**
 * What one merge asks about the open names that programs declare. A name or its type may be as long
 * as a program, and no one has paid yet, so each is hashed only once for its program.
 */
public final class Declarations {
  /** One open name of one program. */
  public static final class Declared {
    private final Header.Open open;
    private final Hash name;
    private final long bytes;
    private final List<Port.OpenShape> byArity;

    private Declared(Header.Open open) {
      this.open = open;
      Value value = Value.of(open.name());
      this.name = Port.Id.of(value, 0).name();
      this.bytes = value.bytes();
      this.byArity =
          IntStream.rangeClosed(0, Limits.ARITY_MAX)
              .mapToObj(arity -> new Port.OpenShape(open.type().shape(arity)))
              .toList();
    }

    public Header.Open open() {
      return open;
    }

    /** Equal names have equal digests. */
    public Hash name() {
      return name;
    }

    /** One for each shape that it declares. */
    public List<Port.Id> ports() {
      return open.type().shapes().stream().map(it -> new Port.Id(name, it.arity())).toList();
    }

    long bytes() {
      return bytes;
    }
  }

  private final State state;
  private final Map<Hash, List<Declared>> byProgram = new HashMap<>();

  Declarations(State state) {
    this.state = state;
  }

  public List<Declared> of(VerifiedProgram program) {
    List<Header.Open> opens = program.program().header().opens();
    return opens.isEmpty()
        ? List.of()
        : byProgram.computeIfAbsent(
            program.hash(), _ -> opens.stream().map(Declared::new).toList());
  }

  /** Equal shapes have equal keys. */
  public Hash shapeKeyOf(Declared declared, Port.Id port) {
    return state.space().keyOf(declared.byArity.get(port.arity()));
  }

  /**
   * Whether something waits on an open name under another shape than this declaration's. It is
   * empty if {@link Machine#loadTicks} passes a mark before that is known.
   */
  public Optional<Boolean> conflicts(Declared declared, long loadTicksMax) {
    boolean conflicts = false;
    for (int arity = 0; arity <= Limits.ARITY_MAX; arity++) {
      if (state.ticks() > loadTicksMax) {
        return Optional.empty();
      }
      Port.Id port = new Port.Id(declared.name, arity);
      conflicts |= state.space().hasOtherShape(port, declared.byArity.get(arity));
    }
    return Optional.of(conflicts);
  }

  /** Whether a message on one of these could reach a deadline, or that is not known by a mark. */
  public boolean leadToDeadlines(List<Declared> names, long loadTicksMax) {
    return new OpenWays(state, this, loadTicksMax).leadToDeadlines(names);
  }
}
