package tollgate.machine.flow;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Body;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;

/** Walks one body with a frame of {@link Variable}s. The kernel's limit bounds the recursion. */
final class Tracer {
  private final Flow flow;
  private final Suppliers suppliers;
  private final OutletFinder outlets;
  private final Site site;
  private final List<Variable> frame;

  /** The terms walked so far, but for those that are known to be bound to retire. */
  private final List<Proc> walked = new ArrayList<>();

  /** The term whose operands are being read, and how often they have used a caller. */
  private Proc statement = Proc.NIL;

  private int callerUses;

  private Tracer(
      Flow flow,
      Suppliers suppliers,
      OutletFinder outlets,
      @Nullable Site outer,
      List<Variable> captures) {
    this.flow = flow;
    this.suppliers = suppliers;
    this.outlets = outlets;
    this.site = new Site(outer, captures);
    this.frame = new ArrayList<>(captures);
  }

  /** A published name counts like an import: the program chose it, and anyone may send on it. */
  static void trace(Program program, Flow flow) {
    List<Variable> header = new ArrayList<>();
    while (header.size() < program.header().slots()) {
      header.add(new Variable(null));
    }
    int end = program.header().firstDrawSlot() - program.header().opens().size();
    header
        .subList(end - program.header().publications().size(), end)
        .forEach(name -> name.isPublished = true);
    Suppliers suppliers = new Suppliers();
    OutletFinder outlets = new OutletFinder(program.header(), header);
    new Tracer(flow, suppliers, outlets, null, header).walk(program.body());
    flow.outlets = outlets.finish();
    suppliers.mark(flow);
  }

  /** Walks a term, and returns whether every path through it retires. */
  private boolean walk(Proc proc) {
    int first = walked.size();
    walked.add(proc);
    statement = proc;
    callerUses = 0;
    boolean retires =
        switch (proc) {
          case Proc.Par par -> walkAll(par.parts()) > 0;
          case Proc.If branch -> {
            value(branch.condition());
            yield walkAll(List.of(branch.then(), branch.otherwise())) == 2;
          }
          case Proc.Try attempt -> walkAll(List.of(attempt.attempt(), attempt.otherwise())) == 2;
          case Proc.Match match -> match(match);
          case Proc.Split split -> split(split);
          case Proc.New fresh -> {
            for (int i = 0; i < fresh.types().size(); i++) {
              Variable name = Variable.newName();
              name.lock = new Lock(name, site);
              outlets.noteNew(name);
              set(fresh.slot() + i, name);
            }
            yield walk(fresh.body());
          }
          case Proc.Retire _ -> {
            site.mayRetire = true;
            yield true;
          }
          default -> {
            effect(proc);
            yield false;
          }
        };
    if (retires) {
      List<Proc> inside = walked.subList(first, walked.size());
      flow.boundToRetire.addAll(inside);
      inside.clear();
    }
    return retires;
  }

  /** Returns how many of them retire. */
  private int walkAll(List<Proc> procs) {
    int retiring = 0;
    for (Proc proc : procs) {
      retiring += walk(proc) ? 1 : 0;
    }
    return retiring;
  }

  private boolean match(Proc.Match match) {
    Variable target = evaluate(match.target());
    if (target.callerOf != null && match.target() instanceof Expr.Var) {
      target = callerOf(target.callerOf);
    }
    boolean allRetire = true;
    boolean isExhaustive = false;
    for (Proc.Case option : match.cases()) {
      Pattern pattern = option.pattern();
      isExhaustive |= pattern instanceof Pattern.Bind || pattern instanceof Pattern.Wildcard;
      bind(pattern, target);
      allRetire &= walk(option.body());
    }
    return allRetire && isExhaustive;
  }

  private boolean split(Proc.Split split) {
    flow.splitsStacks = true;
    Variable whole = evaluate(split.stack());
    value(split.amount());
    Variable part = pieceOf(whole);
    Variable rest = pieceOf(whole);
    set(split.slot(), part);
    set(split.slot() + 1, rest);
    boolean retires = walk(split.enough());
    if (part.isKept() && !rest.isKept()) {
      flow.givingRest.add(split);
    }
    set(split.slot(), whole);
    return walk(split.tooFew()) && retires;
  }

  private void effect(Proc proc) {
    switch (proc) {
      case Proc.Send send -> send(send);
      case Proc.Receive receive -> receive(receive);
      case Proc.Eval eval -> {
        value(eval.code());
        suppliers.noteEval(site, eval.at());
      }
      case Proc.Fund fund -> {
        Tracer inner = enter(fund.body());
        flow.starts.put(fund, inner.site);
        finish(inner, fund.body().proc());
        walk(fund.otherwise());
      }
      case Proc.Deposit deposit -> {
        evaluate(deposit.stack()).isDeposited = true;
        value(deposit.address());
      }
      case Proc.Emit emit -> {
        value(emit.audience());
        value(emit.value());
      }
      default -> throw new IllegalArgumentException("not an effect: " + proc);
    }
  }

