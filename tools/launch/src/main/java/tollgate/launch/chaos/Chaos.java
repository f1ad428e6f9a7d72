package tollgate.launch.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tollgate.launch.Devnet;

/** Does rounds of faults to a running network. */
public final class Chaos {
  /** A round, and how long after its end every validator was ready. */
  public record Outcome(Round round, long recoveryMs) {}

  private final Devnet devnet;
  private final List<Fault> kinds;
  private final SplittableRandom random;
  private final Consumer<String> progress;
  private final List<Outcome> outcomes = new ArrayList<>();

  public Chaos(Devnet devnet, List<Fault> kinds, long seed, Consumer<String> progress) {
    this.devnet = devnet;
    this.kinds = kinds;
    this.random = new SplittableRandom(seed);
    this.progress = progress;
  }

  /** Does rounds while told to. Throws if a validator exits by itself, or does not recover. */
  public void run(BooleanSupplier goOn) throws IOException, InterruptedException {
    int size = devnet.shape().validators();
    int faultsMax = devnet.network().newCommittee().faultsMax();
    for (int index = 0; index < size; index++) {
      devnet.saveDisk(index);
    }
    while (goOn.getAsBoolean()) {
      Round round = Round.draw(random, kinds, size, faultsMax);
      Thread.sleep(round.calmMs());
      devnet.saveDisk(random.nextInt(size));
      progress.accept("round " + (outcomes.size() + 1) + ": " + round.faults());
      harm(round);
      Thread.sleep(round.holdMs());
      mend(round);
      long start = System.nanoTime();
      devnet.fleet().awaitReady(devnet.patience(), progress);
      outcomes.add(new Outcome(round, Duration.ofNanos(System.nanoTime() - start).toMillis()));
    }
  }

  /** The rounds from which the network recovered. */
  public List<Outcome> outcomes() {
    return List.copyOf(outcomes);
  }

  private void harm(Round round) throws IOException, InterruptedException {
    devnet.partition(victims(round, Fault::cutsOff));
    devnet.kill(victims(round, Fault::kills));
    for (Map.Entry<Integer, Fault> hit : round.faults().entrySet()) {
      switch (hit.getValue()) {
        case PAUSE -> devnet.validator(hit.getKey()).pause();
        case WIPE -> devnet.wipe(hit.getKey());
        case ROLLBACK -> devnet.rollBack(hit.getKey());
        case KILL, BLACKOUT, PARTITION, SPLIT -> {}
      }
    }
  }

  private void mend(Round round) throws IOException, InterruptedException {
    devnet.heal();
    for (int index : victims(round, fault -> fault == Fault.PAUSE)) {
      devnet.validator(index).resume();
    }
    Set<Integer> killed = victims(round, Fault::kills);
    start(killed);
    if (round.relapseMs() > 0 && !killed.isEmpty()) {
      Thread.sleep(round.relapseMs());
      devnet.kill(killed);
      start(killed);
    }
  }

  private void start(Set<Integer> indexes) throws IOException {
    for (int index : indexes) {
      devnet.start(index);
    }
  }

  private static Set<Integer> victims(Round round, Predicate<Fault> which) {
    return round.faults().entrySet().stream()
        .filter(hit -> which.test(hit.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
