package tollgate.sim.world;

import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.FakeSignatures;
import tollgate.host.Host;
import tollgate.host.Network;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.Genesis;
import tollgate.state.UnsupportedRulesException;
import tollgate.validator.GenesisSource;
import tollgate.validator.Settings;
import tollgate.validator.Validator;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** One validator's machine, through all its restarts. */
public final class Member implements Machine {
  /** Stands between a liar and its links. */
  public interface Mouth {
    /** The frames that go to a peer in place of an honest one. */
    List<byte[]> say(int peer, byte[] honest);
  }

  private record Life(FakeLoop loop, Validator validator) {}

  private final Cluster cluster;
  private final int index;
  private final SharedMemory memory;
  private final Map<Count, Long> earlierCounts = new EnumMap<>(Count.class);
  private Predicate<byte[]> isHelpers = _ -> false;
  private MemoryDisk disk = new MemoryDisk();
  private Settings settings;
  private Life life;
  private @Nullable String whyStopped;
  private @Nullable Mouth liar;
  private boolean isTampered;
  private boolean takesLeaps = true;
  private long skewMicros;
  private Speed speed = Speed.INSTANT;

  /** Formats a disk, as for a new network. */
  Member(Cluster cluster, int index) {
    this.cluster = cluster;
    this.index = index;
    this.memory = new SharedMemory(cluster.world());
    this.settings = cluster.settings();
    Validator.format(disk);
    life = launch(cluster.genesis());
    life.validator().presumeDiskCurrent();
  }

  @Override
  public int index() {
    return index;
  }

  @Override
  public Validator validator() {
    return life.validator();
  }

  public FakeLoop loop() {
    return life.loop();
  }

  public MemoryDisk disk() {
    return disk;
  }

  public SharedMemory memory() {
    return memory;
  }

  public long count(Count what) {
    return validator().metrics().of(what);
  }

  /** Over all its restarts. */
  public long countEver(Count what) {
    return count(what) + earlierCounts.getOrDefault(what, 0L);
  }

  @Override
  public boolean isUp() {
    return loop().isAlive();
  }

  public boolean isReady() {
    return isUp() && validator().isReady();
  }

  @Override
  public boolean isLiar() {
    return liar != null;
  }

  /** Whether this process was given a false state, and so may rightly sign false checkpoints. */
  public boolean isTampered() {
    return isTampered;
  }

  @Override
  public void call(Consumer<Validator> action) {
    Validator called = validator();
    loop().after(0, () -> action.accept(called));
  }

  public void kill() {
    loop().kill();
  }

  public void losePower() {
    kill();
    memory.clear();
    disk.losePower(cluster.world().random());
    if (!isLiar()) {
      cluster.referee().onPowerCut(index, disk);
    }
  }

  /** Starts it again, first killing it if it is up. */
  public void restart() {
    restart(cluster.genesis());
  }

  /** Starts it again as another release, or with another config. */
  public void restartWith(Settings other) {
    settings = other;
    restart();
  }

  /** The same, but one that a fault has taken down stays so until that is over. */
  public void install(Settings other) {
    settings = other;
    if (isUp() || whyStopped != null) {
      restart();
    }
  }

  /** What it said, if it has stopped for lack of the network's rules. */
  public Optional<String> whyStopped() {
    return Optional.ofNullable(whyStopped);
  }

  /** With a genesis that is not the network's, it will drift. */
  public void restart(Genesis genesis) {
    kill();
    for (Count what : Count.values()) {
      earlierCounts.put(what, countEver(what));
    }
    life = launch(genesis);
  }

  /** Kills it and gives it an empty disk. */
  public void wipe() {
    kill();
    disk = new MemoryDisk();
    cluster.referee().onWiped(index);
  }

  /** Reboots it with a disk that looks whole, but may lack votes. It stays down. */
  public void rollBack(MemoryDisk older) {
    memory.clear();
    rollBackWithNoReboot(older);
  }

