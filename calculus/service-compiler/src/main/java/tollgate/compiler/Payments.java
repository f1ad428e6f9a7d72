package tollgate.compiler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.compiler.Moves.Origin;
import tollgate.kernel.service.Term;

/**
 * Refuses code that skips a payment without saying so. It follows one token of each stack along
 * every path, round loops, through calls, and for a caller's stack into timers. A branch
 * <b>skips</b> the token if only its other way can pay it, and then a {@code refund} or an abort
 * must follow. There are two exceptions:
 *
 * <ul>
 *   <li>A call that changes nothing may decline its caller's stack.
 *   <li>Where the two ways meet again, the payment was plainly optional. That does not hold for a
 *       caller's stack whose amount may have chosen the way of an {@code if}.
 * </ul>
 *
 * <p>Where the amount may have chosen the way, what is paid after the meeting makes up for nothing,
 * unless all of the stack goes to one who cannot be the caller.
 */
final class Payments {
  /**
   * A payment that a path has passed by.
   *
   * @param isOptional whether it is forgotten where the branch's two ways meet
   * @param isHidden whether both ways go on to pay as much
   * @param returnAt the first {@code return} since, or 0
   */
  private record Skip(
      Step.Branch branch, String name, boolean isOptional, boolean isHidden, int returnAt) {}

  /** What a path may know of how much the caller gave. An empty stack too can skip a price. */
  private enum Amount {
    UNSEEN,
    COUNTED,
    NONE
  }

  /**
   * A token on one path.
   *
   * @param count a place with a count that includes it, and so is not 0
   */
  private record Token(
      Origin origin, int place, int count, Amount amount, boolean hasChanged, @Nullable Skip skip) {
    Token(Origin origin, int place) {
      this(origin, place, Step.AWAY, Amount.UNSEEN, origin != Origin.CALLER, null);
    }

    Token in(int other) {
      return new Token(origin, other, count, amount, hasChanged, skip);
    }

    Token countIn(int other) {
      return new Token(origin, place, other, amount, hasChanged, skip);
    }

    Token seen(Amount seen) {
      return new Token(origin, place, count, isCallers() ? seen : amount, hasChanged, skip);
    }

    Token changed() {
      return new Token(origin, place, count, amount, true, skip);
    }

    Token with(@Nullable Skip other) {
      return new Token(origin, place, count, amount, hasChanged, other);
    }

    boolean hasHiddenSkip() {
      return skip != null && skip.isHidden();
    }

    boolean isCallers() {
      return origin == Origin.CALLER;
    }
  }

  private record Visit(Step step, Token token) {}

  /** A caller's token, as a timer's method will get it. */
  private record Handover(Step.Callee callee, Token token) {}

  private final Globals globals;
  private final IdentityHashMap<Term, String> names = new IdentityHashMap<>();
  private final IdentityHashMap<Term, Map<List<Callers.Whose>, FlowGraph>> graphs =
      new IdentityHashMap<>();
  private final Map<Visit, List<Token>> outcomes = new HashMap<>();
  private final SequencedSet<Handover> handovers = new LinkedHashSet<>();
  private final Set<Integer> reported = new HashSet<>();

  Payments(Globals globals) {
    this.globals = globals;
  }

  void name(Variable.Single stack) {
    names.put(stack.place(), stack.name());
  }

  String nameOf(Term place) {
    return names.getOrDefault(place, "");
  }

  /** Reports what a routine skips, whose first so many locals have one origin. */
  void check(Term routine, int parameters, Origin origin) {
    FlowGraph graph = graphOf(routine, List.of());
    List<Visit> sources = new ArrayList<>();
    for (int slot = 0; slot < parameters; slot++) {
      sources.add(new Visit(graph.start, new Token(origin, slot)));
    }
    for (Step step : graph.steps.reversed()) {
      if (step.action instanceof Step.Take it) {
        sources.add(new Visit(step, new Token(it.origin(), it.to())));
      }
    }
    sources.removeIf(
        it ->
            it.step().use(it.token().place(), false).equals(Step.Use.NONE)
                && !(it.token().isCallers()
                    && it.step().paysBefore(graph.end, it.token().place(), false)));
    follow(graph, sources, false).forEach(it -> judge(it, false));
  }

