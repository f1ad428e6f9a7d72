package tollgate.soundness;

import static tollgate.soundness.Values.as;
import static tollgate.soundness.Values.require;

import java.util.ArrayList;
import java.util.List;
import tollgate.kernel.Body;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Steps;
import tollgate.soundness.Reference.Message;
import tollgate.soundness.Reference.Parked;
import tollgate.soundness.Reference.Place;
import tollgate.soundness.Reference.Start;
import tollgate.soundness.Values.Code;
import tollgate.soundness.Values.Fault;
import tollgate.soundness.Values.Name;
import tollgate.soundness.Values.Tokens;

/** One activation of the {@link Reference}. */
final class Run {
  private final Reference world;
  private final List<Object> frame;
  private final List<Runnable> effects = new ArrayList<>();

  /** The values that have not been moved. The stacks among them go home at the end. */
  private List<Object> unmoved;

  private long hand;
  private long burnt;
  private int openAttempts;

  Run(Reference world, List<Object> frame, long hand, List<Object> brought) {
    this.world = world;
    this.frame = new ArrayList<>(frame);
    this.hand = hand;
    this.unmoved = new ArrayList<>(brought);
  }

  long burnt() {
    return burnt;
  }

  /** Runs a body and publishes its effects, or returns false after a fault. */
  boolean publish(Proc body, boolean isWoken) {
    burn(isWoken ? Steps.COMMUNICATE : 0);
    boolean succeeded = attempt(body);
    world.spent += burnt;
    if (succeeded) {
      effects.forEach(Runnable::run);
      world.home += hand + Values.tokensIn(unmoved);
    }
    return succeeded;
  }

  private boolean attempt(Proc proc) {
    long purse = hand + burnt;
    int effectsBefore = effects.size();
    List<Object> unmovedBefore = new ArrayList<>(unmoved);
    try {
      run(proc);
      return true;
    } catch (Fault | ArithmeticException e) {
      world.isDeterminate = false;
      hand = purse - burnt;
      effects.subList(effectsBefore, effects.size()).clear();
      unmoved = unmovedBefore;
      return false;
    }
  }

  private void run(Proc proc) {
    int scope = frame.size();
    try {
      step(proc);
    } finally {
      frame.subList(scope, frame.size()).clear();
    }
  }

  private void step(Proc proc) {
    switch (proc) {
      case Proc.Par p -> p.parts().forEach(this::run);
      case Proc.New p -> {
        burn((long) Steps.NEW_NAME * p.types().size());
        p.types().forEach(type -> frame.add(new Name(type)));
        run(p.body());
      }
      case Proc.Send p -> send(p);
      case Proc.Receive p -> receive(p);
      case Proc.If p -> {
        burn(Steps.BRANCH);
        run(as(Boolean.class, value(p.condition())) ? p.then() : p.otherwise());
      }
      case Proc.Match p -> match(p);
      case Proc.Eval p -> {
        burn(Steps.EVAL);
        if (value(p.code()) instanceof Code code) {
          if (code.cost() <= p.cost()) {
            start(code.proc(), code.captures(), pay(code.cost()));
          } else {
            decline(List.of());
          }
        }
      }
      case Proc.Fund p -> fund(p);
      case Proc.Try p -> {
        burn(Steps.BRANCH);
        openAttempts++;
        boolean succeeded = attempt(p.attempt());
        openAttempts--;
        if (!succeeded) {
          run(p.otherwise());
        }
      }
      case Proc.Split p -> split(p);
      case Proc.Deposit p -> {
        burn(Steps.EFFECT);
        unmoved.add(as(Tokens.class, value(p.stack())));
        require(value(p.address()).equals(Values.ADDRESS));
      }
      case Proc.Emit p -> {
        burn(Steps.EFFECT);
        require(value(p.audience()).equals(Values.ADDRESS) && value(p.value()) instanceof Long);
      }
      case Proc.Retire _ -> {
        burn(Steps.EFFECT);
        world.isDeterminate = false;
      }
    }
  }