  public void rollBackWithNoReboot(MemoryDisk older) {
    kill();
    disk = older;
    cluster.referee().forgetVotesOf(index);
  }

  /** After a fork: it voted to skip later views only on the word of the abandoned branch. */
  public void forgiveSkipsAbove(long view) {
    cluster.referee().forgetSkipsOf(index, view);
  }

  public void setClockSkewMicros(long micros) {
    skewMicros = micros;
    loop().setClockSkewMicros(micros);
  }

  /** From now on, and through restarts. */
  public void setSpeed(Speed speed) {
    this.speed = speed;
    speed.applyTo(loop());
  }

  /** Changes one balance behind the ledger's back, if it is ready. */
  public void tamper() {
    isTampered = true;
    call(validator -> validator.read(0, Tampering::moveOneToken, _ -> {}));
  }

  /** The same in any phase that has a ledger. */
  public void tamperUnready() {
    isTampered = true;
    call(validator -> Tampering.executorOf(validator).ask(Tampering::moveOneToken, _ -> {}));
  }

  /** From now on all that it sends passes through {@code mouth}, and nothing it does is judged. */
  public void corrupt(Mouth mouth) {
    liar = mouth;
  }

  /** Lets the liar's peers hear from a second, independent validator with its keys. */
  public Member twin(Mouth twinsMouth) {
    Member twin = new Member(cluster, index);
    twin.corrupt(twinsMouth);
    cluster
        .links()
        .attach(
            index,
            loop(),
            (peer, frame) -> {
              validator().onFrame(peer, frame);
              twin.call(second -> second.onFrame(peer, frame));
            });
    return twin;
  }

  private Life launch(Genesis genesis) {
    whyStopped = null;
    FakeLoop loop = new FakeLoop(cluster.world());
    loop.setClockSkewMicros(skewMicros);
    speed.applyTo(loop);
    loop.setOnFailure(this::onHalt);
    Host host = new Host(loop, network(), disk, cluster.world().random().split());
    Validator validator =
        new Validator(
            host,
            cluster.committee(),
            FakeSignatures.signer(index),
            GenesisSource.of(genesis),
            settings);
    validator.subscribe(
        cut -> cluster.referee().onCertified(index, cut.record().checkpoint(), cluster.nowMs()));
    cluster.links().attach(index, loop, validator);
    validator.traceVotesIn(memory);
    loop.after(0, validator::start);
    isTampered = !genesis.equals(cluster.genesis());
    return new Life(loop, validator);
  }

  /** Which false answers its network lays to a helper that spoke in a peer's place. */
  public void layToHelpers(Predicate<byte[]> contents) {
    isHelpers = contents;
  }

  /** Has it take its peers for those of release 0.7.0, which serve no leaps. */
  public void forgoLeaps() {
    takesLeaps = false;
  }

  private Network network() {
    Network wire = cluster.links().networkOf(index);
    return new Network() {
      @Override
      public void send(int peer, byte[] frame) {
        if (liar == null) {
          cluster.referee().onSent(index, isTampered(), frame);
          wire.send(peer, frame);
        } else {
          liar.say(peer, frame).forEach(said -> wire.send(peer, said));
        }
      }

      @Override
      public boolean isLinked(int peer) {
        return wire.isLinked(peer);
      }

      @Override
      public boolean understands(int peer, int kind) {
        return takesLeaps || kind != Message.RouteRequest.KIND;
      }

      @Override
      public boolean disowns(int peer, byte[] content) {
        return isHelpers.test(content);
      }
    };
  }

  /** A liar's own code may well trip over what the liar said. */
  private void onHalt(RuntimeException failure) {
    if (failure instanceof UnsupportedRulesException) {
      whyStopped = failure.getMessage();
    } else if (!isLiar() && !(failure instanceof UncheckedIOException)) {
      throw new BrokenPromise("validator " + index + " halted: " + failure, failure);
    }
  }
}
