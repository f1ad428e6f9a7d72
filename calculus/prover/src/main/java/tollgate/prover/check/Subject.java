package tollgate.prover.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Shape;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.draft.Disassembly;
import tollgate.prover.draft.Draft;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Handouts;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;

/** What the {@link Checks} look at: a program, and what is known of it so far. */
public final class Subject {
  enum Stage {
    SOURCE,
    BUILT,
    PINS,
    ARGUMENTS,
    TRIAL
  }

  record Given(Instance deployment, LongSupplier supply, long nowMs) {}

  final Stage stage;
  final Flow flow;

  /** Before the prover has added anything to a source. */
  final Flow written;

  final Routes routes;
  final Function<Route, Shape> shapes;
  final IntFunction<ChannelType> imports;
  Publishers publishers = Publishers.JUDGED;
  List<Hash> pins = List.of();
  private @Nullable Given given;

  /** A source whose proof has been found. */
  public Subject(
      Flow written,
      Flow flow,
      Routes routes,
      Function<Route, Shape> shapes,
      IntFunction<ChannelType> imports,
      Publishers publishers) {
    this.stage = Stage.SOURCE;
    this.written = written;
    this.flow = flow;
    this.routes = routes;
    this.shapes = shapes;
    this.imports = imports;
    this.publishers = publishers;
  }

  /** Each input may have the value that any of the lists gives it. */
  Subject(Stage stage, VerifiedProgram program, List<List<Data>> inputs) {
    Disassembly parts = new Disassembly(program);
    this.stage = stage;
    this.flow = Flow.of(parts.draft(), inputs);
    this.written = flow;
    this.routes = Routes.ofBuilt(flow);
    this.shapes = Route::builtShape;
    this.imports = parts::type;
  }

  /**
   * A finished program.
   *
   * @param imported the programs of those imports that are known, by index
   * @param others what is assumed of the rest
   */
  public static Subject built(
      VerifiedProgram program, Map<Integer, VerifiedProgram> imported, Publishers others) {
    Subject subject = new Subject(Stage.BUILT, program, List.of());
    List<Integer> names =
        subject.flow.draft().imports().stream().map(Draft.Import::variable).toList();
    Map<Integer, Publisher> known = new HashMap<>();
    imported.forEach((index, code) -> known.put(index, new Publisher(new Handouts(code))));
    subject.publishers =
        new Publishers() {
          @Override
          public boolean mayBe(int name, Predicate<Publisher> test) {
            Publisher publisher = known.get(names.indexOf(name));
            return publisher == null ? others.mayBe(name, test) : test.test(publisher);
          }

          // What is assumed counts as known, or no doubt would come of it.
          @Override
          public boolean is(int name, Predicate<Publisher> test) {
            return mayBe(name, test);
          }
        };
    return subject;
  }

  public static Subject pinned(VerifiedProgram program, List<Hash> pins) {
    Subject subject = new Subject(Stage.PINS, program, List.of());
    subject.pins = pins;
    return subject;
  }

  /** The supply is asked for only if it matters. */
  public static Subject withArguments(Instance deployment, LongSupplier supply, long nowMs) {
    Subject subject =
        new Subject(Stage.ARGUMENTS, deployment.program(), List.of(deployment.inputs()));
    subject.given = new Given(deployment, supply, nowMs);
    return subject;
  }

  /** The same on a ledger in memory, whose clock says nothing of the times that were meant. */
  public static Subject inMemory(Instance deployment, long supply, long nowMs) {
    Subject subject = new Subject(Stage.TRIAL, deployment.program(), List.of(deployment.inputs()));
    subject.given = new Given(deployment, () -> supply, nowMs);
    return subject;
  }

  Given given() {
    return Objects.requireNonNull(given);
  }
}