  /** For a second pass, in which the methods have other indexes. */
  void forgetTimers() {
    handovers.clear();
  }

  /** Follows callers' stacks into their timers, once every method has been compiled. */
  void checkTimers() {
    Set<Handover> seen = new HashSet<>();
    while (!handovers.isEmpty()) {
      Handover next = handovers.removeFirst();
      if (seen.add(next)) {
        outcomesOf(next.callee(), next.token()).forEach(it -> judge(it, true));
      }
    }
  }

  FlowGraph graphOf(Step.Callee callee) {
    return graphOf(globals.methods.at(callee.method()).routine().body(), callee.callers());
  }

  private FlowGraph graphOf(Term routine, List<Callers.Whose> callers) {
    return graphs
        .computeIfAbsent(routine, _ -> new HashMap<>())
        .computeIfAbsent(callers, _ -> new FlowGraph(globals, routine, callers));
  }

  /**
   * The states in which some tokens can reach a routine's end, neither paid nor refunded.
   *
   * @param wasCounted whether the routine's arguments and the state may tell of their amount
   */
  private List<Token> follow(FlowGraph graph, List<Visit> sources, boolean wasCounted) {
    Set<Visit> seen = new HashSet<>(sources);
    Queue<Visit> open = new ArrayDeque<>(sources);
    List<Token> left = new ArrayList<>();
    while (!open.isEmpty()) {
      Visit visit = open.remove();
      Step step = visit.step();
      Token token = visit.token();
      if (token.skip() != null
          && step.equals(token.skip().branch().meeting())
          && token.skip().isOptional()) {
        token = token.with(null);
      }
      if (step.equals(graph.end)) {
        left.add(token);
      }
      after(step, token, wasCounted)
          .flatMap(it -> step.next.stream().map(next -> new Visit(next, it)))
          .filter(seen::add)
          .forEach(open::add);
    }
    return left;
  }

  private Stream<Token> after(Step step, Token token, boolean wasCounted) {
    Skip skip = token.skip();
    return switch (step.action) {
      case Step.Change _ -> Stream.of(token.changed());
      case Step.GiveBack it when it.from() != token.place() -> Stream.of(token.changed());
      case Step.GiveBack _ ->
          token.hasHiddenSkip() ? Stream.of(token.in(Step.AWAY)) : Stream.empty();
      case Step.Move it when it.from() == token.place() ->
          Stream.concat(
              it.to().stream().filter(to -> to != Step.PAID && to != Step.REFUNDED).map(token::in),
              it.isWhole() ? Stream.empty() : Stream.of(token));
      case Step.Move it when it.from() == token.count() && it.to().getFirst() >= 0 ->
          Stream.of(token.countIn(it.to().getFirst()));
      case Step.Clear(List<Integer> places) ->
          Stream.of(
              token
                  .in(places.contains(token.place()) ? Step.AWAY : token.place())
                  .countIn(places.contains(token.count()) ? Step.AWAY : token.count()));
      case Step.Count it when it.stack() == token.place() ->
          Stream.of(token.seen(Amount.COUNTED).countIn(it.to()));
      case Step.Zero it when it.number() == token.count() ->
          token.isCallers() ? Stream.of(token.seen(Amount.NONE)) : Stream.empty();
      case Step.Call it -> call(it, token);
      case Step.Timer it when token.isCallers() && it.arguments().contains(token.place()) -> {
        Token given = passed(token, it.arguments().indexOf(token.place())).changed();
        handovers.add(new Handover(it.callee(), given));
        yield Stream.of(token);
      }
      case Step.Branch it when skip == null -> Stream.of(branch(step, it, token, wasCounted));
      case Step.Return it when skip != null && skip.returnAt() == 0 ->
          Stream.of(
              token.with(
                  new Skip(
                      skip.branch(), skip.name(), skip.isOptional(), skip.isHidden(), it.at())));
      default -> Stream.of(token);
    };
  }

