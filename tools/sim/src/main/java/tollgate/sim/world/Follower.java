package tollgate.sim.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import tollgate.host.Host;
import tollgate.host.Network;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.validator.GenesisSource;
import tollgate.validator.Settings;
import tollgate.validator.Validator;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.feed.Following;
import tollgate.validator.feed.HoldRequest;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Message;

/** One follower's machine, through all its restarts, with its links to its sources. */
public final class Follower implements Machine {
  private static final long FORWARD_TIMEOUT_MICROS = 1_000_000;
  private static final Optional<Unavailable> REFUSED = Optional.of(Unavailable.BUSY);

  /** What a source does to this follower. */
  public interface Conduct {
    Conduct HONEST = Optional::of;

    /** What it sends in the place of an honest answer, if anything. */
    Optional<byte[]> answer(byte[] honest);

    /** Whether it says that it has taken deployments, and drops them. */
    default boolean swallows() {
      return false;
    }
  }

  private record Life(FakeLoop loop, Validator validator) {}

  private final Cluster cluster;
  private final int index;
  private final List<Machine> sources;
  private final Settings settings;
  private final boolean isAuditor;
  private final Conduct[] conducts;
  private final Map<Count, Long> earlierCounts = new EnumMap<>(Count.class);
  private final BitSet named = new BitSet();
  private MemoryDisk disk = new MemoryDisk();
  private Life life;
  private boolean asksForHolds = true;
  private Guest guest = Guest.STRANGER;

  public Follower(
      Cluster cluster,
      int index,
      List<? extends Machine> sources,
      Settings settings,
      boolean isAuditor) {
    this.cluster = cluster;
    this.index = index;
    this.sources = List.copyOf(sources);
    this.settings = settings;
    this.isAuditor = isAuditor;
    this.conducts = new Conduct[sources.size()];
    Arrays.fill(conducts, Conduct.HONEST);
    life = launch();
  }

  @Override
  public int index() {
    return index;
  }

  @Override
  public Validator validator() {
    return life.validator();
  }

  @Override
  public void call(Consumer<Validator> action) {
    Validator called = validator();
    loop().after(0, () -> action.accept(called));
  }

  @Override
  public boolean isUp() {
    return loop().isAlive();
  }

  @Override
  public boolean isLiar() {
    return false;
  }

  public FakeLoop loop() {
    return life.loop();
  }

  public MemoryDisk disk() {
    return disk;
  }

  public int sourceCount() {
    return sources.size();
  }

  public boolean isReady() {
    return isUp() && validator().isReady();
  }

  /** Over all its restarts. */
  public long countEver(Count what) {
    return validator().metrics().of(what) + earlierCounts.getOrDefault(what, 0L);
  }

  public void setConduct(int source, Conduct conduct) {
    conducts[source] = conduct;
  }

  /** From now on its config names this source. */
  public void name(int source) {
    named.set(source);
  }

  /** From now on every source lists it, and its config names each with a password. */
  public void beListed() {
    guest = Guest.LISTED;
    named.set(0, sources.size());
  }

  /** From now on its sources hold no cuts for it, as those of 0.6.0 do not. */
  public void forgoHolds() {
    asksForHolds = false;
  }

  public void losePower() {
    loop().kill();
    disk.losePower(cluster.world().random());
  }

  public void wipe() {
    loop().kill();
    disk = new MemoryDisk();
  }

  /** Starts it again, first killing it if it is up. */
  public void restart() {
    loop().kill();
    for (Count what : Count.values()) {
      earlierCounts.put(what, countEver(what));
    }
    life = launch();
  }

  private Life launch() {
    FakeLoop loop = new FakeLoop(cluster.world());
    loop.setOnFailure(
        failure -> {
          throw new BrokenPromise("follower " + index + " halted: " + failure, failure);
        });
    Links links = new Links(loop);
    Validator validator =
        new Validator(
            new Host(loop, links, disk, cluster.world().random().split()),
            cluster.committee(),
            new Following(sources.size(), links, isAuditor, /* hasLeft= */ false),
            GenesisSource.of(cluster.genesis()),
            settings);
    validator.subscribe(
        cut -> cluster.referee().onCertified(index, cut.record().checkpoint(), cluster.nowMs()));
    loop.after(0, validator::start);
    return new Life(loop, validator);
  }

  /** Those of one life. Requests may overtake each other, as they do on several connections. */
  private final class Links implements Network, Following.Upstream {
    private final FakeLoop loop;

    Links(FakeLoop loop) {
      this.loop = loop;
    }

    @Override
    public void send(int source, byte[] frame) {
      if (frame[0] >= Message.FIRST_KIND && (asksForHolds || !HoldRequest.isFrame(frame))) {
        reach(
            source,
            it ->
                it.serveFollower(
                    guest, frame, reply -> reply.ifPresent(its -> answer(source, its))));
      }
    }

    @Override
    public boolean isLinked(int source) {
      return sources.get(source).isUp();
    }

    @Override
    public boolean isNamed(int source) {
      return named.get(source);
    }

    @Override
    public void forward(
        int source, List<byte[]> deployments, Consumer<List<Optional<Unavailable>>> done) {
      var refusals = new ArrayList<>(Collections.nCopies(deployments.size(), REFUSED));
      AtomicInteger unanswered = new AtomicInteger(deployments.size());
      AtomicBoolean isOver = new AtomicBoolean();
      Runnable finish =
          () -> {
            if (!isOver.getAndSet(true)) {
              done.accept(List.copyOf(refusals));
            }
          };
      loop.after(FORWARD_TIMEOUT_MICROS, finish);
      for (int i = 0; i < deployments.size(); i++) {
        int at = i;
        Consumer<Boolean> note =
            isTaken -> {
              refusals.set(at, isTaken ? Optional.empty() : REFUSED);
              if (unanswered.decrementAndGet() == 0) {
                loop.after(travelMicros(), finish);
              }
            };
        if (conducts[source].swallows()) {
          note.accept(true);
        } else {
          reach(
              source,
              it ->
                  it.submit(
                      index,
                      deployments.get(at),
                      said -> note.accept(said instanceof Admission.Admitted)));
        }
      }
    }

    private void reach(int source, Consumer<Validator> action) {
      cluster.world().after(travelMicros(), () -> sources.get(source).call(action));
    }

    private void answer(int source, byte[] honest) {
      conducts[source]
          .answer(honest)
          .ifPresent(frame -> loop.after(travelMicros(), () -> validator().onFrame(source, frame)));
    }

    private long travelMicros() {
      return cluster.world().random().nextLong(500, 10_000);
    }
  }
}
