package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Formula;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Notation;
import tollgate.kernel.Op;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.draft.Disassembly;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Terms;

/**
 * The tokens that a deployment can hold with no deadline, for its signers to see first. It is read
 * from the program's bytes, and errs toward showing too much: a wait counts even if the message
 * that ends it is sure to come.
 */
public final class Lockups {
  /**
   * Some tokens, and the first place where they can stay.
   *
   * @param purse its name in the program, or null for what callers pay in
   * @param amount the most that it can be, in terms of the parameters
   * @param tokens that amount, if the arguments are known
   * @param heldBy the import that they are handed to, which keeps them on its own terms; or null
   */
  public record Lockup(
      @Nullable String purse,
      String amount,
      @Nullable Long tokens,
      boolean isFuel,
      int line,
      @Nullable String heldBy) {}

  private record Stop(int at, @Nullable String heldBy) {
    Lockup of(@Nullable String purse, String amount, @Nullable Long tokens, boolean isFuel) {
      return new Lockup(purse, amount, tokens, isFuel, Position.line(at), heldBy);
    }
  }

  private final Flow flow;
  private final Routes routes;
  private final boolean ends;

  private Lockups(Flow flow) {
    this.flow = flow;
    this.routes = Routes.of(flow, false);
    this.ends = new Ending(flow, routes).isSure();
  }

  public static List<Lockup> of(VerifiedProgram program, @Nullable Instance call) {
    Draft draft = new Disassembly(program).draft();
    Lockups analysis = new Lockups(Flow.of(draft));
    Header header = program.program().header();
    List<Lockup> found = new ArrayList<>();
    for (int i = 0; i < draft.draws().size(); i++) {
      Header.Draw draw = header.draws().get(i);
      Long tokens = call == null ? null : call.drawAmount(i);
      if (!(draw.amount() instanceof Header.Amount.Fuel) && !Objects.equals(tokens, 0L)) {
        analysis
            .stop(Set.of(draft.draws().get(i).variable()))
            .ifPresent(
                it ->
                    found.add(
                        it.of(
                            header.purses().get(draw.purse()),
                            written(draw.amount(), header),
                            tokens,
                            false)));
      }
    }
    analysis
        .stop(analysis.paidIn())
        .ifPresent(it -> found.add(it.of(null, "what its callers pay in", null, false)));
    Long fuel = call == null ? null : call.bound() - call.unwrapSteps();
    analysis
        .fuelStop()
        .ifPresent(
            it ->
                found.add(
                    it.of(
                        header.purses().getFirst(),
                        Notation.of(program.program().fuel(), header),
                        fuel,
                        true)));
    return found;
  }

  private static String written(Header.Amount amount, Header header) {
    return amount instanceof Header.Amount.Money(Linear form)
        ? Notation.of(form, header).replaceFirst("^0 \\+ ", "").replaceAll("(?<![0-9])1\\*|\\|", "")
        : Notation.of((Formula) amount, index -> Notation.input(header, index));
  }

  private Set<Integer> paidIn() {
    Set<Integer> stacks = new HashSet<>();
    for (Flow.Listener listener : flow.listeners) {
      Proc.Bind bind = listener.bind();
      if (flow.values(bind.channel()).stream()
          .anyMatch(it -> flow.published.contains(it) || flow.isShared(it))) {
        IntStream.range(0, bind.patterns().size())
            .filter(i -> bind.shape().fields().get(i) == Sort.Basic.STACK)
            .forEach(i -> stacks.addAll(Terms.wholeBinders(bind.patterns().get(i))));
      }
    }
    return stacks;
  }

  /** Follows some stacks into all the variables that they can reach, and finds where one waits. */
  private Optional<Stop> stop(Set<Integer> first) {
    Set<Integer> stacks = new HashSet<>(first);
    for (int before = -1; before < stacks.size(); ) {
      before = stacks.size();
      flow.procs.forEach(proc -> follow(proc, stacks));
    }
    return flow.procs.stream().map(proc -> stop(proc, stacks)).filter(Objects::nonNull).findFirst();
  }