  private void send(Proc.Send send) {
    burn(Steps.SEND);
    Object written = value(send.channel());
    Object channel = written instanceof Values.SendOnly imported ? imported.name() : written;
    List<Object> fields = values(send.arguments());
    if (send.timeMs() != null) {
      as(Long.class, value(send.timeMs()));
    }
    Place place = world.place(channel, send.shape());
    require(fits(send.shape(), place.shape));
    for (int i = 0; i < fields.size(); i++) {
      require(Values.hasSort(fields.get(i), send.shape().fields().get(i)));
    }
    if (!isAtLeast(send.shape().toll(), place.shape.toll())
        && Values.evaluate(send.shape().toll(), fields)
            < Values.evaluate(place.shape.toll(), fields)) {
      decline(fields);
      return;
    }
    long toll = pay(Values.evaluate(place.shape.toll(), fields));
    if (channel == Values.STDOUT) {
      effects.add(() -> world.output.addAll(fields));
    } else {
      effects.add(() -> place.messages.add(new Message(place, fields, toll, send.persistent())));
      place.sends++;
      world.isDeterminate &= place.sends == 1 || place.receives <= 0;
    }
  }

  private void receive(Proc.Receive receive) {
    burn(Steps.PARK);
    List<Place> places = new ArrayList<>();
    boolean isPaidFor = true;
    for (Proc.Bind bind : receive.binds()) {
      Object channel = value(bind.channel());
      Place place = world.place(channel, bind.shape());
      require(channel != Values.STDOUT && !(channel instanceof Values.SendOnly));
      require(fits(place.shape, bind.shape()));
      isPaidFor &= isAtLeast(place.shape.toll(), bind.shape().toll());
      places.add(place);
      // A lone contract takes every message, in any order. It counts as a negative receive.
      boolean takesAll = receive.persistent() && receive.binds().size() == 1;
      world.isDeterminate &= place.receives == 0 && (takesAll || place.sends <= 1);
      place.receives = takesAll ? -1 : 1;
    }
    if (receive.deadline() != null) {
      as(Long.class, value(receive.deadline().timeMs()));
      world.isDeterminate = false;
    }
    List<Object> captures = capture(receive.body());
    if (!isPaidFor) {
      decline(captures);
      return;
    }
    long reserve = pay(Values.evaluate(receive.reserve(), captures));
    effects.add(() -> world.parked.add(new Parked(receive, places, captures, reserve)));
  }

  /** Leaves out a term whose price is not met, and sends its stacks home. */
  private void decline(List<Object> values) {
    require(openAttempts == 0);
    unmoved.addAll(values);
  }

  private void match(Proc.Match match) {
    burn(Steps.BRANCH);
    Object target = value(match.target());
    unmoved.add(target);
    for (Proc.Case each : match.cases()) {
      if (matchAll(List.of(each.pattern()), List.of(target), frame)) {
        run(each.body());
        return;
      }
    }
  }

  private void fund(Proc.Fund fund) {
    burn(Steps.BRANCH);
    List<Object> captures = fund.body().captures().stream().map(frame::get).toList();
    if (as(Tokens.class, frame.get(fund.stack())).count >= Values.evaluate(fund.need(), captures)) {
      start(fund.body().proc(), capture(fund.body()), ((Tokens) use(fund.stack())).count);
    } else {
      run(fund.otherwise());
    }
  }

  private void split(Proc.Split split) {
    burn(Steps.BRANCH);
    long count = as(Tokens.class, value(split.stack())).count;
    long amount = as(Long.class, value(split.amount()));
    require(amount >= 0);
    List<Tokens> parts =
        amount <= count
            ? List.of(new Tokens(amount), new Tokens(count - amount))
            : List.of(new Tokens(count));
    frame.addAll(parts);
    unmoved.addAll(parts);
    run(amount <= count ? split.enough() : split.tooFew());
  }

