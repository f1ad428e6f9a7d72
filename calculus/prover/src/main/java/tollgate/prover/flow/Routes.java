package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Notation;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Partition;
import tollgate.prover.draft.Terms;

/** Groups a draft's sends and binds into routes. */
public final class Routes {
  private record Key(Value channel, int arity) {}

  private final Flow flow;
  private final List<Route> all = new ArrayList<>();
  private final IdentityHashMap<Object, Route> bySite = new IdentityHashMap<>();
  private final Map<Value, List<Route>> byChannel = new LinkedHashMap<>();

  @Nullable Strangers strangers;

  /** The variables that are stacks. They are known once the sorts are. */
  final BitSet stacks = new BitSet();

  private Routes(Flow flow) {
    this.flow = flow;
  }

  /**
   * Finds the routes.
   *
   * @param separating whether to give each method of an object, as in {@code contract o(@"get",
   *     ret)}, a route of its own. One method may then call another without forming a cycle
   */
  public static Routes of(Flow flow, boolean separating) {
    Routes routes = new Routes(flow);
    routes.all.addAll(routes.group(flow.sends, flow.listeners, routes.byChannelAndArity()));
    if (separating) {
      routes.separate();
    }
    for (Route route : routes.all) {
      route.sends.forEach(send -> routes.bySite.put(send, route));
      route.listeners.forEach(listener -> routes.bySite.put(listener.bind(), route));
      route.channels.forEach(
          channel -> routes.byChannel.computeIfAbsent(channel, _ -> new ArrayList<>()).add(route));
    }
    return routes;
  }

  /** Those of a finished program, whose fields all have their sorts. */
  public static Routes ofBuilt(Flow flow) {
    Routes routes = of(flow, false);
    routes.all.forEach(it -> Collections.copy(it.sorts, it.builtShape().fields()));
    Sorts.noteStacks(flow, routes);
    return routes;
  }

  private Partition byChannelAndArity() {
    Partition partition = new Partition();
    Map<Key, Object> firstSites = new LinkedHashMap<>();
    flow.sends.forEach(it -> note(it, it.channel(), it.shape().arity(), partition, firstSites));
    for (Flow.Listener listener : flow.listeners) {
      Proc.Bind bind = listener.bind();
      note(bind, bind.channel(), bind.shape().arity(), partition, firstSites);
    }
    List<Key> open =
        firstSites.keySet().stream().filter(key -> !Flow.hasIdentity(key.channel())).toList();
    for (Key one : open) {
      for (Key other : one.channel() instanceof Value.Constant ? List.<Key>of() : open) {
        if (one.arity() == other.arity() && Store.mayEqual(one.channel(), other.channel())) {
          partition.unite(
              Objects.requireNonNull(firstSites.get(one)),
              Objects.requireNonNull(firstSites.get(other)));
        }
      }
    }
    return partition;
  }

  /** The printer joins no route, since it takes a message of any shape. */
  private void note(
      Object site, Expr channel, int arity, Partition partition, Map<Key, Object> firstSites) {
    for (Value value : flow.values(channel)) {
      if (value != Value.Given.PRINTER) {
        partition.unite(firstSites.computeIfAbsent(new Key(value, arity), _ -> site), site);
      }
    }
  }

  private List<Route> group(
      List<Proc.Send> sends, List<Flow.Listener> listeners, Partition partition) {
    List<Route> routes = new ArrayList<>();
    IdentityHashMap<Object, Route> byRoot = new IdentityHashMap<>();
    for (Flow.Listener listener : listeners) {
      Proc.Bind bind = listener.bind();
      join(partition.find(bind), bind.channel(), bind.shape().arity(), byRoot, routes)
          .listeners
          .add(listener);
    }
    for (Proc.Send send : sends) {
      join(partition.find(send), send.channel(), send.shape().arity(), byRoot, routes)
          .sends
          .add(send);
    }
    return routes;
  }

  private Route join(
      Object root, Expr channel, int arity, Map<Object, Route> byRoot, List<Route> routes) {
    Route route = byRoot.get(root);
    if (route == null) {
      route = new Route(arity);
      route.name = describe(channel);
      byRoot.put(root, route);
      routes.add(route);
    }
    route.channels.addAll(flow.values(channel));
    route.channels.remove(Value.Given.PRINTER);
    return route;
  }

