package tollgate.api;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.EncodedProof;
import tollgate.validator.Receipts;
import tollgate.validator.answer.Subscription;
import tollgate.validator.answer.Unavailable;

/**
 * One request's waits for receipts. They begin and end on the validator's loop, so a request
 * crosses to it once to ask, and once more only if it gives up.
 */
final class Waits implements Subscription {
  /** Hears on the API's thread, at most once for each position, and nothing after cancelling. */
  interface Recipient {
    void onReceipt(int index, CertifiedReceipt proof);

    default void onEncoded(int index, EncodedProof proof) {
      onReceipt(index, proof.decode());
    }

    void onWithdrawn(int index, Unavailable why);
  }

  private final Executor toValidator;
  private final Executor toApi;
  private final Recipient recipient;
  private final List<Wait> all = new ArrayList<>();
  private volatile boolean isCancelled;

  Waits(Executor toValidator, Executor toApi, Recipient recipient) {
    this.toValidator = toValidator;
    this.toApi = toApi;
    this.recipient = recipient;
  }

  /** Call this on the validator's loop. */
  void add(int index, boolean endsIfWithdrawn, Function<Receipts.Waiter, Subscription> await) {
    if (!isCancelled) {
      Wait wait = new Wait(index, endsIfWithdrawn);
      all.add(wait);
      wait.subscription = await.apply(wait);
    }
  }

  @Override
  public void cancel() {
    if (!isCancelled) {
      isCancelled = true;
      toValidator.execute(() -> all.forEach(wait -> wait.subscription.cancel()));
    }
  }

  private final class Wait implements Receipts.Waiter {
    final int index;
    final boolean endsIfWithdrawn;
    Subscription subscription = () -> {};

    Wait(int index, boolean endsIfWithdrawn) {
      this.index = index;
      this.endsIfWithdrawn = endsIfWithdrawn;
    }

    @Override
    public void accept(CertifiedReceipt proof) {
      toApi.execute(
          () -> {
            if (!isCancelled) {
              recipient.onReceipt(index, proof);
            }
          });
    }

    @Override
    public void onEncoded(EncodedProof proof) {
      toApi.execute(
          () -> {
            if (!isCancelled) {
              recipient.onEncoded(index, proof);
            }
          });
    }

    @Override
    public void onWithdrawn(Unavailable why) {
      if (endsIfWithdrawn) {
        subscription.cancel();
        toApi.execute(
            () -> {
              if (!isCancelled) {
                recipient.onWithdrawn(index, why);
              }
            });
      }
    }
  }
}
