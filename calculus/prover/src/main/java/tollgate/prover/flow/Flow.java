package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.lower.Constants;

/**
 * The values that each expression of a draft may have, found by going over it until none is new.
 */
public final class Flow {
  /** A bind, with its place in the list of all of them. */
  public record Listener(int site, Proc.Receive receive, Proc.Bind bind) {}

  /** Each takes at least 8 bytes, so more could not be encoded. */
  private static final int SITES_MAX = Limits.PROGRAM_BYTES_MAX / 8;

  /** The tokens offered to another deployment's contract or code whose cost cannot be looked up. */
  static final long ALLOWANCE = 100;

  final Draft draft;
  public final Trust trust = new Trust(this);
  public final List<Proc> procs = new ArrayList<>();
  final List<Proc.Send> sends = new ArrayList<>();
  public final List<Listener> listeners = new ArrayList<>();
  public final Set<Value> published = new HashSet<>();

  /** What other deployments may get hold of. */
  final Set<Value> escaped = new LinkedHashSet<>();

  private final Set<Proc> tried = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Agenda agenda = new Agenda();
  private final Store store;
  private final Matching matching;
  private final Operations operations;
  private final IdentityHashMap<Expr, Set<Value>> results = new IdentityHashMap<>();
  private final IdentityHashMap<Expr.Quote, Value.Code> codes = new IdentityHashMap<>();
  private final Map<Value, Senders> sendsOnNames = new LinkedHashMap<>();
  private final Map<Value, Senders> sendsOnComputedNames = new LinkedHashMap<>();

  /** The places in {@link #procs} of the sends on one channel. */
  private record Senders(SortedSet<Integer> places) {}

  /** The terms that the checks have followed values through: a measure of their work. */
  public long termsFollowed;

  /** Whether its arguments are the ends of ranges, for whose signs no one has answered. */
  boolean hasRanges;

  private boolean knowsArguments;
  private @Nullable Nesting nesting;
  private @Nullable Successions successions;

  private Flow(Draft draft) {
    this.draft = draft;
    this.store = new Store(draft.variables().count(), agenda);
    this.matching = new Matching(store, draft.variables());
    this.operations = new Operations(store);
  }

  public static Flow of(Draft draft) {
    return of(draft, List.of());
  }

  /** The same for some deployments' arguments and the values of their formulas. */
  public static Flow of(Draft draft, List<List<Data>> arguments) {
    Flow flow = new Flow(draft);
    flow.seed(arguments);
    Terms.forEachProc(draft.body(), flow::collect);
    if (flow.sends.size() + flow.listeners.size() > SITES_MAX) {
      throw new Objection(
          "too-large",
          0,
          "the program has more than " + SITES_MAX + " sends and receives",
          "Split it up.");
    }
    do {
      flow.round();
    } while (flow.store.hasGrown());
    return flow;
  }

  private void seed(List<List<Data>> arguments) {
    hasRanges = arguments.stream().distinct().count() > 1;
    knowsArguments = !arguments.isEmpty() && !draft.inputs().isEmpty();
    for (List<Integer> inputs : List.of(draft.inputs(), draft.purses())) {
      for (int input : inputs) {
        int parameter = knowsArguments ? draft.inputs().indexOf(input) : -1;
        Set<Value> values = store.variable(input);
        if (parameter < 0) {
          values.add(new Value.Computed(Kind.of(draft.variables().declared(input))));
        } else {
          arguments.forEach(it -> values.add(new Value.Constant(it.get(parameter))));
        }
      }
    }
    draft.imports().forEach(each -> escaped.add(name(each.variable())));
    draft.publications().forEach(each -> published.add(name(each.variable())));
  }

  private Value name(int variable) {
    Value name = new Value.Name(variable);
    store.variable(variable).add(name);
    return name;
  }

  private void collect(Proc proc) {
    procs.add(proc);
    switch (proc) {
      case Proc.New fresh -> name(fresh.slot());
      case Proc.Send send -> sends.add(send);
      case Proc.Try attempt -> Terms.forEachInActivation(attempt.attempt(), tried::add);
      case Proc.Receive receive ->
          receive.binds().forEach(it -> listeners.add(new Listener(listeners.size(), receive, it)));
      default -> {}
    }
  }

  private void round() {
    IntStream.range(0, procs.size()).forEach(place -> agenda.add(() -> visit(place)));
    listeners.forEach(listener -> agenda.add(() -> deliver(listener)));
    agenda.finish();
    store.add(escaped, operations.registered);
    for (Value value : List.copyOf(escaped)) {
      if (value instanceof Value.Collection collection) {
        store.add(escaped, collection.keys);
        store.add(escaped, collection.items);
      } else if (value instanceof Value.Code code) {
        store.add(escaped, code.contents);
      }
    }
  }

