package tollgate.validator.feed;

import static java.lang.System.Logger.Level.WARNING;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.Keeping;
import tollgate.validator.history.Gap;

/**
 * Fetches the cuts that a node's log lacks. A page proves itself to the committee of its height, so
 * it needs no ledger. Each source is asked for every gap from the bottom up, rests, and is asked
 * again for as long as there is one.
 *
 * <p>While pages come full, other sources are asked <i>ahead</i>, each for a stretch of its own, so
 * that a round trip is not paid for each page. Nothing is concluded from what they lack.
 */
final class GapFiller {
  private static final System.Logger LOG = System.getLogger(GapFiller.class.getName());
  private static final long WARNING_GAP_MICROS = 60_000_000;
  private static final long LOOK_MICROS = 250_000;
  private static final long REST_MICROS = 10_000_000;

  /** Only an archive soon goes back to one that has denied all. */
  private static final long DENIER_REST_MICROS = 600_000_000;

  /** On their way at once, each from a source of its own. */
  static final int PAGES_MAX = 16;

  private static final long REMIND_MICROS = 2_000_000;

  /** A source that is slower than this gives the next one a turn. */
  private static final long PROMPT_MICROS = 2_000_000;

  private record Asked(int source, Gap wanted, long atMicros, boolean isAhead) {}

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
  private final long[] restedAheadMicros;

  // By source: the pages that are on their way, and those that are being checked and stored.
  private final Map<Integer, Asked> awaited = new TreeMap<>();
  private final Map<Integer, Asked> inHand = new TreeMap<>();
  private Holders holders;
  private long finds;
  private int pages = 1;
  private int turn;
  private long lookMicros = Long.MIN_VALUE;
  private long remindMicros = Long.MIN_VALUE;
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
    this.restedAheadMicros = restedMicros.clone();
  }

  void tick() {
    long now = loop.nowMicros();
    askingMicros += kept.pace() == Pace.NOT_NOW ? 0 : now - tickMicros;
    tickMicros = now;
    for (Asked asked : List.copyOf(awaited.values())) {
      if (now - asked.atMicros() > Feed.SILENCE_MICROS
          || !host.network().isLinked(asked.source())) {
        rest(asked.source(), REST_MICROS);
        awaited.remove(asked.source());
        pages = Math.max(1, pages / 2);
      }
    }
    if (now >= lookMicros) {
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
    Asked request = awaited.get(source);
    if (request == null || request.wanted().fromHeight() != page.fromHeight()) {
      return false;
    }
    awaited.remove(source);
    boolean isServing = page.isFull() && loop.nowMicros() - request.atMicros() < PROMPT_MICROS;
    pages = Math.clamp(pages + (isServing ? 1 : -1), 1, PAGES_MAX);
    if (!isServing) {
      restedAheadMicros[source] = loop.nowMicros() + REST_MICROS;
    }
    if (request.isAhead() && (page.isGone() || page.cuts().isEmpty())) {
      return true;
    }
    holders.onAnswer(source, !page.cuts().isEmpty());
    turn = request.isAhead() ? turn : isServing ? source : source + 1;
    if (page.isGone()) {
      boolean hasLead = page.keptFromHeight() > page.fromHeight();
      askedBelow[source] = hasLead ? page.keptFromHeight() : request.wanted().toHeight() + 1;
      goOn();
    } else if (!page.cuts().isEmpty()) {
      inHand.put(source, request);
      loop.<Runnable>work(Loop.Worker.BULK, () -> check(source, page), Runnable::run);
    }
    return true;
  }

  private Runnable check(int source, FeedPage page) {
    try {
      CheckedPage.of(page.withoutNewest(), committee.at(page.fromHeight()));
      // By way of this epoch's loop, which may have ended by then.
      return () -> kept.fill(page, () -> loop.after(0, () -> onStored(source)));
    } catch (MalformedException lie) {
      return () -> {
        inHand.remove(source);
        holders.onLie(source);
        onLie.accept(source, lie);
      };
    }
  }

  private void onStored(int source) {
    inHand.remove(source);
    goOn();
  }

  private Stream<Asked> underWay() {
    return Stream.concat(awaited.values().stream(), inHand.values().stream());
  }

  private void goOn() {
    if (underWay().allMatch(Asked::isAhead)) {
      askFromTheBottom();
    }
    while (awaited.size() + inHand.size() < pages && kept.pace() != Pace.NOT_NOW) {
      Optional<Integer> source = nextSource(it -> restedAheadMicros[it] <= loop.nowMicros());
      Optional<Gap> stretch = stretchAhead();
      if (source.isEmpty() || stretch.isEmpty()) {
        break;
      }
      send(new Asked(source.get(), stretch.get(), loop.nowMicros(), /* isAhead= */ true));
    }
  }

  /** A higher gap that no one is asked for, or else the upper half of the longest stretch. */
  private Optional<Gap> stretchAhead() {
    NavigableSet<Long> begun =
        new TreeSet<>(underWay().map(it -> it.wanted().fromHeight()).toList());
    kept.gaps().stream().findFirst().ifPresent(lowest -> begun.add(lowest.fromHeight()));
    Gap longest = null;
    for (Gap gap : kept.gaps()) {
      if (!begun.contains(gap.fromHeight())) {
        return Optional.of(gap);
      }
      long to = gap.toHeight();
      for (long from : begun.subSet(gap.fromHeight(), true, to, true).reversed()) {
        long half = (to - from) / 2;
        if (half
            >= (longest == null ? FeedPage.CUTS_MAX : longest.toHeight() - longest.fromHeight())) {
          longest = new Gap(to - half, to);
        }
        to = from - 1;
      }
    }
    return Optional.ofNullable(longest);
  }

  private void askFromTheBottom() {
    lookMicros = loop.nowMicros() + LOOK_MICROS;
    if (finds != kept.finds()) {
      finds = kept.finds();
      holders = new Holders(() -> askingMicros, sources.count());
      Arrays.fill(askedBelow, 0);
      Arrays.setAll(restedMicros, it -> Math.min(restedMicros[it], loop.nowMicros() + REST_MICROS));
    }
    if (!kept.gaps().isEmpty() && kept.pace() != Pace.NOT_NOW) {
      nextSource(_ -> true).ifPresent(this::ask);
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

  private Optional<Integer> nextSource(IntPredicate suits) {
    return sources.honest().stream()
        .filter(source -> restedMicros[source] <= loop.nowMicros() && suits.test(source))
        .filter(source -> !awaited.containsKey(source) && !inHand.containsKey(source))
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
    send(new Asked(source, new Gap(from, gap.toHeight()), loop.nowMicros(), /* isAhead= */ false));
  }

  private void send(Asked asked) {
    awaited.put(asked.source(), asked);
    long from = asked.wanted().fromHeight();
    long epoch = committee.at(from).domain().epoch();
    host.network().send(asked.source(), new FeedRequest(epoch, from).toFrame());
  }

  private void rest(int source, long micros) {
    restedMicros[source] = loop.nowMicros() + micros;
  }
}