  private Object value(Expr expr) {
    return switch (expr) {
      case Expr.Var e -> use(e.slot());
      case Expr.Const e -> Values.of(e.value());
      case Expr.Quote e -> {
        burn(Steps.QUOTE);
        // The machine takes a quote of nothing, or of one value, to be that value.
        world.isDeterminate &=
            !(e.body().proc() instanceof Proc.Eval || e.body().proc() instanceof Proc.Par);
        yield new Code(e.cost(), capture(e.body()), e.body().proc());
      }
      case Expr.Matches e -> {
        burn(Steps.BRANCH);
        yield matchAll(List.of(e.pattern()), values(List.of(e.target())), new ArrayList<>(frame));
      }
      case Expr.Apply e -> apply(e.op(), e.operands());
    };
  }

  private Object apply(Op op, List<Expr> operands) {
    burn(Steps.primitive(op, 0));
    if (op == Op.STACK_COUNT) {
      return as(Tokens.class, frame.get(((Expr.Var) operands.get(0)).slot())).count;
    }
    if (op == Op.AND || op == Op.OR) {
      boolean first = as(Boolean.class, value(operands.get(0)));
      return first == (op == Op.OR) ? first : as(Boolean.class, value(operands.get(1)));
    }
    return Values.apply(op, values(operands));
  }

  /** Extends the frame if every value matches, and otherwise leaves it as it was. */
  static boolean matchAll(List<Pattern> patterns, List<Object> values, List<Object> frame) {
    int scope = frame.size();
    for (int i = 0; i < patterns.size(); i++) {
      if (!matches(patterns.get(i), values.get(i), frame)) {
        frame.subList(scope, frame.size()).clear();
        return false;
      }
    }
    return true;
  }

  private static boolean matches(Pattern pattern, Object value, List<Object> frame) {
    return switch (pattern) {
      case Pattern.Wildcard _ -> true;
      case Pattern.Bind _ -> frame.add(value);
      case Pattern.Literal p -> Values.of(p.value()).equals(value);
      case Pattern.Same p -> frame.get(p.slot()).equals(value);
      case Pattern.Type p -> p == Pattern.Type.INT && value instanceof Long;
      case Pattern.And p -> matches(p.left(), value, frame) && matches(p.right(), value, frame);
      case Pattern.Or p -> matches(p.left(), value, frame) || matches(p.right(), value, frame);
      case Pattern.Not p -> !matches(p.negated(), value, frame);
      case Pattern.Compound p when p.form() == Pattern.Form.LIST && value instanceof List -> {
        List<Object> items = Values.items(value);
        int count = p.items().size();
        yield (p.rest() == null ? items.size() == count : items.size() >= count)
            && matchAll(p.items(), items, frame)
            && (p.rest() == null || matches(p.rest(), items.subList(count, items.size()), frame));
      }
      case Pattern.Compound _ -> false;
    };
  }

  private List<Object> values(List<Expr> exprs) {
    return exprs.stream().map(this::value).toList();
  }

  private List<Object> capture(Body body) {
    return body.captures().stream().map(this::use).toList();
  }

  private Object use(int slot) {
    if (slot >= frame.size()) {
      throw new Unsound("slot " + slot + " is not bound");
    }
    if (frame.get(slot) instanceof Tokens stack) {
      unmoved.remove(stack);
    }
    return frame.get(slot);
  }

  private void start(Proc proc, List<Object> captures, long tokens) {
    effects.add(() -> world.ready.add(new Start(proc, captures, tokens)));
  }

  private void burn(long steps) {
    burnt += pay(steps);
  }

  private long pay(long tokens) {
    if (tokens > hand) {
      throw new Unsound("a hand ran dry");
    }
    hand -= tokens;
    return tokens;
  }

  private static boolean isAtLeast(Linear more, Linear less) {
    return more.constant() >= less.constant()
        && less.terms().stream()
            .allMatch(
                low ->
                    more.terms().stream()
                        .anyMatch(
                            high ->
                                high.measure().equals(low.measure())
                                    && high.coefficient() >= low.coefficient()));
  }

  private static boolean fits(Shape narrow, Shape wide) {
    for (int i = 0; i < narrow.arity(); i++) {
      Sort from = narrow.fields().get(i);
      Sort to = wide.fields().get(i);
      if (!from.equals(to) && (to != Sort.Basic.ANY || from == Sort.Basic.STACK)) {
        return false;
      }
    }
    return true;
  }
}