  private void visit(int place) {
    Proc proc = procs.get(place);
    Proc.operandsOf(proc).forEach(operand -> Terms.forEachPart(operand, this::evaluate));
    if (proc instanceof Proc.Match match) {
      match.cases().forEach(each -> matching.bind(each.pattern(), values(match.target())));
    } else if (proc instanceof Proc.Send send) {
      post(place, send);
    }
  }

  private void evaluate(Expr expr) {
    Set<Value> values =
        switch (expr) {
          case Expr.Var _ -> Set.of();
          case Expr.Const constant -> Set.of(new Value.Constant(constant.value()));
          case Expr.Apply apply ->
              worksOut(apply) instanceof Expr.Const(Data known)
                  ? Set.of(new Value.Constant(known))
                  : operations.apply(apply, operandValues(apply));
          case Expr.Matches _ -> Set.of(new Value.Computed(Kind.BOOL));
          case Expr.Quote quote -> Set.of(code(quote));
        };
    if (!values.isEmpty()) {
      store.add(results.computeIfAbsent(expr, _ -> new LinkedHashSet<>()), values);
    }
  }

  /** Where the arguments are known, so is what is made of them alone. */
  private Expr worksOut(Expr.Apply apply) {
    if (!knowsArguments || apply.operands().isEmpty() || !trust.isFixed(apply)) {
      return apply;
    }
    List<Expr> operands = new ArrayList<>();
    for (Expr operand : apply.operands()) {
      List<Data> known = literals(List.of(operand));
      operands.add(known.size() == 1 ? new Expr.Const(known.getFirst()) : operand);
    }
    return Constants.fold(apply.at(), apply.op(), operands);
  }

  private Value code(Expr.Quote quote) {
    Value.Code code = codes.computeIfAbsent(quote, Value.Code::new);
    Terms.forEachProc(
        quote.body().proc(),
        proc -> Proc.operandsOf(proc).forEach(it -> store.add(code.contents, values(it))));
    for (Value value : List.copyOf(code.contents)) {
      if (value instanceof Value.Code inner) {
        store.add(code.contents, inner.contents);
      }
    }
    return code;
  }

  private Senders sendersOn(Value channel) {
    boolean isNamed = hasIdentity(channel) || channel instanceof Value.Constant;
    return (isNamed ? sendsOnNames : sendsOnComputedNames)
        .computeIfAbsent(channel, _ -> new Senders(new TreeSet<>()));
  }

  private void post(int place, Proc.Send send) {
    for (Value channel : values(send.channel())) {
      if (sendersOn(channel).places().add(place)) {
        store.noteGrowth(sendersOn(channel));
      }
      if (isShared(channel)) {
        send.arguments().forEach(argument -> store.add(escaped, values(argument)));
      }
    }
  }

  private void deliver(Listener listener) {
    List<Pattern> patterns = listener.bind().patterns();
    for (Proc.Send send : senders(listener.bind())) {
      if (reaches(send, listener.bind())) {
        for (int i = 0; i < patterns.size(); i++) {
          matching.bind(patterns.get(i), values(send.arguments().get(i)));
        }
      }
    }
    for (Value channel : List.copyOf(values(listener.bind().channel()))) {
      boolean isCaller = published.contains(channel) || isFromCaller(channel);
      for (int i = 0; i < patterns.size() && (isCaller || isShared(channel)); i++) {
        Value.Origin origin = new Value.Origin(listener.site(), i, isCaller);
        matching.bind(patterns.get(i), Set.of(new Value.Foreign(Kind.ANY, origin, true)));
      }
    }
  }

  public static boolean isFromCaller(Value value) {
    return value instanceof Value.Foreign foreign && foreign.origin().isCaller();
  }

  /** Whether they all come from other deployments, and not through a published name's type. */
  static boolean areStrangers(Set<Value> values) {
    return !values.isEmpty()
        && values.stream().allMatch(it -> Store.mayBeAnyName(it) && !isFromCaller(it));
  }

  /** Without the Nil that a map gives for a missing key, unless that is all there is. */
  public static Set<Value> present(Set<Value> values) {
    Set<Value> rest = new LinkedHashSet<>(values);
    rest.remove(new Value.Constant(Data.NIL));
    return rest.isEmpty() ? values : rest;
  }

  /** Whether a channel is told from others by where it came from, and not by its contents. */
  public static boolean hasIdentity(Value channel) {
    return channel.kind() == Kind.NAME || Store.mayBeAnyName(channel);
  }

