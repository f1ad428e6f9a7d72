package tollgate.client;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * A future that fails if, before the value has come, its holder stops waiting for it or for any
 * stage made from it.
 */
final class Offer<T> extends CompletableFuture<T> {
  private final Consumer<Throwable> failEarlierStages;

  Offer() {
    this(_ -> {});
  }

  private Offer(Consumer<Throwable> failEarlierStages) {
    this.failEarlierStages = failEarlierStages;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new Offer<>(this::completeExceptionally);
  }

  @Override
  public boolean complete(T value) {
    return withdrawnIf(super.complete(value), new CancellationException());
  }

  @Override
  public boolean completeExceptionally(Throwable thrown) {
    return withdrawnIf(super.completeExceptionally(thrown), thrown);
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    return withdrawnIf(super.cancel(mayInterrupt), new CancellationException());
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (InterruptedException e) {
      return unlessEndedBy(e);
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException e) {
      return unlessEndedBy(e);
    } catch (TimeoutException e) {
      return unlessEndedBy(e);
    }
  }

  /** The value may have come just as the wait ended. */
  private <E extends Exception> T unlessEndedBy(E end) throws E {
    if (completeExceptionally(end) || isCompletedExceptionally()) {
      throw end;
    }
    if (end instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    return resultNow();
  }

  private boolean withdrawnIf(boolean hasEnded, Throwable why) {
    if (hasEnded) {
      failEarlierStages.accept(why);
    }
    return hasEnded;
  }
}