  private String describe(Expr channel) {
    if (channel instanceof Expr.Var variable) {
      return flow.draft.variables().name(variable.slot());
    }
    if (channel instanceof Expr.Const constant) {
      return "@" + Notation.of(constant.value());
    }
    return flow.values(channel).contains(Value.Given.PRINTER) ? "stdout" : "@{...}";
  }

  /** A shape belongs to an arity, so routes that share a channel get different ones. */
  private void separate() {
    Map<Value, BitSet> used = new HashMap<>();
    for (Route route : all) {
      route.channels.forEach(it -> used.computeIfAbsent(it, _ -> new BitSet()).set(route.arity()));
    }
    Set<Proc> quoted = quotedProcs();
    for (Route route : List.copyOf(all)) {
      if (isClosed(route) && route.sends.stream().noneMatch(quoted::contains)) {
        List<Route> parts = group(route.sends, route.listeners, byPatterns(route));
        if (parts.size() > 1 && pad(route, parts, used)) {
          all.remove(route);
          all.addAll(parts);
        }
      }
    }
  }

  /** A pattern could take a quoted send apart, and would see its padding. */
  private Set<Proc> quotedProcs() {
    Set<Proc> quoted = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Proc proc : flow.procs) {
      for (Expr operand : Proc.operandsOf(proc)) {
        Terms.forEachPart(
            operand,
            part -> {
              if (part instanceof Expr.Quote quote) {
                Terms.forEachProc(quote.body().proc(), quoted::add);
              }
            });
      }
    }
    return quoted;
  }

  private Partition byPatterns(Route route) {
    Partition partition = new Partition();
    for (Flow.Listener listener : route.listeners) {
      for (Proc.Send send : flow.senders(listener.bind())) {
        if (flow.reaches(send, listener.bind())) {
          partition.unite(listener.bind(), send);
        }
      }
    }
    return partition;
  }

  /** Returns false if there are too few arities, or if the padding might be printed. */
  private boolean pad(Route whole, List<Route> parts, Map<Value, BitSet> used) {
    BitSet taken = new BitSet();
    whole.channels.forEach(channel -> taken.or(used.get(channel)));
    for (Route part : parts.subList(1, parts.size())) {
      int arity = taken.nextClearBit(whole.arity());
      taken.set(arity);
      part.padding = arity - whole.arity();
    }

    whole.channels.forEach(channel -> used.put(channel, taken));
    return !mayPrint(whole) && taken.length() <= Limits.ARITY_MAX + 1;
  }

  public boolean mayPrint(Route route) {
    return route.sends.stream()
        .anyMatch(it -> flow.values(it.channel()).contains(Value.Given.PRINTER));
  }

  /** Whether no other deployment can send or listen on a route. */
  public boolean isClosed(Route route) {
    return route.channels.stream()
        .noneMatch(it -> flow.isShared(it) || flow.published.contains(it));
  }

  /** Whether one of a route's channels also carries messages of this arity. */
  public boolean sharesChannel(Route route, int arity) {
    return route.channels.stream()
        .flatMap(it -> on(it).stream())
        .anyMatch(it -> it.arity() == arity);
  }

  /** They are known once the sorts are. */
  public Strangers strangers() {
    return Objects.requireNonNull(strangers);
  }

  public boolean isStack(int variable) {
    return stacks.get(variable);
  }

  public boolean handleTokens() {
    return flow.draft.draws().stream().anyMatch(it -> it.amount() != null)
        || all.stream().anyMatch(it -> it.sorts.contains(Sort.Basic.STACK));
  }

  public List<Route> all() {
    return all;
  }

  public Route of(Proc.Send send) {
    return Objects.requireNonNull(bySite.get(send));
  }

  public Route of(Proc.Bind bind) {
    return Objects.requireNonNull(bySite.get(bind));
  }

  public List<Route> on(Value channel) {
    return byChannel.getOrDefault(channel, List.of());
  }

  /** The routes of a new, imported or published name. */
  public List<Route> onName(int variable) {
    return on(new Value.Name(variable));
  }

  /** The routes of each literal that a send or receive names as its channel. */
  public Map<Data, List<Route>> onLiterals() {
    Map<Data, List<Route>> literals = new LinkedHashMap<>();
    List<Expr> channels = new ArrayList<>();
    flow.sends.forEach(send -> channels.add(send.channel()));
    flow.listeners.forEach(listener -> channels.add(listener.bind().channel()));
    for (Expr channel : channels) {
      if (channel instanceof Expr.Const(Data literal)) {
        literals.put(literal, on(new Value.Constant(literal)));
      }
    }
    return literals;
  }
}
