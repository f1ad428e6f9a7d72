package tollgate.prover.flow;

import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Notation;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.draft.Variables;

/** Gives each field of each route its sort: another deployment's, the author's, or by flow. */
public final class Sorts {
  /** The types that the ledger has, for names that a program reaches without an import. */
  public interface Settled {
    Optional<ChannelType> openName(Data name);

    Optional<ChannelType> registered(Data uri);
  }

  private final Flow flow;
  private final Routes routes;
  private final Variables variables;
  private final BitSet stacks;
  private boolean isStrict = true;

  private Sorts(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    this.stacks = routes.stacks;
    this.variables = flow.draft.variables();
  }

  /**
   * Fills in the routes.
   *
   * @param imports the type of each imported name's variable
   */
  public static void assign(
      Flow flow,
      Routes routes,
      Map<Integer, ChannelType> imports,
      Settled settled,
      Strangers.Others others) {
    Sorts sorts = new Sorts(flow, routes);
    imports.forEach(sorts::adoptImport);
    sorts.adoptSettled(settled);
    routes.all().forEach(sorts::adoptDeclarations);
    sorts.findStacks();
    routes.all().forEach(sorts::infer);
    Strangers strangers = new Strangers(flow, routes, others);
    routes.strangers = strangers;
    for (Route route : routes.all()) {
      Shape price = strangers.price(route);
      if (price != null) {
        sorts.adopt(route, price);
      }
    }
  }

  /** Which expressions are stacks, in a draft whose stack fields may yet be sent other things. */
  static Predicate<Expr> stacks(Flow flow, Routes routes, Map<Integer, ChannelType> imports) {
    Sorts sorts = new Sorts(flow, routes);
    sorts.isStrict = false;
    imports.forEach(sorts::adoptImport);
    routes.all().forEach(sorts::adoptDeclarations);
    sorts.findStacks();
    return sorts::isStack;
  }

  /** Finds the stacks of a finished program, whose fields all have their sorts. */
  static void noteStacks(Flow flow, Routes routes) {
    Sorts sorts = new Sorts(flow, routes);
    sorts.noteDeclaredStacks();
    flow.procs.forEach(sorts::noteBoundStacks);
  }

  private void adoptImport(int variable, ChannelType type) {
    for (Route route : routes.onName(variable)) {
      if (route.arity() == Limits.ARITY_MAX
          && !type.shapes().isEmpty()
          && type.shapes().stream().noneMatch(it -> it.arity() == route.arity())) {
        throw mismatch(
            route,
            "`"
                + variables.name(variable)
                + "` was not published as upgradable, and takes no message this wide",
            "");
      }
      if (type.shapes().stream().noneMatch(shape -> shape.arity() == route.arity())
          && !type.shapes().isEmpty()) {
        throw mismatch(
            route,
            "`%s` takes messages of %s fields, not %s"
                .formatted(
                    variables.name(variable),
                    type.shapes().stream().map(Shape::arity).toList(),
                    route.arity()),
            "");
      }
      adopt(route, type.shape(route.arity()));
    }
  }

  private void adoptSettled(Settled settled) {
    for (Route route : routes.all()) {
      for (Value channel : route.channels) {
        Data name =
            channel instanceof Value.Registered(Data uri)
                ? uri
                : channel instanceof Value.Constant(Data literal) ? literal : null;
        if (name != null) {
          (channel instanceof Value.Registered ? settled.registered(name) : settled.openName(name))
              .stream()
                  .flatMap(type -> type.shapes().stream())
                  .filter(shape -> shape.arity() == route.arity())
                  .forEach(shape -> adopt(route, shape));
        }
      }
    }
  }

  /** A name that goes in a guarded field must take what the other side will send on it. */
  private void adopt(Route route, Shape shape) {
    if (shape.equals(route.given)) {
      return;
    }
    if (route.given != null) {
      throw mismatch(
          route,
          "`" + route.name + "` may be either of two names whose types differ",
          "Use a name of its own for each.");
    }
    route.given = shape;
    for (int i = 0; i < shape.arity(); i++) {
      route.sorts.set(i, shape.fields().get(i));
      if (shape.fields().get(i) instanceof Sort.Chan(Shape reply)) {
        for (Proc.Send send : route.sends) {
          flow.values(send.arguments().get(i)).stream()
              .flatMap(name -> routes.on(name).stream())
              .filter(each -> each.arity() == reply.arity())
              .forEach(each -> adopt(each, reply));
        }
      }
    }
  }

  private void adoptDeclarations(Route route) {
    for (Proc.Bind bind : route.binds()) {
      for (int i = 0; i < route.arity(); i++) {
        for (int variable : Terms.wholeBinders(bind.patterns().get(i))) {
          settle(route, i, variables.declared(variable));
        }
      }
    }
  }

  private void settle(Route route, int field, Sort sort) {
    Sort known = route.sort(field);
    if (sort == Sort.Basic.ANY || sort.equals(known)) {
      return;
    }
    if (known != Sort.Basic.ANY || route.given != null) {
      throw mismatch(
          route,
          "field %s of `%s` is both %s and %s"
              .formatted(field + 1, route.name, Notation.of(known), Notation.of(sort)),
          "Messages with the same number of fields on one name share their sorts.");
    }
    route.sorts.set(field, sort);
  }

  /** A stack makes a stack of each field that it goes in, and of each variable for that field. */
  private void findStacks() {
    noteDeclaredStacks();
    for (int before = -1; before < stacks.cardinality(); ) {
      before = stacks.cardinality();
      flow.procs.forEach(this::noteBoundStacks);
      routes.all().forEach(this::spreadStacks);
    }
  }

