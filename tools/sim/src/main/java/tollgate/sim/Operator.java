package tollgate.sim;

import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tollgate.consensus.Standing;
import tollgate.consensus.Status;
import tollgate.crypto.Committee;
import tollgate.sim.world.BrokenPromise;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Member;
import tollgate.validator.Validator;

/**
 * Once the faults have stopped, resumes the validators that go on waiting for liars or lost disks.
 * It breaks a promise if one does so while over a third are ready, or nine-tenths are sound.
 */
public final class Operator {
  public static final int PATIENCE_SECONDS = 8;

  private final Cluster cluster;
  private final Consumer<String> story;
  private final int[] waitedSeconds;

  Operator(Cluster cluster, Consumer<String> story) {
    this.cluster = cluster;
    this.story = story;
    waitedSeconds = new int[cluster.committee().size()];
  }

  void watch() {
    cluster.world().after(SECOND, this::watch);
    List<Validator> running =
        cluster.honest().stream().filter(Member::isUp).map(Member::validator).toList();
    for (Member member : cluster.honest()) {
      List<Integer> awaited = statusOf(member).map(it -> it.warnings().awaited()).orElse(List.of());
      int index = member.index();
      waitedSeconds[index] = awaited.isEmpty() ? 0 : waitedSeconds[index] + 1;
      if (waitedSeconds[index] > PATIENCE_SECONDS && mayBeNeeded(running, cluster.committee())) {
        story.accept("an operator resumes validator " + index + ", which waited for " + awaited);
        member.call(validator -> validator.vouchForDisk());
      }
      BrokenPromise.unless(
          waitedSeconds[index] <= 2 * PATIENCE_SECONDS,
          "validator " + index + " needs an operator, though enough peers are sound");
    }
  }

  /** Takes the honest members that run. */
  public static boolean mayBeNeeded(List<Validator> running, Committee committee) {
    List<Standing> standings =
        running.stream()
            .flatMap(it -> Stream.ofNullable(it.status().consensus()))
            .map(Status::standing)
            .toList();
    long ready = standings.stream().filter(it -> it == Standing.READY).count();
    long sound = standings.stream().filter(it -> it != Standing.LOST).count();
    return ready <= committee.faultsMax() && 10 * sound < 9L * committee.size();
  }

  private static Optional<Status> statusOf(Member member) {
    return Optional.ofNullable(member.validator().status().consensus()).filter(_ -> member.isUp());
  }
}