  /** Whether other deployments may both send and listen on a channel. */
  public boolean isShared(Value channel) {
    return channel instanceof Value.Name
        ? escaped.contains(channel)
        : channel != Value.Given.PRINTER;
  }

  /** The sends, of any arity, on a channel that may be this bind's. */
  List<Proc.Send> senders(Proc.Bind bind) {
    List<Proc.Send> found = new ArrayList<>();
    for (Value channel : values(bind.channel())) {
      addTo(found, sendersOn(channel));
      BiConsumer<Value, Senders> ifEqual =
          (other, some) -> {
            if (!hasIdentity(other) && !other.equals(channel) && Store.mayEqual(channel, other)) {
              addTo(found, some);
            }
          };
      if (!hasIdentity(channel)) {
        sendsOnComputedNames.forEach(ifEqual);
        if (!(channel instanceof Value.Constant)) {
          sendsOnNames.forEach(ifEqual);
        }
      }
    }
    return found;
  }

  private void addTo(List<Proc.Send> found, Senders senders) {
    agenda.watch(senders).places().forEach(place -> found.add((Proc.Send) procs.get(place)));
  }

  /** Whether a send's fields may match a bind's patterns. */
  public boolean reaches(Proc.Send send, Proc.Bind bind) {
    boolean reaches = send.arguments().size() == bind.patterns().size();
    for (int i = 0; i < bind.patterns().size() && reaches; i++) {
      Pattern pattern = bind.patterns().get(i);
      reaches =
          pattern instanceof Pattern.Bind
              || pattern instanceof Pattern.Wildcard
              || !matching.admitted(pattern, values(send.arguments().get(i))).isEmpty();
    }
    return reaches;
  }

  public Set<Value> values(Expr expr) {
    return agenda.watch(
        expr instanceof Expr.Var variable
            ? store.variable(variable.slot())
            : results.computeIfAbsent(expr, _ -> new LinkedHashSet<>()));
  }

  /** The same, for an expression that may be a literal which the draft does not have. */
  public Set<Value> valuesOrLiteral(Expr expr) {
    return expr instanceof Expr.Const(Data literal)
        ? Set.of(new Value.Constant(literal))
        : values(expr);
  }

  List<Set<Value>> operandValues(Expr.Apply apply) {
    List<Set<Value>> operands = new ArrayList<>();
    apply.operands().forEach(operand -> operands.add(values(operand)));
    return operands;
  }

  public Draft draft() {
    return draft;
  }

  public Nesting nesting() {
    if (nesting == null) {
      nesting = new Nesting(draft.body());
    }
    return nesting;
  }

  boolean isPublishedName(Expr channel) {
    return channel instanceof Expr.Var(int variable)
        && published.contains(new Value.Name(variable));
  }

  /** Whether it publishes a name, or takes over the calls on one. */
  public boolean servesCallers() {
    return !published.isEmpty() || !successions().upgraded.isEmpty();
  }

  public boolean isImport(int variable) {
    return draft.imports().stream().anyMatch(it -> it.variable() == variable);
  }

  public boolean isBox(Value value) {
    return value instanceof Value.Name(int variable) && draft.variables().isBox(variable);
  }

  public boolean uses(Op op) {
    return procs.stream()
        .flatMap(it -> Terms.parts(it).stream())
        .anyMatch(it -> it instanceof Expr.Apply apply && apply.op() == op);
  }

  public Successions successions() {
    if (successions == null) {
      successions = new Successions(this);
    }
    return successions;
  }

  /** The primitive that an application stands for. */
  public Op op(Expr.Apply apply) {
    return Operations.resolve(apply.op(), operandValues(apply));
  }

  /** Whether an expression may be an Int, and is known to be nothing else. */
  public boolean isInt(Expr expr) {
    return !values(expr).isEmpty()
        && values(expr).stream()
            .allMatch(it -> it.kind().isWithin(Kind.INT) || it.kind() == Kind.ANY);
  }

  /** The program's own quotes that an expression may be. */
  public List<Expr.Quote> quotes(Expr expr) {
    return quotes(values(expr));
  }

  /** The processes that may run: all but those in quotes that no running {@code *x} can be. */
  public Set<Proc> running(boolean isRunByOthers) {
    Set<Proc> running = Collections.newSetFromMap(new IdentityHashMap<>());
    addRunning(draft.body(), running);
    if (isRunByOthers) {
      quotes(escaped).forEach(quote -> addRunning(quote.body().proc(), running));
    }
    return running;
  }

