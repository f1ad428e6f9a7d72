package tollgate.kernel.service.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import tollgate.kernel.Limits;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;

/** The rules of calls and timers. A call adds its callee's constants, and never looks inside. */
final class CallRules {
  /** What the walk found of a method. */
  private record Defined(Signature signature, Cost need, int depth, boolean readsCaller) {}

  private final TermRules terms;
  private final Declarations declared;
  private final Scope scope;
  private final Tally tally;
  private final List<Defined> defined = new ArrayList<>();

  /** The methods that timers run, which may be yet to come. */
  private final BitSet scheduled = new BitSet();

  CallRules(TermRules terms, Declarations declared, Scope scope, Tally tally) {
    this.terms = terms;
    this.declared = declared;
    this.scope = scope;
    this.tally = tally;
  }

  /** Lets what follows call the method that was just walked. */
  void define(Signature signature, Cost need) {
    defined.add(new Defined(signature, need, scope.depthMax(), scope.readsCaller()));
  }

  void finish() {
    for (int i = scheduled.nextSetBit(0); i >= 0; i = scheduled.nextSetBit(i + 1)) {
      scope.moveTo(declared.members().methods().get(i).at());
      Refuse.unless(
          !defined.get(i).readsCaller(),
          Cause.EFFECT,
          "this method needs caller(), so a timer cannot run it");
    }
  }

  Type call(Term.Call call) {
    Defined method = Declarations.member(defined, call.method());
    if (method.readsCaller()) {
      scope.readCaller();
    }
    scope.descend(method.depth());
    scope.ascend(method.depth());
    // What a method states beyond its need is room for upgrades, which replace its callers too.
    return run(method.signature().withCost(method.need()), call.arguments());
  }

  Type invoke(Term.Invoke invoke) {
    Signature method = Declarations.member(declared.imported(invoke.service()), invoke.method());
    if (invoke.purse() == Term.Invoke.NO_PURSE) {
      Refuse.unless(
          declared.isService() || method.isView(),
          Cause.EFFECT,
          "a block that speaks for no purse may call only views");
    } else {
      Refuse.unless(!declared.isService(), Cause.EFFECT, "a service speaks only for itself");
      declared.purse(invoke.purse());
    }
    if (invoke.estate() != null) {
      terms.value(invoke.estate());
      Refuse.unless(
          passesTo(invoke.purse(), invoke.estate()),
          Cause.EFFECT,
          "only its heir speaks for an estate");
    }
    tally.add(0, (long) Prices.HOME_ROOM * method.result().stacks(), Prices.INVOKE_TICKS);
    return run(method, invoke.arguments());
  }

  /** Whether a checked term can only give the caller's address, or one that it has inherited. */
  private static boolean passesTo(int purse, Term address) {
    if (address instanceof Term.Apply it && it.otherwise() == null) {
      return it.op() == Primitive.SELF
          || (it.op() == Primitive.ESTATE && passesTo(purse, it.operands().getLast()));
    }
    return address instanceof Term.Purse(int index) && index == purse;
  }

  Type address(Term.AddressOf term) {
    declared.imported(term.service());
    tally.add(0, 0, Prices.INVOKE_TICKS);
    return Type.ADDRESS;
  }

  Type send(Term.Send send) {
    scope.change();
    Shape shape = declared.shapeOf(send);
    long bytes = 0;
    for (int i = 0; i < shape.arity(); i++) {
      Term field = send.fields().get(i);
      boolean isStack = shape.fields().get(i) == Sort.Basic.STACK;
      bytes += (isStack ? terms.stack(field) : Types.data(terms.value(field))).bytesMax();
    }
    Refuse.atMost(bytes, Limits.VALUE_BYTES_MAX, "bytes of a message");
    tally.add(Prices.SEND, 0, 0);
    tally.add(Prices.letter(shape, bytes));
    return terms.orElse(Type.UNIT, send.otherwise());
  }

  Type schedule(Term.Schedule timer) {
    scope.change();
    Signature method;
    if (timer.fuel() == null) {
      method = Declarations.member(defined, timer.method()).signature();
      tally.add(Prices.timer(method));
    } else {
      method = Declarations.member(declared.members().methods(), timer.method()).signature();
      terms.stack(timer.fuel());
      tally.add(0, 0, Prices.timer(method).work());
    }
    tally.add(Prices.SCHEDULE, 0, 0);
    scheduled.set(timer.method());
    pass(method, timer.arguments());
    terms.expect(Kind.WIDE, timer.timeMs());
    return terms.orElse(Type.UNIT, timer.otherwise());
  }

  private Type run(Signature method, List<Term> arguments) {
    if (!method.isView()) {
      scope.change();
    }
    pass(method, arguments);
    tally.add(method.cost());
    return method.result();
  }

  private void pass(Signature method, List<Term> arguments) {
    Refuse.unless(
        arguments.size() == method.parameters().size(),
        Cause.TYPE,
        "a call has the wrong number of arguments");
    for (int i = 0; i < arguments.size(); i++) {
      terms.expect(method.parameters().get(i).type(), arguments.get(i));
    }
  }
}
