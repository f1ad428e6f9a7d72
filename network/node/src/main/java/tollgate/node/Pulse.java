package tollgate.node;

import java.lang.System.Logger.Level;
import java.time.Duration;
import tollgate.host.Loop;
import tollgate.schema.Json;
import tollgate.validator.Validator;
import tollgate.validator.ValidatorStatus;

/** A regular line in the log, so that the log alone shows when a validator fell behind. */
final class Pulse {
  private static final System.Logger LOG = System.getLogger("tollgate.node");
  private static final long PERIOD_MICROS = 10_000_000;

  private final Loop loop;
  private final Validator validator;
  private long lastMicros;
  private Duration lastCpu = Duration.ZERO;

  Pulse(Loop loop, Validator validator) {
    this.loop = loop;
    this.validator = validator;
  }

  void start() {
    lastMicros = loop.nowMicros();
    lastCpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    loop.after(PERIOD_MICROS, this::beat);
  }

  private void beat() {
    long sinceMicros = lastMicros;
    Duration sinceCpu = lastCpu;
    start();
    long cpuPercent = lastCpu.minus(sinceCpu).toNanos() / 10 / (lastMicros - sinceMicros);
    ValidatorStatus status = validator.status();
    LOG.log(
        Level.INFO,
        String.join(
            ", ",
            Json.word(status.forOperators(status.phase())) + ": certified " + status.height(),
            "executed " + status.executedHeight(),
            status.mempool() + " pending here",
            cpuPercent + "% of a core"));
  }
}