  private void addRunning(Proc proc, Set<Proc> running) {
    if (running.add(proc)) {
      Terms.children(proc).forEach(child -> addRunning(child, running));
      if (proc instanceof Proc.Eval eval) {
        quotes(eval.code()).forEach(quote -> addRunning(quote.body().proc(), running));
      }
    }
  }

  /** The positions of the quotes that this program never runs. */
  public SortedSet<Integer> quotesNeverRun() {
    Set<Proc> running = running(false);
    SortedSet<Integer> positions = new TreeSet<>();
    codes.keySet().forEach(quote -> positions.add(quote.at()));
    codes.keySet().stream()
        .filter(it -> running.contains(it.body().proc()))
        .forEach(it -> positions.remove(it.at()));
    return positions;
  }

  private static List<Expr.Quote> quotes(Set<Value> values) {
    List<Expr.Quote> quotes = new ArrayList<>();
    for (Value value : values) {
      if (value instanceof Value.Code code) {
        quotes.add(code.quote);
      }
    }
    return quotes;
  }

  /** The bind that a value from another deployment came to, if it is known. */
  public @Nullable Listener listenerOf(Value value) {
    return value instanceof Value.Foreign foreign && foreign.origin().site() >= 0
        ? listeners.get(foreign.origin().site())
        : null;
  }

  /** The variables whose statements hold for an expression: its own, and the fields it came in. */
  private IntStream statedBy(Expr expr) {
    List<Integer> found =
        new ArrayList<>(expr instanceof Expr.Var own ? List.of(own.slot()) : List.of());
    for (Value value : values(expr)) {
      Listener listener = listenerOf(value);
      if (listener != null && value instanceof Value.Foreign foreign && foreign.isWhole()) {
        found.addAll(Terms.wholeBinders(listener.bind().patterns().get(foreign.origin().field())));
      }
    }
    return found.stream().mapToInt(Integer::intValue);
  }

  /** The most that other deployments' code in an expression is stated to cost, or -1. */
  long statedCost(Expr expr) {
    boolean isForeign =
        values(expr).stream()
            .anyMatch(it -> it instanceof Value.Foreign foreign && foreign.isWhole());
    return statedBy(expr)
        .mapToLong(
            it ->
                isForeign && draft.variables().declared(it) instanceof Sort.Code(long cost)
                    ? cost
                    : -1)
        .max()
        .orElse(-1);
  }

  /** The toll that the author offers on a channel. */
  long offer(Expr channel) {
    return statedBy(channel).mapToLong(draft.variables()::offer).max().orElse(0);
  }

  /** Whether an expression may be of a kind. Nothing is known of one that never has a value. */
  public boolean mayBe(Expr expr, Kind kind) {
    return values(expr).isEmpty() || values(expr).stream().anyMatch(it -> it.mayBe(kind));
  }

  public boolean isWithin(Expr expr, Kind kind) {
    return !values(expr).isEmpty()
        && values(expr).stream().allMatch(it -> it.kind().isWithin(kind));
  }

  /** Whether a {@code try} would catch a process's fault. */
  public boolean isTried(Proc proc) {
    return tried.contains(proc);
  }

  boolean hasTimers() {
    return sends.stream().anyMatch(it -> it.timeMs() != null)
        || listeners.stream().anyMatch(it -> it.receive().deadline() != null);
  }

  Set<Value> registered() {
    return operations.registered;
  }

  /** The values of some expressions, and all that is inside those. */
  public Set<Value> within(List<Expr> exprs) {
    return closure(exprs.stream().flatMap(it -> values(it).stream()).toList());
  }

  public static Set<Value> closure(Collection<Value> outermost) {
    Set<Value> all = new LinkedHashSet<>();
    for (Deque<Value> due = new ArrayDeque<>(outermost); !due.isEmpty(); ) {
      Value value = due.remove();
      if (all.add(value) && value instanceof Value.Collection collection) {
        due.addAll(collection.keys);
        due.addAll(collection.items);
      }
    }
    return all;
  }

  /** The literals that some expressions may be, or none if they may be anything else. */
  public List<Data> literals(List<Expr> exprs) {
    Set<Data> literals = new LinkedHashSet<>();
    for (Expr expr : exprs) {
      for (Value value : values(expr)) {
        if (!(value instanceof Value.Constant(Data literal)) || operations.bundlesLiterals) {
          return List.of();
        }
        literals.add(literal);
      }
    }
    return List.copyOf(literals);
  }

  public List<Proc.Send> sends() {
    return sends;
  }

  /** The arities of the sends on a bind's channel. */
  public SortedSet<Integer> arities(Proc.Bind bind) {
    SortedSet<Integer> arities = new TreeSet<>();
    senders(bind).forEach(send -> arities.add(send.arguments().size()));
    return arities;
  }
}
