package tollgate.sim.world;

import java.util.List;
import java.util.Optional;
import tollgate.host.fake.FakeLoop;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Executed;

/**
 * How long a machine takes to compute. Work queues for its thread, so a machine that is given more
 * than it can do falls ever further behind.
 *
 * @param cutMicros to run a cut, however little it holds
 * @param deploymentMicros to run each deployment in it
 * @param signatureMicros to verify an Ed25519 signature in a block. Others take as their weight
 *     says
 * @param taskMicros for each frame, timer and result on the loop
 */
public record Speed(long cutMicros, long deploymentMicros, long signatureMicros, long taskMicros) {
  public static final Speed INSTANT = new Speed(0, 0, 0);

  /** One that checks blocks in no time. */
  public Speed(long cutMicros, long deploymentMicros, long taskMicros) {
    this(cutMicros, deploymentMicros, 0, taskMicros);
  }

  /**
   * A machine that can run about so many deployments a second. Choose a few hundred or fewer, since
   * the simulator really runs each one on every machine.
   */
  public static Speed running(int perSecond) {
    return new Speed(1_000, Cluster.SECOND / perSecond, 20);
  }

  /** The same, with a cost for checking blocks. */
  public Speed verifying(int signaturesPerSecond) {
    return new Speed(cutMicros, deploymentMicros, Cluster.SECOND / signaturesPerSecond, taskMicros);
  }

  /** The same with only one part in so many of its cores. */
  public Speed slowedBy(double times) {
    return new Speed(
        (long) (cutMicros * times),
        (long) (deploymentMicros * times),
        (long) (signatureMicros * times),
        (long) (taskMicros * times));
  }

  void applyTo(FakeLoop loop) {
    loop.setResultMicros(this::microsFor);
    loop.setTaskMicros(taskMicros);
  }

  private long microsFor(Object result) {
    return switch (result) {
      case Optional<?> maybe -> maybe.map(this::microsFor).orElse(0L);
      case Executed cut ->
          cutMicros + deploymentMicros * cut.blocks().stream().mapToInt(CheckedBlock::count).sum();
      case List<?> all when !all.isEmpty() && all.getFirst() instanceof CheckedBlock ->
          all.stream().mapToLong(this::microsFor).sum();
      case CheckedBlock block -> signatureMicros * block.signatureWeight();
      case null, default -> 0;
    };
  }
}
