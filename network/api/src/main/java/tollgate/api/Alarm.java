package tollgate.api;

import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;

/** Lets an exchange sleep until there is news, without missing news that came just before. */
final class Alarm {
  private final Exchange exchange;
  private @Nullable Runnable sleeper;
  private boolean hasRung;

  Alarm(Exchange exchange) {
    this.exchange = exchange;
  }

  /** Forgets the news so far. */
  void reset() {
    hasRung = false;
  }

  void ring() {
    hasRung = true;
    wake();
  }

  private void wake() {
    Runnable woken = sleeper;
    sleeper = null;
    if (woken != null) {
      woken.run();
    }
  }

  /** Runs a task once: when there has been news since the reset, or after a time. */
  void await(long timeoutMs, Runnable task) {
    if (hasRung) {
      task.run();
    } else {
      sleeper = task;
      exchange.setTimer(timeoutMs, this::wake);
    }
  }
}