  private void send(Proc.Send send) {
    Variable channel = evaluate(send.channel());
    flow.channels.put(send, channel);
    suppliers.noteSend(site, channel, send.at());
    outlets.noteSend(channel, site.isRoot());
    if (site.elseOf != null && site.elseOf.channels.equals(List.of(channel))) {
      site.elseOf.fillsInElse = true;
      channel.noteFilledByElse(send.at());
    }
    for (int bind = 0; bind < site.channels.size(); bind++) {
      if (site.channels.get(bind).equals(channel)) {
        site.refilled.set(bind);
        site.refilledAt.add(send.at());
      }
    }
    for (Site holder = site;
        channel.takers > 0 && !holder.channels.contains(channel) && holder.owe(channel); ) {
      holder = holder.outer();
    }
    if (channel.isPublished && site.called != null && site.called.channels.contains(channel)) {
      flow.recursions.put(send, site.called);
    }
    int arity = send.arguments().size();
    flow.hasWidestSend |= arity == Limits.ARITY_MAX;
    if (channel.lock != null) {
      channel.lock.noteSend(site, arity, send.timeMs() != null);
    }
    for (int i = 0; i < arity; i++) {
      value(send.arguments().get(i)).flowsInto(channel.field(arity, i));
    }
    if (send.timeMs() != null) {
      value(send.timeMs());
      flow.timersAt.add(send.at());
    }
  }

  private void receive(Proc.Receive receive) {
    Tracer inner = enter(receive.body());
    flow.sites.put(receive, inner.site);
    inner.site.isContract = receive.persistent();
    inner.site.at = receive.at();
    for (Proc.Bind bind : receive.binds()) {
      Variable channel = evaluate(bind.channel());
      inner.site.channels.add(channel);
      outlets.noteReceive(channel);
      int arity = bind.patterns().size();
      inner.site.hasFields |= arity > 0;
      for (int i = 0; i < arity; i++) {
        inner.bind(bind.patterns().get(i), pieceOf(channel.field(arity, i)));
      }
    }
    noteCalls(receive, inner.site);
    inner.site.channels.forEach(channel -> channel.takers++);
    finish(inner, receive.body().proc());
    inner.site.channels.forEach(channel -> channel.takers--);
    Proc.Deadline deadline = receive.deadline();
    if (deadline != null) {
      inner.site.asksForNow =
          value(deadline.timeMs()).definition instanceof Expr.Apply time && time.op() == Op.NOW;
      Tracer otherwise = enter(receive.body());
      otherwise.site.elseOf = inner.site;
      inner.site.mayRetire |= finish(otherwise, deadline.otherwise());
      if (inner.site.fillsInElse) {
        inner.site.refilledAt.forEach(inner.site.channels.getFirst()::noteFilledByElse);
      }
      if (inner.site.asksForNow) {
        suppliers.noteTest(inner.site, otherwise.site);
      }
    }
  }

  /** Notes whether a receive is one whose sender {@code caller()} names. */
  private void noteCalls(Proc.Receive receive, Site body) {
    Variable first = body.channels.getFirst();
    boolean isInRootLoop = flow.rootLoops.contains(receive);
    if (body.channels.stream().anyMatch(it -> it.isPublished)) {
      body.called = body;
      body.isLateJoin = !first.isPublished;
    } else if (isInRootLoop && !receive.persistent()) {
      body.called = body;
      body.isLateJoin = true;
      flow.askingPrivately.add(body);
    } else if (receive.persistent() && body.channels.size() == 1 && first.lock != null) {
      first.lock.noteContract(isInRootLoop);
    }
  }

  private Tracer enter(Body body) {
    return new Tracer(
        flow, suppliers, outlets, site, body.captures().stream().map(frame::get).toList());
  }

  /** Walks a body inside this one, and returns whether it may retire. */
  private boolean finish(Tracer inner, Proc body) {
    inner.walk(body);
    site.mayRetire |= inner.site.mayRetire;
    return inner.site.mayRetire;
  }

  private void bind(Pattern pattern, Variable target) {
    switch (pattern) {
      case Pattern.Bind binder -> set(binder.slot(), target);
      case Pattern.Same same -> compare(target, frame.get(same.slot()));
      case Pattern.Literal literal ->
          compare(target, new Variable(new Expr.Const(literal.value())));
      case Pattern.And both -> {
        bind(both.left(), target);
        bind(both.right(), target);
      }
      case Pattern.Compound compound -> {
        target.passOn();
        for (Pattern item : compound.items()) {
          bind(item, pieceOf(target));
        }
        if (compound.rest() != null) {
          bind(compound.rest(), pieceOf(target));
        }
      }
      default -> {}
    }
  }

