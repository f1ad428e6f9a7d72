package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;

/**
 * Whether a limited key may sign a call's program. A block can import an allowed service and still
 * pay a thief, so only two shapes pass: payments to arguments, with any references to them, and one
 * call of a method. With no payment beside it, what that call returns can only go home to the
 * caller.
 */
public final class Remit {
  private final Call call;
  private final List<Hash> payees = new ArrayList<>();
  private final List<Term.Invoke> invoked = new ArrayList<>();

  private Remit(Call call) {
    this.call = call;
  }

  /** How it goes beyond a key's payees and methods, if it does. */
  public static Optional<String> excess(Call call, KeyLimits limits) {
    Direct direct = call.program().program().direct();
    Remit remit = new Remit(call);
    if (direct == null
        || direct.service() != null
        || !remit.reads(direct.entry().body())
        || remit.invoked.size() + Math.min(1, remit.payees.size()) != 1
        || direct.imports().size() != remit.invoked.size()) {
      return Optional.of(
          "it signs only an atomic block that just pays its arguments, or calls one method");
    }
    for (Hash payee : remit.payees) {
      if (!limits.paysAnyone() && !limits.payees().contains(payee)) {
        return Optional.of("it may not pay " + TextForm.ADDRESS.format(payee));
      }
    }
    for (Term.Invoke invoke : remit.invoked) {
      Hash service = call.intent().imports().get(invoke.service()).pin();
      String name = direct.imports().get(invoke.service()).get(invoke.method()).name();
      if (limits.methods().stream()
          .noneMatch(it -> it.service().equals(service) && it.name().equals(name))) {
        return Optional.of("it may not call that method of service " + service);
      }
    }
    return Optional.empty();
  }

  /** Notes a term's payments and calls, and returns whether it has no other effect. */
  private boolean reads(Term term) {
    return switch (term) {
      case Term.Given _, Term.Local _ -> true;
      case Term.Block it -> readsAll(it.terms());
      case Term.Let it -> reads(it.value());
      case Term.Return it -> reads(it.value());
      case Term.Fit it -> it.otherwise() == null && reads(it.value());
      case Term.Invoke it -> invoked.add(it) && it.estate() == null && readsAll(it.arguments());
      case Term.Apply it -> it.otherwise() == null && isAllowed(it) && readsAll(it.operands());
      default -> false;
    };
  }

  private boolean readsAll(List<Term> terms) {
    return terms.stream().allMatch(this::reads);
  }

  private boolean isAllowed(Term.Apply apply) {
    List<Term> operands = apply.operands();
    return switch (apply.op()) {
      case MOVE, COUNT, TUPLE -> true;
      case DEPOSIT -> addsPayee(operands.getLast());
      case EMIT -> isReference(operands.getLast()) && addsPayee(operands.getFirst());
      default -> false;
    };
  }

  /** Any other event could pass for the account's word. */
  private static boolean isReference(Term value) {
    return value instanceof Term.Apply tuple
        && tuple.op() == Primitive.TUPLE
        && !tuple.operands().isEmpty()
        && tuple.operands().getFirst().equals(new Term.Literal(Reference.TAG));
  }

  private boolean addsPayee(Term payee) {
    List<Data> arguments = call.instance().arguments();
    return payee instanceof Term.Input(int index)
        && index < arguments.size()
        && arguments.get(index) instanceof Data.Blob address
        && address.size() == Hash.BYTES
        && payees.add(Hash.read(address.value().array(), 0));
  }
}
