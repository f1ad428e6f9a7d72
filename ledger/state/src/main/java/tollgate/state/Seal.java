package tollgate.state;

import org.jspecify.annotations.Nullable;

/**
 * The end of a cut that has run. It is done once, by whichever thread comes first. The others wait
 * for it, and share its failure.
 */
final class Seal implements Runnable {
  private @Nullable Runnable work;
  private @Nullable Throwable failure;

  Seal(Runnable work) {
    this.work = work;
  }

  @Override
  public void run() {
    switch (attempt()) {
      case null -> {}
      case Error error -> throw error;
      case Throwable unchecked -> throw (RuntimeException) unchecked;
    }
  }

  /** The same for a thread that only helps, or that has a failure of its own to report. */
  synchronized @Nullable Throwable attempt() {
    Runnable undone = work;
    work = null;
    try {
      if (undone != null) {
        undone.run();
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    return failure;
  }
}
