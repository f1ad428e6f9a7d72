package tollgate.machine.value;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Node;
import tollgate.kernel.Proc;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.flow.Flow;

/**
 * A program, with what the machine works out about it once and keeps. Once it has its profile and
 * its flow, any threads may run it.
 */
public final class Code extends Shared implements CodeSource {
  private final VerifiedProgram program;
  private final long footprint;
  private final Map<Data, Value> constants = Collections.synchronizedMap(new IdentityHashMap<>());
  private final TreeMap<Value, ChannelType> declaredOpens = new TreeMap<>(Order::compare);
  private final List<ChannelType> types = new ArrayList<>();
  private final IdentityHashMap<ChannelType, Integer> typeIndexes = new IdentityHashMap<>();
  private final IdentityHashMap<Expr.Quote, Blueprint> blueprints = new IdentityHashMap<>(2);
  private @Nullable Profile profile;

  private @Nullable Flow flow;

  public Code(VerifiedProgram program) {
    this.program = program;
    this.footprint = Footprint.of(program);
    Header header = program.program().header();
    header.opens().forEach(open -> declaredOpens.put(constant(open.name()), open.type()));
    header.publications().forEach(publication -> addType(publication.type()));
    forEachProc(
        proc -> {
          if (proc instanceof Proc.New fresh) {
            fresh.types().forEach(this::addType);
          }
        });
  }

  /** Visits every process in the program, site by site. */
  public void forEachProc(Consumer<Proc> visitor) {
    program.sites().forEach(site -> visit(bodyOf(site), visitor));
  }

  public VerifiedProgram program() {
    return program;
  }

  @Override
  public Code code() {
    return this;
  }

  @Override
  public Hash programHash() {
    return program.hash();
  }

  @Override
  public int programBytes() {
    return program.bytes().length;
  }

  /** One of the program's {@link VerifiedProgram#sites}. */
  public Node site(int index) {
    return program.sites().get(index);
  }

  public long footprint() {
    return footprint;
  }

  public Profile profile() {
    if (profile == null) {
      profile = Profiler.of(this);
    }
    return profile;
  }

  public Flow flow() {
    if (flow == null) {
      flow = Flow.of(program.program());
    }
    return flow;
  }

  /** Only the thread that reads the state may ask. */
  Blueprint blueprint(int site) {
    Expr.Quote quote = (Expr.Quote) site(site);
    // Each stored quote that is read asks twice, and a capturing lambda would be garbage each time.
    Blueprint known = blueprints.get(quote);
    return known != null
        ? known
        : blueprints.computeIfAbsent(quote, _ -> new Blueprint(this, quote));
  }

  /** The process that one of the program's {@link VerifiedProgram#sites} runs. */
  public Proc bodyOf(Node site) {
    return switch (site) {
      case Proc.Receive receive -> receive.body().proc();
      case Expr.Quote quote -> quote.body().proc();
      case Proc.Fund fund -> fund.body().proc();
      default -> program.program().body();
    };
  }

  /** The value of a literal in this program. A literal costs no step, so it is built only once. */
  public Value constant(Data literal) {
    return literal instanceof Data.Int(long number)
        ? new Value.Int(number)
        : constants.computeIfAbsent(literal, Value::of);
  }

  /** The type that the header declares for an open name, if it does. */
  public @Nullable ChannelType declaredType(Value openName) {
    return declaredOpens.get(openName);
  }

  /** The index of the type of a name that this program made, which is how a name stores it. */
  public int indexOfType(ChannelType type) {
    return Objects.requireNonNull(typeIndexes.get(type), "not a type of this program");
  }

  public ChannelType type(int index) {
    return types.get(index);
  }

  private void addType(ChannelType type) {
    if (typeIndexes.putIfAbsent(type, types.size()) == null) {
      types.add(type);
    }
  }

  /** Visits what one site runs, and leaves other sites for their own turn. */
  private static void visit(Proc proc, Consumer<Proc> visitor) {
    visitor.accept(proc);
    List<Proc> inside =
        switch (proc) {
          case Proc.Par par -> par.parts();
          case Proc.New fresh -> List.of(fresh.body());
          case Proc.Receive receive ->
              receive.deadline() == null ? List.of() : List.of(receive.deadline().otherwise());
          case Proc.If branch -> List.of(branch.then(), branch.otherwise());
          case Proc.Match match -> match.cases().stream().map(Proc.Case::body).toList();
          case Proc.Fund fund -> List.of(fund.otherwise());
          case Proc.Try attempt -> List.of(attempt.attempt(), attempt.otherwise());
          case Proc.Split split -> List.of(split.enough(), split.tooFew());
          case Proc.Send _, Proc.Eval _, Proc.Deposit _, Proc.Emit _, Proc.Retire _ -> List.of();
        };
    for (Proc part : inside) {
      visit(part, visitor);
    }
  }
}
