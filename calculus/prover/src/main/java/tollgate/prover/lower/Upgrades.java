package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.invalid;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tollgate.kernel.Limits;
import tollgate.syntax.Bind;
import tollgate.syntax.Name;
import tollgate.syntax.Operator;
import tollgate.syntax.Position;
import tollgate.syntax.Proc;

/**
 * Writes upgrades out as ordinary code. An upgradable contract passes each call on to its
 * successor, once it has one. Its name takes one more message, by which its publisher names the
 * successor and gets the names that hold the state. That message is in the name's type, so every
 * caller's proof has it: see {@link ChannelType#isUpgradable}.
 */
final class Upgrades {
  /** No source can spell these. A successor's body finds its caller under the first. */
  static final String CALLER = "the caller";

  private static final String CURRENT = "the current code";
  private static final String SUCCESSOR = "the successor";
  private static final String HANDOVER = "the handover";

  private final Position at;

  private Upgrades(Position at) {
    this.at = at;
  }

  /**
   * For {@code upgradable<toll> contract c(x) keeps k = { P }}:
   *
   * <pre>{@code
   * new current in {
   *   current!([]) |
   *   contract c(x) = { for (@now <<- current) { match now { [next] => @next!(caller(), x)  _ => P } } } |
   *   contract c(next: Name<toll>, handover, ...) = {
   *     if (caller() == deployer()) for (_ <- current) { current!([*next]) | handover!(*k) } } }
   * }</pre>
   */
  static Proc of(Proc.Upgradable declared) {
    return new Upgrades(declared.at()).upgradable(declared);
  }

  /**
   * For {@code upgrade contract c(x) keeps k = { P }}:
   *
   * <pre>{@code
   * new next, handover in { c!(*next, *handover, ...) | for (k <- handover) { contract next(@caller, x) = { P } } }
   * }</pre>
   */
  static Proc of(Proc.Upgrade upgrade) {
    return new Upgrades(upgrade.at()).upgrade(upgrade);
  }

  private Proc upgradable(Proc.Upgradable declared) {
    Bind call = declared.contract().binds().getFirst();
    List<Proc> forwarded = new ArrayList<>(List.of(builtin("caller")));
    fields(call).forEach(field -> forwarded.add(variableOf(field)));
    Proc choice =
        new Proc.Match(
            at,
            variable("the choice"),
            List.of(
                new Proc.Case(list(variable(SUCCESSOR)), send(name(SUCCESSOR), forwarded)),
                new Proc.Case(new Proc.Wildcard(at), declared.contract().body())));
    Proc served =
        new Proc.Receive(
            at,
            List.of(call),
            receive(List.of(name("the choice")), Bind.Arrow.PEEK, name(CURRENT), choice),
            null);

    Proc handOver =
        receive(
            List.of(wildcard()),
            Bind.Arrow.ONCE,
            name(CURRENT),
            new Proc.Par(
                at,
                List.of(
                    send(name(CURRENT), List.of(list(variable(SUCCESSOR)))),
                    send(name(HANDOVER), List.copyOf(declared.kept())))));
    Proc isPublisher = new Proc.Binary(at, Operator.EQUAL, builtin("caller"), builtin("deployer"));
    Proc refusal =
        new Proc.Call(
            at, "emit", List.of(new Proc.Text(at, "only its publisher may upgrade this contract")));
    Name offered =
        new Name(
            at,
            true,
            new Proc.Sorted(at, variable(SUCCESSOR), new Proc.SortName("Name", declared.toll())));
    Proc upgrades =
        receive(
            padded(List.of(offered, name(HANDOVER)), wildcard()),
            Bind.Arrow.REPEAT,
            call.channel(),
            new Proc.If(at, isPublisher, handOver, refusal));
    return fresh(List.of(CURRENT), List.of(send(name(CURRENT), List.of(list())), served, upgrades));
  }

  private Proc upgrade(Proc.Upgrade upgrade) {
    Bind call = upgrade.contract().binds().getFirst();
    List<Name> fields = new ArrayList<>(List.of(name(CALLER)));
    fields.addAll(fields(call));
    Proc successor = receive(fields, Bind.Arrow.REPEAT, name(SUCCESSOR), upgrade.contract().body());
    List<Name> kept = upgrade.kept().stream().map(it -> new Name(it.at(), false, it)).toList();
    Proc request =
        send(
            call.channel(),
            padded(List.of(variable(SUCCESSOR), variable(HANDOVER)), new Proc.Nil(at)));
    return fresh(
        List.of(SUCCESSOR, HANDOVER),
        List.of(request, receive(kept, Bind.Arrow.ONCE, name(HANDOVER), successor)));
  }

  private List<Name> fields(Bind call) {
    if (call.formals().rest() != null || call.formals().patterns().size() >= Limits.ARITY_MAX) {
      throw invalid(
          Lowering.at(at),
          "an upgradable contract has a fixed number of fields, up to " + (Limits.ARITY_MAX - 1),
          "");
    }
    return call.formals().patterns();
  }

  private static Proc variableOf(Name field) {
    Proc pattern = field.proc() instanceof Proc.Sorted sorted ? sorted.pattern() : field.proc();
    if (!(pattern instanceof Proc.Var)) {
      throw invalid(
          Lowering.at(field.at()),
          "each field of an upgradable contract is a variable",
          "Match it in the body.");
    }
    return pattern;
  }

  private static <T> List<T> padded(List<T> first, T filler) {
    return Stream.concat(first.stream(), Stream.generate(() -> filler))
        .limit(Limits.ARITY_MAX)
        .toList();
  }

  private Proc fresh(List<String> names, List<Proc> parts) {
    return new Proc.New(
        at,
        names.stream().map(it -> new Proc.Fresh(at, it, null)).toList(),
        new Proc.Par(at, parts));
  }

  private Proc receive(List<Name> fields, Bind.Arrow arrow, Name channel, Proc body) {
    return new Proc.Receive(
        at,
        List.of(new Bind(new Bind.Formals(fields, null), arrow, channel, List.of())),
        body,
        null);
  }

  private Proc send(Name channel, List<Proc> fields) {
    return new Proc.Send(at, channel, false, fields, null);
  }

  private Proc list(Proc... items) {
    return new Proc.Collection(at, Proc.Collection.Kind.LIST, List.of(items), null);
  }

  private Proc builtin(String name) {
    return new Proc.Call(at, name, List.of());
  }

  private Proc variable(String name) {
    return new Proc.Var(at, name);
  }

  private Name name(String name) {
    return new Name(at, true, variable(name));
  }

  private Name wildcard() {
    return new Name(at, false, new Proc.Wildcard(at));
  }
}
