package tollgate.kernel;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A process. Operands are evaluated from left to right, and their steps come on top of those given
 * here. {@code at} is a {@link Position}.
 */
public sealed interface Proc extends Node {
  /** Does nothing, for nothing. */
  Proc NIL = new Par(List.of());

  /** The expressions that a process evaluates itself, in order. */
  static List<Expr> operandsOf(Proc proc) {
    return switch (proc) {
      case Send send -> {
        List<Expr> all = new ArrayList<>(List.of(send.channel()));
        all.addAll(send.arguments());
        if (send.timeMs() != null) {
          all.add(send.timeMs());
        }
        yield all;
      }
      case Receive receive -> {
        List<Expr> all = new ArrayList<>();
        receive.binds().forEach(bind -> all.add(bind.channel()));
        if (receive.deadline() != null) {
          all.add(receive.deadline().timeMs());
        }
        yield all;
      }
      case If branch -> List.of(branch.condition());
      case Match match -> List.of(match.target());
      case Eval eval -> List.of(eval.code());
      case Split split -> List.of(split.stack(), split.amount());
      case Deposit deposit -> List.of(deposit.stack(), deposit.address());
      case Emit emit -> List.of(emit.audience(), emit.value());
      case Fund fund -> List.of(new Expr.Var(fund.stack()));
      case Par _, New _, Try _, Retire _ -> List.of();
    };
  }

  /** Runs each part in turn, within this activation. */
  record Par(List<Proc> parts) implements Proc {}

  /** Binds a fresh name of each type, from {@code slot} on. {@link Steps#NEW_NAME} each. */
  record New(int slot, List<ChannelType> types, Proc body) implements Proc {}

  /**
   * Sends a message: {@link Steps#SEND}, and the toll of the channel's own shape at the sizes of
   * the arguments leaves the hand with it. It faults unless the name may be sent on, and each
   * argument has the sorts that both shapes give it. It is left out if that toll is more than the
   * assumed one.
   *
   * @param persistent {@code !!}: the assumed shape has no toll and no stack
   * @param timeMs if present, an Int, evaluated last: the message is held until the first cut at or
   *     after that time
   */
  record Send(
      int at,
      Expr channel,
      Shape shape,
      List<Expr> arguments,
      boolean persistent,
      @Nullable Expr timeMs)
      implements Proc {
    public Send(int at, Expr channel, Shape shape, List<Expr> arguments) {
      this(at, channel, shape, arguments, false, null);
    }
  }

  /**
   * Parks a continuation: {@link Steps#PARK}, and the reserve leaves the hand with it. The channels
   * are evaluated in this frame, then the deadline's time. It faults unless each name may be
   * received on and has the assumed fields. It is left out if a name brings less than the assumed
   * toll.
   *
   * <p>When it fires, the body's frame is the captures and then what the patterns bind, and its
   * hand is the reserve and then the tolls of the messages taken. It pays {@link Steps#COMMUNICATE}
   * first. A one-shot continuation's reserve alone covers the steps of that activation, so after a
   * fault its messages can go back with their tolls.
   *
   * @param persistent a contract: it has no reserve and no deadline, and captures no stack
   * @param reserve over the body's captures: variable 0 is the first of them
   */
  record Receive(
      int at,
      List<Bind> binds,
      boolean persistent,
      Linear reserve,
      Body body,
      @Nullable Deadline deadline)
      implements Proc {}

  /**
   * One channel of a join, with a pattern for each field. The patterns see and extend the body's
   * frame. A stack's pattern is a {@link Pattern.Bind}, or a wildcard that sends it home.
   *
   * @param peek leaves the message in place, so it yields no toll; the shape holds no stack
   */
  record Bind(Expr channel, Shape shape, List<Pattern> patterns, boolean peek) {}

  /**
   * If the continuation is still parked at the first cut at or after this time, it is removed and
   * {@code otherwise} runs: its frame is the body's captures, its hand is the reserve, and it pays
   * {@link Steps#COMMUNICATE} first.
   */
  record Deadline(Expr timeMs, Proc otherwise) {}

  /** {@link Steps#BRANCH}. It faults unless the condition is a Bool. */
  record If(int at, Expr condition, Proc then, Proc otherwise) implements Proc {}

  /**
   * Runs the first case that matches, or nothing: {@link Steps#BRANCH}. A target that is a stack is
   * moved, and its patterns are binders or wildcards. A {@code let} is a match with one case.
   */
  record Match(int at, Expr target, List<Case> cases) implements Proc {}

  record Case(Pattern pattern, Proc body) {}

  /**
   * {@code *x}: {@link Steps#EVAL}, then a new activation of the quote with the quote's own cost in
   * hand. It leaves out a quote that costs more than {@code cost}, and faults on a piece of a
   * quote. Any other value does nothing.
   */
  record Eval(int at, Expr code, long cost) implements Proc {}

  /**
   * A funding slot: {@link Steps#BRANCH}. If the stack in that slot holds at least {@code need}, it
   * becomes the hand of a new activation of the body. If not, {@code otherwise} runs in this
   * activation, and the stack and all that the body would have captured are still there.
   *
   * @param need over the body's captures, which do not include the stack
   */
  record Fund(int at, int stack, Linear need, Body body, Proc otherwise) implements Proc {}

  /**
   * {@link Steps#BRANCH}, then {@code attempt} within this activation. If that faults, its steps
   * stay spent, its effects are undone, its tolls, reserves and stacks come back, and {@code
   * otherwise} runs. Activations that {@code attempt} starts are not covered.
   */
  record Try(int at, Proc attempt, Proc otherwise) implements Proc {}

  /**
   * Splits a stack: {@link Steps#BRANCH}. It faults unless the amount is a natural Int. If the
   * stack holds that many, {@code enough} runs with them in {@code slot} and the rest in {@code
   * slot + 1}. If not, {@code tooFew} runs with the whole stack in {@code slot}.
   */
  record Split(int at, Expr stack, Expr amount, int slot, Proc enough, Proc tooFew)
      implements Proc {}

  /** Credits a stack to a purse: {@link Steps#EFFECT}. It faults unless given an address. */
  record Deposit(int at, Expr stack, Expr address) implements Proc {}

  /**
   * Records an event in the receipt of the deployment that set this activation off: {@link
   * Steps#EFFECT}. The audience is the address of a purse whose stream shows it too, or Nil. The
   * streams of the names that this code's deployment published show it as well. It faults unless
   * the value is ground data.
   */
  record Emit(int at, Expr audience, Expr value) implements Proc {}

  /**
   * Retires the deployment that wrote this code, once this activation has published: {@link
   * Steps#EFFECT}. Its published names go, and all that is parked on its own names.
   */
  record Retire(int at) implements Proc {}
}
