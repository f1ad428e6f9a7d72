package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Shape;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Fault;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/** Sends on plain names. */
record Letters(Transaction transaction, Scope scope, Primitives primitives) {
  /** A payer's backlog chose the branch of a send, and anyone can make another a timer's payer. */
  static final Gate KNOW_THEIR_CAUSE = Gate.since(7);

  /**
   * Leaves a message for the commit, or else changes nothing and returns why not. A crowd undoes
   * the whole transaction instead, or strangers could choose the {@code else}.
   */
  @Nullable Fault send(int name, Shape shape, Value[] fields) {
    List<Data> data = new ArrayList<>(fields.length);
    List<Hash> purses = new ArrayList<>(List.of(transaction.payer));
    List<Stack> stacks = new ArrayList<>();
    long bytes = 0;
    for (Value field : fields) {
      bytes += field.size();
      if (!(field instanceof Stack stack)) {
        data.add(field.toData());
      } else if (stack.asset().equals(Stack.TOKEN)) {
        // One place may stand for two fields, and is empty by the second.
        long count = stacks.contains(stack) ? 0 : stack.count();
        data.add(new Data.Int(count));
        purses.add(count == 0 ? transaction.payer : stack.home());
        stacks.add(stack);
      } else {
        return new Fault(Fault.Reason.WRONG_TYPE, "a plain message holds no other asset");
      }
    }
    Cost cost = Prices.letter(shape, bytes);
    transaction.work(cost.work());
    if (!(transaction.cut.postman(shape).instantiate(data, purses) instanceof Instance instance)) {
      return new Fault(Fault.Reason.WRONG_TYPE, "that name takes other fields");
    }
    Letter letter =
        new Letter(
            transaction.nextLetterId(),
            scope.state().deployed,
            name,
            instance,
            cost.room(),
            cause());
    Fault whyNot = transaction.cut.post(letter);
    if (whyNot == null) {
      transaction.add(letter);
      for (Stack stack : stacks) {
        transaction.accounts.handovers.useUp(stack);
        transaction.accounts.forward(stack.home(), stack.takeAll());
      }
      primitives.announce("sent", Value.of(letter.id()));
    } else if (Transaction.comesOfACrowd(whyNot.reason())
        && transaction.cut.has(Turn.OTHERS_CHOOSE_NO_BRANCH)) {
      throw whyNot;
    }
    return whyNot;
  }

  private Letter.Cause cause() {
    if (!transaction.cut.has(KNOW_THEIR_CAUSE)) {
      return Letter.Cause.UNKNOWN;
    }
    return transaction.isSigned ? Letter.Cause.CALL : Letter.Cause.SERVICE;
  }
}
