package tollgate.consensus;

import tollgate.host.fake.FakeLoop;

/** The work that a validator does beside its loop, as costs alone. One that trails, leaps. */
final class Threads {
  private static final long LEAP_AGE_MICROS = 2_000_000;
  private static final long TRAILING_MICROS = 1_000_000;

  private final Core loop;
  private final double scale;
  private final Machine.Worker checker;
  private final Machine.Worker executor;
  private final Machine.Worker assistant;
  private final Machine.Worker bulk;
  private long leaptHeight;
  private long leaptMicros = Peers.LONG_AGO;

  Threads(Machine machine, FakeLoop process, Core loop, double scale) {
    this.loop = loop;
    this.scale = scale;
    checker = machine.new Worker(process);
    executor = machine.new Worker(process);
    assistant = machine.new Worker(process);
    bulk = machine.new Worker(process);
  }

  boolean isTrailing() {
    return loop.nowMicros() - leaptMicros < TRAILING_MICROS;
  }

  void check(int deployments) {
    checker.work(scale * Costs.CHECKER_MICROS * deployments, () -> {});
  }

  void run(Cut cut, int deployments, long certifiedHeight, Runnable done) {
    if (cut.height() > leaptHeight
        && cut.height() <= certifiedHeight
        && loop.wallMicros() - 1_000 * cut.timeMs() > LEAP_AGE_MICROS) {
      leaptHeight = certifiedHeight;
      leaptMicros = loop.nowMicros();
    }
    double share = scale * (cut.height() <= leaptHeight ? Costs.LEAP_SHARE : 1);
    assistant.work(share * Costs.ASSISTANT_MICROS * deployments, () -> {});
    bulk.work(share * Costs.BULK_MICROS * deployments, () -> {});
    executor.work(
        share * (Costs.RUN_CUT_MICROS + Costs.EXECUTOR_MICROS * deployments),
        () -> loop.submit(done));
  }
}
