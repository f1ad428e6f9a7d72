package tollgate.validator.door;

import tollgate.host.Loop;

/**
 * The loop's time, which can stand still for a batch. Judging one deployment asks for it some
 * twenty times, and each sum that fades does so whenever it has moved.
 */
final class Clock {
  private final Loop loop;
  private boolean isHeld;
  private long heldMicros;

  Clock(Loop loop) {
    this.loop = loop;
  }

  long nowMicros() {
    return isHeld ? heldMicros : loop.nowMicros();
  }

  void holdFor(Runnable task) {
    boolean wasHeld = isHeld;
    heldMicros = nowMicros();
    isHeld = true;
    try {
      task.run();
    } finally {
      isHeld = wasHeld;
    }
  }
}