  private static Variable pieceOf(Variable whole) {
    Variable piece = new Variable(null);
    whole.flowsInto(piece);
    return piece;
  }

  /** An expression whose value goes into a message or another value. */
  private Variable value(Expr expr) {
    Variable variable = evaluate(expr);
    variable.passOn();
    return variable;
  }

  private Variable evaluate(Expr expr) {
    if (expr instanceof Expr.Var variable) {
      return use(variable, false);
    }
    Variable result = new Variable(expr);
    switch (expr) {
      case Expr.Apply apply -> apply(apply, result);
      case Expr.Const(Data literal) -> outlets.noteLiteral(result, literal);
      case Expr.Matches matches -> evaluate(matches.target()).flowsInto(result);
      case Expr.Quote quote -> {
        Tracer inner = enter(quote.body());
        inner.site.called = null;
        inner.site.isQuote = true;
        flow.starts.put(quote, inner.site);
        for (Variable captured : inner.site.captures) {
          // A pattern can take the captures of a quoted send out again.
          captured.passOn();
          captured.flowsInto(result);
        }
        int callerReads = flow.callerReads;
        flow.quotesRetirement |= finish(inner, quote.body().proc());
        if (flow.callerReads > callerReads) {
          statement = Proc.NIL; // Its mentions can no longer be told from the quote's.
        }
      }
      default -> {}
    }
    return result;
  }

  private Variable use(Expr.Var term, boolean isTwin) {
    Variable used = frame.get(term.slot());
    Site join = site.called;
    if (used.callerOf == null
        || used.definition == null
        || join == null
        || !flow.lateJoins.meansCallerOf(join, used, statement, callerUses++, isTwin)) {
      return used;
    }
    join.asksCaller = true;
    flow.outerCallers.add(term);
    return callerOf(join);
  }

  private static Variable callerOf(Site asking) {
    Variable caller = new Variable(null);
    caller.callerOf = asking;
    caller.mayComeFrom(new Origin.Handed());
    return caller;
  }

  private static boolean isComparedWithItself(Expr.Apply apply) {
    return (apply.op() == Op.EQUAL || apply.op() == Op.NOT_EQUAL)
        && apply.operands().getFirst() instanceof Expr.Var first
        && first.equals(apply.operands().getLast());
  }

  private void apply(Expr.Apply apply, Variable result) {
    List<Variable> operands = new ArrayList<>(apply.operands().size());
    for (Expr operand : apply.operands()) {
      if (operands.size() == 1 && isComparedWithItself(apply)) {
        operands.add(use((Expr.Var) operand, true));
      } else {
        operands.add(apply.op() == Op.STACK_COUNT ? evaluate(operand) : value(operand));
      }
      operands.getLast().flowsInto(result);
    }
    outlets.noteApply(result, apply.op(), operands);
    switch (apply.op()) {
      case CALLER -> {
        Site asking = site.called == null ? site : site.called;
        asking.asksCaller = true;
        flow.callerReads++;
        site.isLateJoin = false;
        if (site.called == null && !site.channels.isEmpty()) {
          flow.askingPrivately.add(site);
        }
        if (asking != site) {
          flow.outerCallers.add(apply);
        }
        result.callerOf = asking;
        result.mayComeFrom(new Origin.Handed());
      }
      case STACK_JOIN -> flow.joinsStacks = true;
      case LOOKUP ->
          result.mayComeFrom(
              operands.getFirst().definition instanceof Expr.Const(Data.Uri(String uri))
                  ? new Origin.LookedUp(uri)
                  : new Origin.Handed());
      case EQUAL, NOT_EQUAL -> {
        compare(operands.getFirst(), operands.getLast());
        compare(operands.getLast(), operands.getFirst());
      }
      default -> {}
    }
  }

  /** If the first is some body's caller, notes the other as one that it expects. */
  private static void compare(Variable first, Variable other) {
    Site asking = first.callerOf;
    if (asking == null) {
      return;
    }
    int capture = asking.captures.indexOf(other);
    if (capture >= 0) {
      asking.expectedCallers.add(new Expr.Var(capture));
    } else if (other.definition instanceof Expr.Const
        || (other.definition instanceof Expr.Apply apply && apply.op() == Op.DEPLOYER)) {
      asking.expectedCallers.add(other.definition);
    }
  }

  private void set(int slot, Variable variable) {
    while (frame.size() <= slot) {
      frame.add(variable);
    }
    frame.set(slot, variable);
  }
}
