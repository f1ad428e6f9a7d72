package tollgate.load.audit;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.load.plan.Action;
import tollgate.load.workload.Example;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;

/** One of the workload's services written again in Java, to say what each call must do. */
interface ServiceModel {
  /** Takes a call that came before the end, and returns whether it did the right thing. */
  boolean allows(Call call);

  /** The same for a timer that an earlier call set. */
  default boolean allowsTimer(Call followUp) {
    return false;
  }

  /** What the service must pay if it ends now. */
  List<Amount> owedAtEnd();

  /**
   * A receipt with the money that it moved, fuel and deposits apart.
   *
   * @param nowMs the time that a call saw
   * @param program absent for a follow-up
   * @param action absent if the record lacks the deployment
   */
  record Call(
      Receipt receipt,
      long nowMs,
      @Nullable Example program,
      @Nullable Action action,
      List<Amount> drawn,
      List<Amount> paid) {
    boolean executedPaying(List<Amount> due) {
      return receipt.status() == Receipt.Status.EXECUTED && paid.equals(due);
    }

    /** Whether it faulted in this way, and so left nothing behind. */
    boolean faulted(String code, Predicate<String> message) {
      return receipt.status() == Receipt.Status.FAULTED
          && paid.equals(drawn)
          && receipt.effects().events().isEmpty()
          && receipt.effects().stdout().isEmpty()
          && receipt.effects().faults().size() == 1
          && receipt.effects().faults().getFirst().code().equals(code)
          && message.test(receipt.effects().faults().getFirst().message());
    }

    boolean aborted(Predicate<String> message) {
      return faulted("aborted", message);
    }

    boolean emitted(int events) {
      return receipt.effects().events().size() == events;
    }
  }
}