  private static Token branch(Step own, Step.Branch branch, Token token, boolean wasCounted) {
    boolean isByAmount =
        switch (branch.cause()) {
          case CONDITION -> wasCounted;
          case ANYTHING -> token.amount() != Amount.UNSEEN;
          case SHORTFALL -> false;
        };
    // That the service's own stack has too few for a split skips only the payments after it.
    Step other =
        branch.isShortfall() && !token.isCallers()
            ? Objects.requireNonNull(branch.meeting())
            : branch.other();
    for (boolean isLastTurn : List.of(true, false)) {
      Step.Use here = own.use(token.place(), isLastTurn);
      Step.Use there = other.use(token.place(), isLastTurn);
      if (skips(branch, token, isByAmount, here, there)) {
        boolean isOptional =
            !isByAmount
                || branch.owesNothing().test(token.place())
                || (token.amount() == Amount.NONE && there.share() == Step.Share.ALL);
        return token.with(new Skip(branch, there.name(), isOptional, false, 0));
      }
    }
    return isByAmount && token.isCallers() && hidesSkip(own, branch, token)
        ? token.with(new Skip(branch, other.use(token.place(), false).name(), false, true, 0))
        : token;
  }

  /** Whether only the other way pays before the two meet. */
  private static boolean hidesSkip(Step own, Step.Branch branch, Token token) {
    Step meeting = branch.meeting();
    return meeting != null
        && !branch.exits()
        && !branch.owesNothing().test(token.place())
        && branch.other().paysBefore(meeting, token.place(), /* countsGivingBack= */ false)
        && !own.paysBefore(meeting, token.place(), /* countsGivingBack= */ true);
  }

  /**
   * A caller may be charged either of two prices, unless it gets out of the later by giving less.
   */
  private static boolean skips(
      Step.Branch branch, Token token, boolean isByAmount, Step.Use here, Step.Use there) {
    if (!token.isCallers() || here.share() != Step.Share.PART) {
      return there.exceeds(here);
    }
    return branch.exits()
        && branch.meeting() != null
        && there.share() != Step.Share.NONE
        && (branch.isShortfall() || isByAmount);
  }

  private static Token passed(Token token, int slot) {
    return token
        .in(slot < 0 ? Step.AWAY : slot)
        .countIn(Step.AWAY)
        .with(token.hasHiddenSkip() ? token.skip() : null);
  }

  private List<Token> outcomesOf(Step.Callee callee, Token given) {
    FlowGraph graph = graphOf(callee);
    Visit entry = new Visit(graph.start, given);
    List<Token> left = outcomes.get(entry);
    if (left == null) {
      left = follow(graph, List.of(entry), given.amount() != Amount.UNSEEN);
      outcomes.put(entry, left);
    }
    return left;
  }

  private Stream<Token> call(Step.Call call, Token token) {
    int slot = call.arguments().indexOf(token.place());
    int rest = slot < 0 ? token.place() : Step.AWAY;
    return outcomesOf(call.callee(), passed(token, slot)).stream()
        .map(
            it ->
                it.in(it.place() == Step.RESULT ? call.to() : rest)
                    .countIn(token.count())
                    .with(token.skip() == null && isFault(it) ? it.skip() : token.skip()));
  }

  /** What is left of the service's own stacks at the end of their scope is for {@link Moves}. */
  private static boolean isFault(Token token) {
    return token.skip() != null && (token.isCallers() || token.skip().returnAt() != 0);
  }

  private void judge(Token token, boolean isInTimer) {
    if (!isFault(token) || !token.hasChanged() || token.place() == Step.RESULT) {
      return;
    }
    Skip skip = Objects.requireNonNull(token.skip());
    int at = skip.returnAt() == 0 ? skip.branch().at() : skip.returnAt();
    if (reported.add(at)) {
      Rejected why = token.origin().dropped(skip.name(), Terms.positionOf(at));
      if (skip.isHidden() || isInTimer) {
        globals.errors.reportFault(why);
      } else {
        globals.errors.report(why);
      }
    }
  }
}
