package tollgate.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;
import tollgate.host.Loop;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.protocol.Handover;
import tollgate.schema.NetworkFile;
import tollgate.validator.Validator;
import tollgate.validator.epoch.Succession;

/**
 * Notices that a validator's epoch has ended, and says when to move on. Links join only validators
 * of one epoch, so one that stands still asks the others' APIs whether they have left without it,
 * and looks at what they have sent in the place of a link.
 */
final class EpochWatch {
  private static final System.Logger LOG = System.getLogger(EpochWatch.class.getName());
  private static final long TICK_MICROS = 100_000;
  private static final long STILL_MICROS = 2_000_000;
  private static final long ASK_MICROS = 500_000;
  private static final Duration ANSWER_TIME_MAX = Duration.ofSeconds(10);
  private static final int ASKING_MAX = 4;

  /** The network in its later epoch, and whether to {@link Succession#carryOn} there. */
  record Move(
      Lineage later,
      boolean isUnbroken,
      boolean hasServed,
      boolean isStateChecked,
      LongSupplier passedMs,
      Map<Long, byte[]> lastCuts) {}

  private final Loop loop;
  private final Validator validator;
  private final Succession succession;
  private final NodeFiles files;

  /** A follower's, which it asks in the place of the validators. */
  private final List<URI> sources;

  private final Consumer<Move> moveOn;
  private Lineage newest;
  private long height = -1;
  private long askMicros;
  private int asking;
  private byte @Nullable [] tidings;
  private boolean hasSaidFarewell;

  /** {@code moveOn} is called at most once, on the loop, with the later epoch prepared. */
  EpochWatch(
      Loop loop, Validator validator, NodeFiles files, List<URI> sources, Consumer<Move> moveOn) {
    this.sources = sources;
    this.loop = loop;
    this.validator = validator;
    this.succession = validator.succession();
    this.files = files;
    this.moveOn = moveOn;
    this.newest = new Lineage(files.network(), validator.committee());
  }

  void tick() {
    if (succession.handover().isPresent() && epochsAhead() == 0) {
      newest = newest.following(List.of(succession.handover().get()));
    }
    if (succession.mayMoveOn() && !wouldSkipCuts()) {
      Lineage next = nextEpoch();
      if (next.network().indexOf(files.key().identity()).isPresent()
          || files.config().follow().isPresent()) {
        boolean isUnbroken = succession.prepareFor(next.committee());
        moveOn.accept(
            new Move(
                next,
                isUnbroken,
                succession.hasServed(),
                validator.status().isStateChecked(),
                validator.isFollower() ? () -> 0 : validator.passedMs(),
                validator.feeder().lastCuts()));
        return;
      }
      sayFarewell();
    }
    askIfStill();
    loop.after(succession.handover().isEmpty() ? TICK_MICROS : TICK_MICROS / 10, this::tick);
  }

  void onTidings(byte[] unverified) {
    tidings = unverified;
  }

  /** A follower that has run its epoch to the end takes the next, whose cuts it may yet be fed. */
  private Lineage nextEpoch() {
    return validator.isFollower() && hasRunLastCut()
        ? new Lineage(files.network(), validator.committee())
            .following(List.of(succession.handover().orElseThrow()))
        : newest;
  }

  private boolean wouldSkipCuts() {
    return files.config().follow().filter(NodeConfig.Follow::everyCut).isPresent()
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
      askMicros = now + STILL_MICROS;
    } else if (now >= askMicros && asking < ASKING_MAX) {
      askMicros = now + ASK_MICROS;
      asking++;
      Lineage known = newest;
      byte[] told = tidings;
      tidings = null;
      Thread.ofVirtual()
          .start(
              () -> {
                Lineage heard = askAnyone(believe(known, told));
                loop.after(0, () -> onHeard(heard));
              });
    }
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
  private Lineage askAnyone(Lineage known) {
    try {
      Lineage told = known.following(NetworkFile.read(files.config().network()).handovers());
      List<URI> apis =
          sources.isEmpty()
              ? told.network().validators().stream().map(NetworkFile.Seat::api).toList()
              : sources;
      URI api = apis.get(ThreadLocalRandom.current().nextInt(apis.size()));
      return told.epochsSince(known.network()) == 0
          ? known.following(HandoverQuery.ask(api, known.network().currentEpoch(), ANSWER_TIME_MAX))
          : told;
    } catch (IOException | MalformedException noNews) {
      LOG.log(Level.DEBUG, () -> "no word of a later epoch: " + noNews);
      return known;
    }
  }
}
