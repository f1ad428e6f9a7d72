package tollgate.sim.faults;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Follower;

/** Does one harm after another to followers and to their links. Any number may be hurt at once. */
public final class FollowersNemesis {
  private static final long HARM_MICROS_MAX = 8 * Cluster.SECOND;

  private final Cluster cluster;
  private final List<Follower> followers;
  private final Consumer<String> tell;
  private final Map<Follower, Runnable> undoings = new HashMap<>();
  private boolean isStopped;

  public FollowersNemesis(Cluster cluster, List<Follower> followers, Consumer<String> tell) {
    this.cluster = cluster;
    this.followers = followers;
    this.tell = tell;
  }

  public void start() {
    followers.forEach(this::harmLater);
  }

  /** Ends what is under way. */
  public void stop() {
    isStopped = true;
    followers.forEach(this::mend);
  }

  private void harmLater(Follower follower) {
    RandomGenerator random = cluster.world().random();
    cluster
        .world()
        .after(
            random.nextLong(2 * Cluster.SECOND),
            () -> {
              if (!isStopped) {
                undoings.put(follower, harm(follower, random));
                cluster.world().after(random.nextLong(HARM_MICROS_MAX), () -> mend(follower));
              }
            });
  }

  private void mend(Follower follower) {
    Runnable undo = undoings.remove(follower);
    if (undo != null) {
      tell.accept("follower " + follower.index() + " is left alone");
      undo.run();
      harmLater(follower);
    }
  }

  private Runnable harm(Follower follower, RandomGenerator random) {
    String name = "follower " + follower.index();
    return switch (random.nextInt(8)) {
      case 0 -> {
        tell.accept(name + " loses power");
        follower.losePower();
        yield follower::restart;
      }
      case 1 -> {
        tell.accept(name + " loses its disk");
        follower.wipe();
        follower.restart();
        yield deceive(follower, random);
      }
      case 2 -> {
        tell.accept(name + " is paused");
        follower.loop().pause();
        yield follower.loop()::resume;
      }
      default -> deceive(follower, random);
    };
  }

  /** Its first few sources lie alike, and they may be all that it has. */
  private Runnable deceive(Follower follower, RandomGenerator random) {
    SourceLie lie = cluster.anyOf(List.of(SourceLie.values()));
    int liars = 1 + random.nextInt(follower.sourceCount());
    tell.accept("%d sources of follower %d: %s".formatted(liars, follower.index(), lie));
    IntStream.range(0, liars).forEach(it -> follower.setConduct(it, lie.conduct(random)));
    return () ->
        IntStream.range(0, liars).forEach(it -> follower.setConduct(it, Follower.Conduct.HONEST));
  }
}
