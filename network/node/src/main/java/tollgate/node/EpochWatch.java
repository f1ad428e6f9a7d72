package tollgate.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.host.ScopedLoop;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.protocol.Handover;
import tollgate.schema.Lineage;
import tollgate.schema.NetworkFile;
import tollgate.validator.Validator;
import tollgate.validator.epoch.Succession;

/**
 * Notices that a validator's epoch has ended, and says when to move on. Links join only validators
 * of one epoch, so one that stands still asks the others' APIs whether they have left without it.
 * So does one to whom more have said farewell than can lie, however many cuts it has left to run.
 * What they send in the place of a link, and a newer network file, it looks at at once.
 */
final class EpochWatch {
  private static final System.Logger LOG = System.getLogger(EpochWatch.class.getName());
  private static final long TICK_MICROS = 100_000;
  private static final long STILL_MICROS = 2_000_000;
  private static final long ASK_MICROS = 500_000;
  private static final Duration ANSWER_TIME_MAX = Duration.ofSeconds(10);
  private static final int ASKING_MAX = 4;

  private final ScopedLoop loop;
  private final Validator validator;
  private final Succession succession;
  private final NodeFiles files;

  /** A follower's, which it asks in the place of the validators. */
  private final List<URI> sources;

  private final BiConsumer<NodeFiles, Committee> moveOn;
  private final Consumer<Committee> leave;

  /** Those who have said farewell, the nearest first. Each goes to the end when it is asked. */
  private final SequencedSet<Integer> gone = new LinkedHashSet<>();

  private volatile NetworkFile file;
  private Lineage newest;
  private long height = -1;
  private long movedMicros;
  private long askMicros;
  private int asking;
  private byte @Nullable [] tidings;
  private boolean hasSaidFarewell;

  /**
   * {@code moveOn} is called at most once, and must end this {@code loop}. A leaver that missed the
   * last cut stays in its epoch, and only calls {@code leave}.
   */
  EpochWatch(
      ScopedLoop loop,
      Validator validator,
      NodeFiles files,
      List<URI> sources,
      BiConsumer<NodeFiles, Committee> moveOn,
      Consumer<Committee> leave) {
    this.leave = leave;
    this.sources = sources;
    this.loop = loop;
    this.validator = validator;
    this.succession = validator.succession();
    this.files = files;
    this.file = files.file();
    this.moveOn = moveOn;
    this.newest = new Lineage(files.network(), validator.committee());
  }

  void start() {
    succession.whenEnded(this::moveOnIfDue);
    loop.after(0, this::tick);
  }

  private void tick() {
    loop.after(TICK_MICROS, this::tick);
    askIfStill();
    moveOnIfDue();
  }

  private void moveOnIfDue() {
    if (succession.handover().isPresent() && epochsAhead() == 0) {
      newest = newest.following(List.of(succession.handover().get()));
    }
    if (loop.isClosed() || !succession.mayMoveOn() || wouldSkipCuts()) {
      return;
    }
    Lineage next = nextEpoch();
    boolean hasSeat = next.committee().indexOf(files.key().identity()).isPresent();
    if (!hasSeat && !validator.isFollower()) {
      sayFarewell();
    }
    if (hasSeat
        || validator.isFollower()
        || files.config().follow().isPresent()
        || hasRunLastCut()) {
      moveOn.accept(files.after(next.network().handovers(), file), next.committee());
    } else {
      leave.accept(next.committee());
    }
  }

  void onTidings(byte[] unverified) {
    tidings = unverified;
  }

  void onFarewell(int peer) {
    gone.add(peer);
  }

  /** One that has run its epoch to the end takes the next, whose cuts it may yet be fed. */
  private Lineage nextEpoch() {
    return (validator.isFollower() && hasRunLastCut()) || validator.needsNextEpoch()
        ? new Lineage(files.network(), validator.committee())
            .following(List.of(succession.handover().orElseThrow()))
        : newest;
  }

  /** A member has no feed that could bring it the cuts of an ended epoch. */
  private boolean wouldSkipCuts() {
    return validator.isFollower()
        && files.config().follow().filter(NodeConfig.Follow::everyCut).isPresent()
        && !hasRunLastCut();
  }

  private boolean hasRunLastCut() {
    return validator.executedHeight() >= succession.handover().orElseThrow().last().height();
  }

  private int epochsAhead() {
    return newest.epochsSince(files.network());
  }

  private void sayFarewell() {
    if (!hasSaidFarewell) {
      hasSaidFarewell = true;
      LOG.log(
          Level.WARNING,
          "this validator has left the committee. The others may still fetch history from its API."
              + " Stop it once all of them are ready, and destroy its key");
    }
  }

  private void askIfStill() {
    long now = loop.nowMicros();
    if (validator.executedHeight() != height) {
      height = validator.executedHeight();
      movedMicros = now;
    }
    // Restored disks that are a quorum of an ended epoch would never stand still.
    boolean hasWord = tidings != null || file.currentEpoch() > newest.network().currentEpoch();
    boolean isLeftBehind = gone.size() > validator.committee().faultsMax() && epochsAhead() == 0;
    if ((hasWord || isLeftBehind || now - movedMicros >= STILL_MICROS)
        && now >= askMicros
        && asking < ASKING_MAX) {
      askMicros = now + ASK_MICROS;
      asking++;
      Lineage known = newest;
      byte[] told = tidings;
      tidings = null;
      Optional<URI> informant = isLeftBehind ? Optional.of(nextOfTheGone()) : Optional.empty();
      Thread.ofVirtual()
          .start(
              () -> {
                Lineage believed = believe(known, told);
                Lineage heard =
                    believed.epochsSince(known.network()) > 0
                        ? believed
                        : askAnyone(believed, informant);
                loop.after(0, () -> onHeard(heard));
              });
    }
  }

  private URI nextOfTheGone() {
    gone.addLast(gone.getFirst());
    return files.network().validators().get(gone.getLast()).api();
  }

  private void onHeard(Lineage heard) {
    asking--;
    if (heard.epochsSince(newest.network()) > 0) {
      newest = heard;
      validator.onNewestCommittee(heard.committee());
      succession.onHandover(heard.network().handovers().get(files.network().handovers().size()));
    }
  }

  private static Lineage believe(Lineage known, byte @Nullable [] told) {
    try {
      return told == null ? known : known.following(Handover.listFrom(told));
    } catch (MalformedException _) {
      return known;
    }
  }

  /** The network with whatever true handovers our network file, or else one validator, adds. */
  private Lineage askAnyone(Lineage known, Optional<URI> informant) {
    try {
      NetworkFile read = NetworkFile.read(files.config().network());
      Lineage told = known.following(read.handovers());
      if (read.fingerprint().equals(files.file().fingerprint())) {
        file = read;
      }
      List<URI> apis =
          sources.isEmpty()
              ? told.network().validators().stream().map(NetworkFile.Seat::api).toList()
              : sources;
      URI api = informant.orElse(apis.get(ThreadLocalRandom.current().nextInt(apis.size())));
      return told.epochsSince(known.network()) == 0
          ? known.following(HandoverQuery.ask(api, known.network().currentEpoch(), ANSWER_TIME_MAX))
          : told;
    } catch (IOException | MalformedException noNews) {
      LOG.log(Level.DEBUG, () -> "no word of a later epoch: " + noNews);
      return known;
    }
  }
}
