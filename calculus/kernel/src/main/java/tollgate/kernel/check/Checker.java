package tollgate.kernel.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import tollgate.codec.MalformedException;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Node;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort.Basic;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.check.DirectChecker;

/** Checks that no activation of a program can need more tokens than it starts with. */
public final class Checker {
  private final TokenCount account = new TokenCount();
  private final Frame frame = new Frame();
  private final Queue<Activation> bodies = new ArrayDeque<>();
  private final List<Node> sites = new ArrayList<>();
  private final Patterns patterns = new Patterns(frame, account);
  private final Processes processes = new Processes(frame, account, patterns, bodies);

  private Checker() {}

  /** Decodes and checks a program. It keeps the array, which no one may change afterwards. */
  public static Verdict check(byte[] bytes) {
    return check(bytes, ProgramCodec.VERSION_MAX);
  }

  /** The same, as a release that knows no version of programs above this one. */
  public static Verdict check(byte[] bytes, int versionMax) {
    Checker checker = new Checker();
    try {
      Program program = ProgramCodec.decode(bytes, versionMax);
      if (program.direct() != null) {
        DirectChecker.check(program.header(), program.direct());
        return new VerifiedProgram(program, List.of(Proc.NIL), bytes);
      }
      checker.check(program);
      return new VerifiedProgram(program, checker.sites, bytes);
    } catch (MalformedException e) {
      return new Refusal(Cause.MALFORMED, String.valueOf(e.getMessage()), Position.NONE);
    } catch (Refused e) {
      return e.at(checker.processes.at());
    } catch (ArithmeticException e) {
      return new Refusal(Cause.OVERFLOW, "a cost is too large to count", checker.processes.at());
    }
  }

  /**
   * A service or a block with the least costs that its rules accept, whatever it stated, and with
   * the sizes of its frames. It throws {@link Refused} if the code breaks a rule.
   */
  public static Program price(Program program) {
    return price(program, Signature::cost);
  }

  /** The same, but that each method and {@code on end} states what is made of its least cost. */
  public static Program price(Program program, Function<Signature, Cost> stated) {
    Direct priced =
        DirectChecker.price(program.header(), Objects.requireNonNull(program.direct()), stated);
    return new Program(program.header(), priced, program.source());
  }

  private void check(Program program) {
    Known[] root = rootFrame(program.header());
    bodies.add(Activation.direct(Proc.NIL, Position.NONE, root, program.fuel(), program.body()));
    for (Activation body = bodies.poll(); body != null; body = bodies.poll()) {
      sites.add(body.site());
      check(body);
    }
  }

  private void check(Activation body) {
    account.clear();
    processes.moveTo(body.at());
    account.receive(body.funds(), body.captures(), 0);
    frame.enter(body.captures(), body.funds());
    takeMessages(body.binds());
    if (body.kind() != Activation.Kind.DIRECT) {
      account.step(Steps.COMMUNICATE);
    }
    processes.check(body.proc());
    processes.moveTo(body.at());
    account.settle();
    Refuse.unless(
        body.kind() != Activation.Kind.CONTINUATION
            || account.ownSteps() <= body.funds().constant(),
        Cause.UNDERFUNDED,
        "a continuation's reserve must cover its own steps, so that a fault can return its tolls");
  }

  private void takeMessages(List<Proc.Bind> binds) {
    int captures = frame.size();
    int inputs = captures;
    for (Proc.Bind bind : binds) {
      Known[] fields = new Known[bind.shape().arity()];
      for (int i = 0; i < fields.length; i++) {
        fields[i] = Known.input(bind.shape().fields().get(i), inputs + i);
      }
      if (!bind.peek()) {
        account.receive(bind.shape().toll(), fields, inputs);
      }
      for (int i = 0; i < fields.length; i++) {
        patterns.bind(bind.patterns().get(i), fields[i], captures);
      }
      inputs += fields.length;
    }
  }

  private static Known[] rootFrame(Header header) {
    Refuse.unless(
        header.slots() <= Limits.SLOTS_MAX, Cause.LIMIT, "the header has too many entries");
    List<Known> slots = new ArrayList<>(header.slots());
    header.parameters().forEach(each -> slots.add(Known.of(each.sort(), null).expect(false)));
    header.formulas().forEach(_ -> slots.add(Known.of(Basic.INT, null)));
    header.purses().forEach(_ -> slots.add(Known.ANY));
    header.imports().forEach(each -> slots.add(Known.name(each.type())));
    for (Header.Publication each : header.publications()) {
      int suffix = each.suffixParameter();
      Refuse.unless(
          suffix == Header.Publication.NO_SUFFIX
              || header.parameters().get(suffix).sort() == Basic.TEXT,
          Cause.MALFORMED,
          "a label ends in a parameter that is not text");
      slots.add(Known.name(each.type()));
    }
    for (Header.Open each : header.opens()) {
      Refuse.unless(
          each.type().shapes().stream().noneMatch(Shape::hasStack),
          Cause.LINEARITY,
          "an open name carries a stack, which anyone could take");
      slots.add(Known.name(each.type()));
    }
    header.draws().forEach(_ -> slots.add(Known.STACK));
    return slots.toArray(Known[]::new);
  }
}
