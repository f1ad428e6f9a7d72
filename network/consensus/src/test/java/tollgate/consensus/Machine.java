package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

/** Cores that some threads share evenly, that a host steals from, and that a collector stops. */
final class Machine {
  /**
   * What a network's machines are drawn from.
   *
   * @param spread how many times slower the slowest core is than the quickest
   * @param stolen the median share of time that a host takes. A tenth lose four times as much
   * @param paused the share of time in which a collector stops all threads
   */
  record Kind(int cores, double spread, double stolen, double stolenMax, double paused) {}

  private static final double STOLEN_MICROS = 6_000;
  private static final double PAUSE_MICROS = 70_000;
  private static final double SLICE_MICROS = 3_000;

  /** Spells of standing still, of lognormal length, at random moments. */
  private static final class Stalls {
    private record Spell(long fromMicros, long toMicros) {}

    private final SplittableRandom random;
    private final double share;
    private final double meanMicros;
    private final double sigma;
    private final Queue<Spell> spells = new ArrayDeque<>();
    private long drawnMicros = World.START_MICROS;

    Stalls(SplittableRandom random, double share, double meanMicros, double sigma) {
      this.random = random;
      this.share = Math.max(share, 1e-9);
      this.meanMicros = meanMicros;
      this.sigma = sigma;
    }

    /** The first that ends after a moment. */
    Spell after(long nowMicros, long momentMicros) {
      while (drawnMicros <= momentMicros) {
        long from = drawnMicros + (long) (meanMicros * (1 / share - 1) * random.nextExponential());
        double length = meanMicros * Math.exp(sigma * (random.nextGaussian() - sigma / 2));
        drawnMicros = from + 1 + (long) length;
        spells.add(new Spell(from, drawnMicros));
      }
      while (spells.element().toMicros <= nowMicros) {
        spells.remove();
      }
      for (Spell spell : spells) {
        if (spell.toMicros > momentMicros) {
          return spell;
        }
      }
      throw new AssertionError();
    }
  }

  /** A thread beside the loop. */
  final class Worker {
    private record Job(double micros, Runnable then) {}

    private final FakeLoop process;
    private final Queue<Job> jobs = new ArrayDeque<>();

    Worker(FakeLoop process) {
      this.process = process;
    }

    void work(double micros, Runnable then) {
      jobs.add(new Job(micros, then));
      if (jobs.size() == 1) {
        running++;
        go(micros);
      }
    }

    private void go(double leftMicros) {
      if (leftMicros > 0) {
        double part = Math.min(leftMicros, SLICE_MICROS);
        process.after(takes(part), () -> go(leftMicros - part));
        return;
      }
      jobs.element().then.run();
      jobs.remove();
      if (jobs.isEmpty()) {
        running--;
      } else {
        go(jobs.element().micros);
      }
    }
  }

  private final World world;
  private final int cores;
  private final double slowness;
  private final Stalls host;
  private final Stalls collector;

  /** How many threads want a core. */
  int running;

  Machine(World world, Kind kind, SplittableRandom random) {
    this.world = world;
    cores = kind.cores;
    slowness = Math.pow(kind.spread, random.nextDouble() - 0.5);
    double stolen = Math.min(kind.stolenMax, kind.stolen * Math.exp(1.08 * random.nextGaussian()));
    host = new Stalls(random.split(), stolen, STOLEN_MICROS, 1);
    collector = new Stalls(random.split(), kind.paused * slowness, PAUSE_MICROS * slowness, 0.35);
  }

  /** How long some work takes, if it begins now. */
  long takes(double workMicros) {
    long now = world.nowMicros();
    long left = (long) (workMicros * slowness * Math.max(1, (double) running / cores));
    for (long moment = now; ; ) {
      Stalls.Spell stolen = host.after(now, moment);
      Stalls.Spell paused = collector.after(now, moment);
      Stalls.Spell next = stolen.fromMicros < paused.fromMicros ? stolen : paused;
      if (next.fromMicros > moment + left) {
        return moment + left - now;
      }
      left -= Math.max(0, next.fromMicros - moment);
      moment = next.toMicros;
    }
  }
}
