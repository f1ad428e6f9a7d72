package tollgate.kernel.check;

import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Activation.Kind;
import tollgate.kernel.check.Refusal.Cause;

/** The rules for processes, within one activation. Bodies that run later are queued. */
final class Processes {
  /** A process whose parts are being checked, inside the one that was open when it began. */
  private abstract class Open {
    final @Nullable Open outer = open;

    /** Ends the last part and begins the next, or ends the whole and returns null. */
    abstract @Nullable Proc next();
  }

  private final Frame frame;
  private final TokenCount account;
  private final Patterns patterns;
  private final Primitives primitives;
  private final Expressions expressions;
  private final Queue<Activation> later;
  private @Nullable Open open;
  private int at = Position.NONE;

  Processes(Frame frame, TokenCount account, Patterns patterns, Queue<Activation> later) {
    this.frame = frame;
    this.account = account;
    this.later = later;
    this.patterns = patterns;
    primitives = new Primitives(account);
    expressions = new Expressions(frame, account, patterns, later);
  }

  /** The position of the term being checked. */
  int at() {
    return at;
  }

  void moveTo(int position) {
    at = position;
  }

  void check(Proc proc) {
    begin(proc);
    while (open != null) {
      Proc next = open.next();
      if (next == null) {
        open = open.outer;
      } else {
        begin(next);
      }
    }
  }

  private void begin(Proc proc) {
    switch (proc) {
      case Proc.Par p -> {
        if (!p.parts().isEmpty()) {
          open = new Sequence(p.parts(), 0);
        }
      }
      case Proc.Send p -> send(p);
      case Proc.Receive p -> receive(p);
      case Proc.New p -> {
        for (int i = 0; i < p.types().size(); i++) {
          account.step(Steps.NEW_NAME);
          frame.bind(p.slot() + i, Known.name(p.types().get(i)));
        }
        open = new Sequence(List.of(p.body()), p.types().size());
      }
      case Proc.If p -> {
        step(p.at(), Steps.BRANCH);
        open = new Branches(p, expressions.plain(p.condition()), 2);
      }
      case Proc.Match p -> {
        step(p.at(), Steps.BRANCH);
        open = new Branches(p, expressions.check(p.target()), p.cases().size());
      }
      case Proc.Try p -> {
        step(p.at(), Steps.BRANCH);
        open = new Branches(p, Known.ANY, 2);
      }
      case Proc.Fund p -> {
        step(p.at(), Steps.BRANCH);
        open = new Branches(p, Known.ANY, 2);
      }
      case Proc.Split p -> {
        step(p.at(), Steps.BRANCH);
        expressions.stack(p.stack());
        expressions.plain(p.amount());
        open = new Branches(p, Known.ANY, 2);
      }
      case Proc.Eval p -> {
        step(p.at(), Steps.EVAL);
        expressions.plain(p.code());
        account.pay(p.cost());
      }
      case Proc.Deposit p -> {
        step(p.at(), Steps.EFFECT);
        expressions.stack(p.stack());
        expressions.plain(p.address());
      }
      case Proc.Emit p -> {
        step(p.at(), Steps.EFFECT);
        expressions.plain(p.audience());
        expressions.plain(p.value());
      }
      case Proc.Retire p -> step(p.at(), Steps.EFFECT);
    }
  }

  private void step(int position, int steps) {
    at = position;
    account.step(steps);
  }

  private void send(Proc.Send send) {
    step(send.at(), Steps.SEND);
    Shape shape = send.shape();
    ChannelType type = expressions.plain(send.channel()).type();
    Refuse.unless(
        type == null || type.shape(shape.arity()).allowsSend(shape),
        Cause.SHAPE,
        "a send does not pay its channel's toll, or does not fit its fields");
    Known[] values = new Known[shape.arity()];
    for (int i = 0; i < shape.arity(); i++) {
      Sort field = shape.fields().get(i);
      Known value = expressions.check(send.arguments().get(i));
      values[i] = value.expect(field == Sort.Basic.STACK).tested(field);
    }
    if (send.timeMs() != null) {
      expressions.plain(send.timeMs());
    }
    Refuse.unless(
        !send.persistent() || (shape.toll().isZero() && !shape.hasStack()),
        Cause.LINEARITY,
        "a persistent send carries a toll or a stack");
    account.pay(shape.toll(), field -> values[field]);
  }