  private void noteDeclaredStacks() {
    for (int variable = 0; variable < variables.count(); variable++) {
      stacks.set(variable, variables.declared(variable) == Sort.Basic.STACK);
    }
  }

  private void noteBoundStacks(Proc proc) {
    if (proc instanceof Proc.Split split) {
      stacks.set(split.slot(), split.slot() + 2);
    } else if (proc instanceof Proc.Match match && isStack(match.target())) {
      match.cases().forEach(each -> Terms.wholeBinders(each.pattern()).forEach(stacks::set));
    }
  }

  private void spreadStacks(Route route) {
    for (int i = 0; i < route.arity(); i++) {
      for (Proc.Send send : route.sends) {
        settle(route, i, isStack(send.arguments().get(i)) ? Sort.Basic.STACK : Sort.Basic.ANY);
      }
      if (route.sort(i) == Sort.Basic.STACK) {
        for (Proc.Bind bind : route.binds()) {
          Terms.wholeBinders(bind.patterns().get(i)).forEach(stacks::set);
        }
        for (Proc.Send send : isStrict ? route.sends : List.<Proc.Send>of()) {
          requireStack(route, send, i);
        }
      } else {
        for (Proc.Bind bind : route.binds()) {
          if (Terms.wholeBinders(bind.patterns().get(i)).stream().anyMatch(stacks::get)) {
            settle(route, i, Sort.Basic.STACK);
          }
        }
      }
    }
  }

  private void requireStack(Route route, Proc.Send send, int field) {
    Expr argument = send.arguments().get(field);
    if (argument instanceof Expr.Var variable
        && flow.values(argument).stream().allMatch(Value.Foreign.class::isInstance)) {
      stacks.set(variable.slot());
    }
    if (!isStack(argument)) {
      throw new Objection(
          "sort-mismatch",
          send.at(),
          "field " + (field + 1) + " of `" + route.name + "` takes a stack",
          "Send `draw(purse, amount)`, or `()` for the empty stack.");
    }
  }

  private boolean isStack(Expr expr) {
    if (expr instanceof Expr.Apply(int _, Op op, List<Expr> _)) {
      return op == Op.STACK_EMPTY || op == Op.STACK_JOIN || op == Op.STACK_REHOME;
    }
    return expr instanceof Expr.Var variable && stacks.get(variable.slot());
  }

  private void infer(Route route) {
    boolean isOpen =
        Flow.present(route.channels).stream().anyMatch(it -> !Flow.hasIdentity(it))
            || routes.mayPrint(route);
    if (isOpen && route.sorts.contains(Sort.Basic.STACK)) {
      throw mismatch(
          route,
          "a stack travels on `" + route.name + "`, where anyone may listen",
          "Use a name from `new`, and publish it if others must send on it.");
    }
    for (int i = 0; i < route.arity() && route.given == null && !route.listeners.isEmpty(); i++) {
      if (route.sort(i) == Sort.Basic.ANY) {
        inferFromValues(route, i);
        route.replies.set(i, reply(route, i));
      }
    }
    if (route.given == null && route.listeners.isEmpty() && isCallOnStranger(route)) {
      route.allowance = Flow.ALLOWANCE;
    }
  }

  /** A call brings a name to be answered on. An answer mostly meets a `for`, which has no toll. */
  private boolean isCallOnStranger(Route route) {
    return Flow.areStrangers(route.channels)
        && route.sends.stream().noneMatch(Proc.Send::persistent)
        && route.sends.stream().map(Proc.Send::arguments).anyMatch(this::bringsName);
  }

  /** It brings one of this program's, or ends by passing on one that it was given. */
  private boolean bringsName(List<Expr> fields) {
    return (fields.size() > 1 && Flow.areStrangers(flow.values(fields.getLast())))
        || fields.stream()
            .flatMap(field -> flow.values(field).stream())
            .anyMatch(value -> value.kind() == Kind.NAME);
  }

  /** Only the sorts that help to bound a size are worth a test in every send. */
  private void inferFromValues(Route route, int field) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    for (Proc.Send send : route.sends) {
      flow.values(send.arguments().get(field)).forEach(value -> kinds.add(value.kind().widened()));
    }
    for (Sort.Basic sort : List.of(Sort.Basic.LIST, Sort.Basic.SET, Sort.Basic.MAP)) {
      if (kinds.equals(Set.of(Kind.of(sort))) && routes.isClosed(route)) {
        route.sorts.set(field, sort);
      }
    }
    kinds.remove(Kind.ANY);
    route.mayCount.set(field, kinds.equals(Set.of(Kind.INT)));
  }

  /** The one route that every receive of a published route answers a field's name on. */
  private @Nullable Route reply(Route route, int field) {
    Route only = null;
    for (Flow.Listener listener : route.listeners) {
      Value.Origin origin = new Value.Origin(listener.site(), field, true);
      List<Route> found = routes.on(new Value.Foreign(Kind.ANY, origin, true));
      if (found.size() != 1 || (only != null && !only.equals(found.getFirst()))) {
        return null;
      }
      only = found.getFirst();
    }
    boolean isPlainReply =
        only != null
            && only.listeners.isEmpty()
            && only.given == null
            && only.channels.stream().allMatch(Value.Foreign.class::isInstance);
    return isPlainReply ? only : null;
  }

  private static Objection mismatch(Route route, String message, String advice) {
    int at = route.sends.isEmpty() ? route.receives().getFirst().at() : route.sends.getFirst().at();
    return new Objection("sort-mismatch", at, message, advice);
  }
}
