package tollgate.validator.feed;

import static java.lang.System.Logger.Level.WARNING;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.Keeping;
import tollgate.validator.history.Gap;

/**
 * Fetches the cuts that a node's log lacks, a page at a time. A page proves itself to the committee
 * of its height, so it needs no ledger. Each source is asked for every gap from the bottom up,
 * rests, and is asked again for as long as there is one.
 */
final class GapFiller {
  private static final System.Logger LOG = System.getLogger(GapFiller.class.getName());
  private static final long WARNING_GAP_MICROS = 60_000_000;
  private static final long LOOK_MICROS = 250_000;
  private static final long REST_MICROS = 10_000_000;

  /** Only an archive soon goes back to one that has denied all. */
  private static final long DENIER_REST_MICROS = 600_000_000;

  /** On a busy node, a page is followed by a rest so many times as long as it took to take in. */
  private static final int SPARING_REST_TIMES = 19;

  private static final long REMIND_MICROS = 2_000_000;

  /** A source that is slower than this gives the next one a turn. */
  private static final long PROMPT_MICROS = 2_000_000;

  private record Asked(int source, Gap wanted, long atMicros) {}

  private final Host host;
  private final Loop loop;
  private final Committee committee;
  private final Sources sources;

  /** How many sources must deny a new gap. */
  private final int goneMin;

  private final KeptCuts kept;
  private final BiConsumer<Integer, MalformedException> onLie;

  /** Each source has been asked for all that is lacking below its height. */
  private final long[] askedBelow;

  private final long[] restedMicros;
  private Holders holders;
  private long finds;
  private @Nullable Asked asked;
  private int turn;
  private long lookMicros = Long.MIN_VALUE;
  private long remindMicros = Long.MIN_VALUE;
  private boolean isBusy;
  private long tickMicros;

  /** A clock that stands while no one may be asked, since silence then says nothing. */
  private long askingMicros;

  private long warningMicros;

  GapFiller(
      Host host,
      Committee committee,
      Sources sources,
      int goneMin,
      KeptCuts kept,
      BiConsumer<Integer, MalformedException> onLie) {
    this.host = host;
    this.loop = host.loop();
    this.committee = committee;
    this.sources = sources;
    this.goneMin = goneMin;
    this.kept = kept;
    this.onLie = onLie;
    this.tickMicros = loop.nowMicros();
    this.holders = new Holders(() -> askingMicros, sources.count());
    this.askedBelow = new long[sources.count()];
    this.restedMicros = new long[sources.count()];
    Arrays.fill(restedMicros, Long.MIN_VALUE);
  }

  void tick() {
    long now = loop.nowMicros();
    askingMicros += kept.pace() == Pace.NOT_NOW ? 0 : now - tickMicros;
    tickMicros = now;
    if (asked != null
        && (now - asked.atMicros() > Feed.SILENCE_MICROS
            || !host.network().isLinked(asked.source()))) {
      rest(asked.source(), REST_MICROS);
      asked = null;
    }
    if (asked == null && !isBusy && now >= lookMicros) {
      goOn();
    }
    if (kept.keepsAll() && now >= remindMicros) {
      remindMicros = now + REMIND_MICROS;
      askToHold();
    }
  }

  private void askToHold() {
    sources.honest().forEach(source -> host.network().send(source, kept.holdRequest().toFrame()));
  }

  /** Returns whether the page was asked for here. */
  boolean take(int source, FeedPage page) {
    Asked request = asked;
    if (request == null
        || request.source() != source
        || request.wanted().fromHeight() != page.fromHeight()) {
      return false;
    }
    asked = null;
    holders.onAnswer(source, !page.cuts().isEmpty());
    boolean isServing = page.isFull() && loop.nowMicros() - request.atMicros() < PROMPT_MICROS;
    turn = isServing ? source : source + 1;
    if (page.isGone()) {
      boolean hasLead = page.keptFromHeight() > page.fromHeight();
      askedBelow[source] = hasLead ? page.keptFromHeight() : request.wanted().toHeight() + 1;
    } else if (!page.cuts().isEmpty()) {
      isBusy = true;
      long begunMicros = loop.nowMicros();
      loop.<Runnable>work(Loop.Worker.CHECK, () -> check(source, page, begunMicros), Runnable::run);
    }
    return true;
  }

  private Runnable check(int source, FeedPage page, long begunMicros) {
    try {
      CheckedPage.of(page, committee.at(page.fromHeight()));
      // By way of this epoch's loop, which may have ended by then.
      return () -> kept.fill(page, () -> loop.after(restAfter(begunMicros), this::goOn));
    } catch (MalformedException lie) {
      return () -> {
        isBusy = false;
        holders.onLie(source);
        onLie.accept(source, lie);
      };
    }
  }

  private long restAfter(long begunMicros) {
    return kept.pace() == Pace.FREELY ? 0 : SPARING_REST_TIMES * (loop.nowMicros() - begunMicros);
  }

  private void goOn() {
    isBusy = false;
    lookMicros = loop.nowMicros() + LOOK_MICROS;
    if (finds != kept.finds()) {
      finds = kept.finds();
      holders = new Holders(() -> askingMicros, sources.count());
      Arrays.fill(askedBelow, 0);
      Arrays.setAll(restedMicros, it -> Math.min(restedMicros[it], loop.nowMicros() + REST_MICROS));
    }
    if (!kept.gaps().isEmpty() && kept.pace() != Pace.NOT_NOW) {
      nextSource().ifPresent(this::ask);
    }
    boolean isNew = kept.hasNewGap();
    Keeping keeping =
        holders.keeping(
            it -> isNew && kept.isArchive() && host.network().isNamed(it), isNew ? goneMin : 0);
    kept.setGivenUp(keeping == Keeping.GONE);
    if (keeping == Keeping.NO_WORD && askingMicros >= warningMicros) {
      warningMicros = askingMicros + WARNING_GAP_MICROS;
      LOG.log(WARNING, "old cuts are awaited from nodes that do not answer");
    }
  }

  private Optional<Integer> nextSource() {
    return sources.honest().stream()
        .filter(source -> restedMicros[source] <= loop.nowMicros())
        .min(Comparator.comparingInt(source -> Math.floorMod(source - turn, restedMicros.length)));
  }

  private void ask(int source) {
    long below = askedBelow[source];
    Gap gap = kept.gaps().stream().filter(it -> it.toHeight() >= below).findFirst().orElse(null);
    if (gap == null) {
      askedBelow[source] = 0;
      holders.onDenial(source);
      rest(source, kept.isArchive() ? REST_MICROS : DENIER_REST_MICROS);
      return;
    }
    long from = Math.max(below, gap.fromHeight());
    asked = new Asked(source, new Gap(from, gap.toHeight()), loop.nowMicros());
    long epoch = committee.at(from).domain().epoch();
    host.network().send(source, new FeedRequest(epoch, from).toFrame());
  }

  private void rest(int source, long micros) {
    restedMicros[source] = loop.nowMicros() + micros;
  }
}