  private void receive(Proc.Receive receive) {
    step(receive.at(), Steps.PARK);
    for (Proc.Bind bind : receive.binds()) {
      Shape shape = bind.shape();
      ChannelType type = expressions.plain(bind.channel()).type();
      Refuse.unless(
          type == null || type.shape(shape.arity()).allowsReceive(shape),
          Cause.SHAPE,
          "a receive counts on a toll or on fields that its channel does not bring");
      Refuse.unless(!bind.peek() || !shape.hasStack(), Cause.LINEARITY, "a peek binds a stack");
    }
    Proc.Deadline deadline = receive.deadline();
    if (deadline != null) {
      expressions.plain(deadline.timeMs());
    }
    boolean runsOnce = !receive.persistent();
    Refuse.unless(
        runsOnce || (receive.reserve().isZero() && deadline == null),
        Cause.LINEARITY,
        "a contract has a reserve or a deadline");
    Known[] captures = frame.capture(receive.body(), runsOnce);
    List<Integer> slots = receive.body().captures();
    account.pay(receive.reserve(), i -> frame.known(slots.get(i)));
    Kind kind = runsOnce ? Kind.CONTINUATION : Kind.WOKEN;
    Proc body = receive.body().proc();
    later.add(
        new Activation(kind, receive, at, captures, receive.reserve(), receive.binds(), body));
    if (deadline != null) {
      Proc otherwise = deadline.otherwise();
      later.add(
          new Activation(
              Kind.WOKEN, receive, at, captures, receive.reserve(), List.of(), otherwise));
    }
  }

  /** Parts that all run, in the scope of some new names. */
  private final class Sequence extends Open {
    private final List<Proc> parts;
    private final int names;
    private int index;

    Sequence(List<Proc> parts, int names) {
      this.parts = parts;
      this.names = names;
    }

    @Override
    @Nullable Proc next() {
      if (index < parts.size()) {
        return parts.get(index++);
      }
      frame.release(names);
      return null;
    }
  }

  /** Alternatives, of which at most one takes effect. */
  private final class Branches extends Open {
    private final Frame.Choice variables = frame.new Choice();
    private final TokenCount.Choice tokens = account.new Choice();
    private final Proc proc;
    private final Known subject;
    private final int count;
    private int index;
    private @Nullable Fact ofTheRest;

    Branches(Proc proc, Known subject, int count) {
      this.proc = proc;
      this.subject = subject;
      this.count = count;
    }

    @Override
    @Nullable Proc next() {
      long stepsOfTheLast = account.ownSteps();
      if (index > 0) {
        variables.endAlternative();
        tokens.endAlternative(ofTheRest);
      }
      if (index == count) {
        variables.close();
        tokens.close();
        return null;
      }
      boolean isFirst = index++ == 0;
      return switch (proc) {
        case Proc.If p -> {
          account.assume(isFirst ? subject.ifTrue() : subject.ifFalse());
          yield isFirst ? p.then() : p.otherwise();
        }
        case Proc.Match p -> enter(p.cases().get(index - 1));
        case Proc.Try p -> {
          account.step(stepsOfTheLast);
          yield isFirst ? p.attempt() : p.otherwise();
        }
        case Proc.Split p -> {
          frame.bind(p.slot(), Known.STACK);
          if (isFirst) {
            frame.bind(p.slot() + 1, Known.STACK);
          }
          yield isFirst ? p.enough() : p.tooFew();
        }
        case Proc.Fund p -> isFirst ? fund(p) : p.otherwise();
        default -> throw new IllegalStateException("not a choice");
      };
    }

    private Proc enter(Proc.Case next) {
      patterns.bind(next.pattern(), subject, frame.size());
      ofTheRest =
          switch (next.pattern()) {
            case Pattern.Literal(Data.Bool bool) ->
                bool.value() ? subject.ifFalse() : subject.ifTrue();
            case Pattern.Literal other -> primitives.differ(subject, Known.literal(other.value()));
            case Pattern.Compound p
                when p.form() == Pattern.Form.LIST && p.items().isEmpty() && p.rest() == null ->
                primitives.differ(subject, Known.of(Sort.Basic.LIST, Size.ZERO));
            default -> null;
          };
      return next.body();
    }

    private Proc fund(Proc.Fund slot) {
      frame.use(slot.stack()).expect(true);
      Known[] captures = frame.capture(slot.body(), true);
      later.add(Activation.direct(slot, slot.at(), captures, slot.need(), slot.body().proc()));
      return Proc.NIL;
    }
  }
}