  private void follow(Proc proc, Set<Integer> stacks) {
    if (proc instanceof Proc.Split split && holds(split.stack(), stacks)) {
      stacks.addAll(List.of(split.slot(), split.slot() + 1));
    } else if (proc instanceof Proc.Match match && holds(match.target(), stacks)) {
      match.cases().forEach(each -> stacks.addAll(Terms.wholeBinders(each.pattern())));
    } else if (proc instanceof Proc.Send send) {
      for (int i = 0; i < send.arguments().size(); i++) {
        for (Proc.Bind bind :
            holds(send.arguments().get(i), stacks)
                ? routes.of(send).binds()
                : List.<Proc.Bind>of()) {
          stacks.addAll(Terms.wholeBinders(bind.patterns().get(i)));
        }
      }
    }
  }

  private static boolean holds(Expr expr, Set<Integer> stacks) {
    return expr instanceof Expr.Apply apply
        ? apply.op() != Op.STACK_COUNT
            && apply.operands().stream().anyMatch(it -> holds(it, stacks))
        : expr instanceof Expr.Var variable && stacks.contains(variable.slot());
  }

  private @Nullable Stop stop(Proc proc, Set<Integer> stacks) {
    if (proc instanceof Proc.Send send
        && send.arguments().stream().anyMatch(it -> holds(it, stacks))) {
      String other = otherDeployment(send);
      return other != null || (!ends && mayWait(send)) ? new Stop(send.at(), other) : null;
    }
    return !ends
            && proc instanceof Proc.Receive receive
            && waits(receive)
            && captures(receive, stacks)
        ? new Stop(receive.at(), null)
        : null;
  }

  private Optional<Stop> fuelStop() {
    for (Proc proc : ends ? List.<Proc>of() : flow.procs) {
      if (proc instanceof Proc.Receive receive
          && waits(receive)
          && receive.binds().stream().anyMatch(it -> outlivesItsRun(it.channel()))) {
        return Optional.of(new Stop(receive.at(), null));
      }
      if (proc instanceof Proc.Send send
          && !send.shape().toll().isZero()
          && otherDeployment(send) == null
          && mayWait(send)
          && outlivesItsRun(send.channel())) {
        return Optional.of(new Stop(send.at(), null));
      }
    }
    return Optional.empty();
  }

  /** What waits on a name that no one else can reach goes home when its run ends. */
  private boolean outlivesItsRun(Expr channel) {
    return flow.values(channel).stream()
        .anyMatch(it -> flow.isShared(it) || flow.published.contains(it));
  }

  private @Nullable String otherDeployment(Proc.Send send) {
    Set<Value> channels = flow.values(send.channel());
    for (Draft.Import each : flow.draft.imports()) {
      if (channels.contains(new Value.Name(each.variable()))) {
        return each.label().text();
      }
    }
    return channels.stream().anyMatch(Store::mayBeAnyName) ? "another deployment" : null;
  }

  /** A message waits unless a contract takes every message like it. */
  private boolean mayWait(Proc.Send send) {
    return routes.of(send).receives().stream()
        .noneMatch(
            it ->
                it.persistent()
                    && it.binds().size() == 1
                    && it.binds().getFirst().patterns().stream().allMatch(Terms::matchesAll));
  }

  private static boolean waits(Proc.Receive receive) {
    return !receive.persistent() && receive.deadline() == null;
  }

  private static boolean captures(Proc.Receive receive, Set<Integer> stacks) {
    Set<Integer> used = new HashSet<>();
    Terms.forEachUse(receive.body().proc(), used::add);
    Terms.forEachProc(receive, inner -> used.removeAll(Terms.bound(inner)));
    return used.stream().anyMatch(stacks::contains);
  }
}
