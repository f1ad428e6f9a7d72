package tollgate.validator.epoch;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Committee;
import tollgate.host.Host;
import tollgate.protocol.Handover;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.feed.FeedRequest;

/**
 * Fetches an epoch's last cuts for a member that the others have left behind. Their links no longer
 * serve that epoch, so it asks as a follower would, and need not trade its ledger for a snapshot.
 *
 * <p>A handover names the last cut by its hash, and each cut names its parent and blocks likewise.
 * Nothing is passed on until that chain is whole and its blocks are signed, so a liar costs only
 * time.
 */
public final class LastCuts {
  private static final long ASK_MICROS = 300_000;

  /** A longer way is left to a snapshot. */
  private static final int PAGES_MAX = 8;

  private final Host host;
  private final Committee committee;
  private final int placeCount;
  private final Challenge.Places places;
  private final Consumer<List<WholeCut>> onFetched;
  private long askMicros = Long.MIN_VALUE;
  private int place;

  public LastCuts(
      Host host,
      Committee committee,
      int placeCount,
      Challenge.Places places,
      Consumer<List<WholeCut>> onFetched) {
    this.host = host;
    this.committee = committee;
    this.placeCount = placeCount;
    this.places = places;
    this.onFetched = onFetched;
  }

  /** Asks the next place now and then, whether or not the last has answered. */
  public void tick(Handover ended, long finalHeight) {
    long now = host.loop().nowMicros();
    if (finalHeight < ended.last().height() && now >= askMicros) {
      place = (askMicros == Long.MIN_VALUE ? host.random().nextInt(placeCount) : place + 1);
      askMicros = now + ASK_MICROS;
      ask(place % placeCount, ended, finalHeight + 1, new ArrayList<>(), PAGES_MAX);
    }
  }

  private void ask(int asked, Handover ended, long fromHeight, List<WholeCut> cuts, int pagesLeft) {
    places.ask(
        asked,
        new FeedRequest(committee.domain().epoch(), fromHeight).toFrame(),
        answer -> {
          List<WholeCut> page = cutsIn(answer);
          cuts.addAll(page);
          if (leadTo(cuts, ended.cutHash())) {
            if (cuts.stream().allMatch(cut -> cut.isSignedIn(committee))) {
              onFetched.accept(cuts);
            }
          } else if (!page.isEmpty() && pagesLeft > 1) {
            ask(asked, ended, fromHeight + page.size(), cuts, pagesLeft - 1);
          }
        });
  }

  private static List<WholeCut> cutsIn(Optional<byte[]> answer) {
    try {
      return answer.stream()
          .flatMap(frame -> FeedPage.fromFrame(frame).cuts().stream())
          .map(WholeCut::fromBytes)
          .toList();
    } catch (MalformedException _) {
      return List.of();
    }
  }

  private static boolean leadTo(List<WholeCut> cuts, Hash last) {
    for (int i = 1; i < cuts.size(); i++) {
      if (!cuts.get(i).cut().parent().equals(cuts.get(i - 1).cut().link())) {
        return false;
      }
    }
    return !cuts.isEmpty() && cuts.getLast().cut().hash().equals(last);
  }
}
