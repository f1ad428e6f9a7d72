package tollgate.prover.lower;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.syntax.Bind;

/** A private contract's name, while its {@link Rewrites} are carried out. */
final class PrivateContract implements Binding {
  /** The name turns out not to be private, or else to need too many copies. */
  static final class Unfit extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int name;
    final boolean isExposed;

    Unfit(int name, boolean isExposed) {
      super(null, null, false, false);
      this.name = name;
      this.isExposed = isExposed;
    }
  }

  /** Each copy takes a slot, and a frame must hold them all with room to spare. */
  static final int COPIES_MAX = 160;

  /** Unrolled contracts inside unrolled contracts multiply. */
  private static final int VARIABLES_MAX = 20_000;

  /** A contract on this name, and the list that its copies go into. */
  private record Definition(tollgate.syntax.Proc.Receive receive, Scope scope, List<Proc> copies) {}

  private final Lowering lowering;
  private final String name;
  private final int at;
  private final List<Integer> lifted = new ArrayList<>();
  private final List<Definition> definitions = new ArrayList<>();

  /** A channel for each map from fields to the constants that some send gives them. */
  private final Map<Map<Integer, Data>, Integer> channels = new LinkedHashMap<>();

  PrivateContract(Lowering lowering, String name, int at, Scope outer) {
    this.lowering = lowering;
    this.name = name;
    this.at = at;
    for (int position : lowering.rewrites.lifted(at)) {
      // One that is bound inside the `new` might differ between the contract and its caller.
      if (outer.boundAt(position, lowering.variables) != null) {
        lifted.add(position);
      }
    }
  }

  @Override
  public Expr value() {
    throw new Unfit(at, true);
  }

  /** Returns the channel for these arguments, and appends the lifted variables to them. */
  Expr route(List<Expr> arguments, Scope scope) {
    if (scope.place() == Scope.Place.QUOTED) {
      throw new Unfit(at, true);
    }
    Map<Integer, Data> constants = new TreeMap<>();
    for (int i = 0; i < arguments.size() && lowering.rewrites.isUnrolled(at); i++) {
      if (arguments.get(i) instanceof Expr.Const constant) {
        constants.put(i, constant.value());
      }
    }
    lifted.forEach(position -> arguments.add(variableAt(position, scope)));
    Integer channel = channels.get(constants);
    return new Expr.Var(channel == null ? open(constants) : channel);
  }

  private Expr.Var variableAt(int position, Scope scope) {
    return Objects.requireNonNull(scope.boundAt(position, lowering.variables));
  }

  private int open(Map<Integer, Data> constants) {
    if (channels.size() == COPIES_MAX || lowering.variables.count() > VARIABLES_MAX) {
      throw new Unfit(at, false);
    }
    int channel = lowering.variables.add(name, at);
    channels.put(constants, channel);
    definitions.forEach(definition -> copy(definition, constants, channel));
    return channel;
  }

  /** Returns a process that will hold the copies of a contract on this name. */
  Proc define(tollgate.syntax.Proc.Receive receive, Scope scope) {
    Bind bind = receive.binds().getFirst();
    boolean isPlain = receive.binds().size() == 1 && bind.formals().rest() == null;
    if (!isPlain || bind.arrow() != Bind.Arrow.REPEAT || scope.place() == Scope.Place.QUOTED) {
      throw new Unfit(at, true);
    }
    Definition definition = new Definition(receive, scope, new ArrayList<>());
    definitions.add(definition);
    channels.forEach((constants, channel) -> copy(definition, constants, channel));
    return new Proc.Par(definition.copies());
  }

  private void copy(Definition definition, Map<Integer, Data> constants, int channel) {
    lowering.copies.add(
        () -> {
          Scope scope = definition.scope();
          List<Integer> originals =
              lifted.stream().map(position -> variableAt(position, scope).slot()).toList();
          Receives.Copy copy = new Receives.Copy(channel, constants, originals);
          definition.copies().add(lowering.receives.copy(definition.receive(), copy, scope));
        });
  }

  /** Declares the channels around {@code body}. */
  Proc around(Proc body) {
    Proc result = body;
    for (int channel : channels.values()) {
      result = Lowering.fresh(channel, result);
    }
    return result;
  }
}
