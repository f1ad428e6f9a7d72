package tollgate.cli.statement;

import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tollgate.cli.Failure;
import tollgate.client.Client;
import tollgate.codec.Hash;
import tollgate.protocol.Booking;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Item;
import tollgate.protocol.Movements;
import tollgate.protocol.Reference;
import tollgate.schema.AssetBalances;

/** One purse's items from a time up to another, between its balances then. */
public final class Statement implements Closeable {
  /**
   * One asset's sums.
   *
   * @param reconciles whether its items were checked against a second balance
   */
  public record Account(
      Hash asset, long opening, long closing, List<Long> certifiedAtHeights, boolean reconciles) {}

  /**
   * What was written.
   *
   * @param endMs the time of its closing rows
   * @param prunedBelowHeight present if the start of the period is missing
   */
  public record Summary(
      long items, long endMs, List<Account> accounts, Optional<Long> prunedBelowHeight) {}

  private final Client client;
  private final Hash purse;
  private final long fromMs;
  private final long toMs;
  private final Map<Hash, List<Anchor>> anchors = new TreeMap<>();

  /** Of each asset, as far as the postings have been replayed. */
  private final Map<Hash, Long> balances = new TreeMap<>();

  /** The assets whose items lead from nothing, at the genesis, to a certified balance. */
  private final Set<Hash> fromNothing = new TreeSet<>();

  private Postings postings;
  private long lowest;
  private long items;

  /** The period has its start, and not its end. */
  public Statement(Client client, Hash purse, long fromMs, long toMs) throws IOException {
    this.client = client;
    this.purse = purse;
    this.fromMs = fromMs;
    this.toMs = toMs;
    this.postings = new Postings(client, purse);
  }

  /**
   * Reads the history, and fails unless it leads from each certified balance to the next.
   *
   * @param earlier balances that were saved, and have been verified
   * @return the checkpoint up to which it goes
   */
  public Checkpoint gather(List<Anchor> earlier, long minHeight) throws IOException {
    LongSummaryStatistics saved = earlier.stream().mapToLong(Anchor::height).summaryStatistics();
    CertifiedBalance tokens = closingBalance(Math.max(minHeight, saved.getMax()));
    Checkpoint now = tokens.certified().checkpoint();
    add(List.of(Anchor.of(tokens)));
    readBack(now.height(), saved.getMin());
    Set<Hash> moved = new TreeSet<>(postings.assets());
    earlier.forEach(it -> moved.add(it.asset()));
    long top = now.rules() < AssetBalances.FIRST_RULES ? 0 : anchorAssets(moved, now.height());
    if (top > now.height()
        && postings.readBack(top, it -> it.height() > now.height()) > now.height() + 1) {
      throw pruned("its assets are proved at height " + top);
    }
    add(earlier);
    reconcile(now.height());
    if (postings.isWhole()) {
      reconcileWithGenesis();
    }
    return now;
  }

  /**
   * The same for a period that has saved balances on both sides. It reads only what lies between
   * those, unless an asset has moved that none of them shows.
   *
   * @param closing that of the last saved balance of tokens
   */
  public Checkpoint gatherBetween(List<Anchor> saved, Checkpoint closing) throws IOException {
    LongSummaryStatistics heights = saved.stream().mapToLong(Anchor::height).summaryStatistics();
    readBack(heights.getMax(), heights.getMin());
    if (!saved.stream().map(Anchor::asset).toList().containsAll(postings.assets())) {
      postings.close();
      postings = new Postings(client, purse);
      return gather(saved, 0);
    }
    add(saved);
    reconcile(closing.height());
    return closing;
  }

  /** A balance may be half a minute old, which must not shorten a period that is over. */
  private CertifiedBalance closingBalance(long minHeight) {
    boolean isOver = toMs <= System.currentTimeMillis();
    CertifiedBalance tokens = client.balance(purse, minHeight).join();
    while (isOver && tokens.certified().checkpoint().timeMs() < toMs) {
      tokens = client.balance(purse, tokens.certified().checkpoint().height() + 1).join();
    }
    return tokens;
  }

  private void readBack(long top, long savedHeight) throws IOException {
    lowest = postings.readBack(top, it -> it.timeMs() >= fromMs || it.height() > savedHeight);
    if (savedHeight < lowest - 1) {
      throw pruned("a saved balance is of height " + savedHeight);
    }
  }

  public Set<Hash> assets() {
    return anchors.keySet();
  }

  public Summary write(Checkpoint now, Function<Hash, String> nameOf, Appendable out)
      throws IOException {
    Optional<Instant> keptFrom = startOfWhatIsKept();
    Instant start = keptFrom.orElse(fromMs == 0 ? null : Instant.ofEpochMilli(fromMs));
    Sheet sheet = new Sheet(out, nameOf);
    if (keptFrom.isPresent()) {
      sheet.mark(
          "pruned", start, Movements.TOKEN, null, "the period's start is missing, since " + lack());
    }
    Map<Hash, Long> opening = Map.copyOf(balances);
    for (Hash asset : assets()) {
      sheet.mark("opening", start, asset, opening.get(asset), "");
    }
    postings.replay(
        posting -> {
          if (!isBefore(posting, now.height())
              && posting.timeMs() < toMs
              && posting.height() <= now.height()) {
            for (Item item : posting.items()) {
              sheet.item(posting, item, balances.merge(item.asset(), item.amount(), Long::sum));
              items++;
            }
            for (Booking it : posting.bookings()) {
              if (it.from() == null) {
                Reference reference = it.reference();
                sheet.unplaced(posting, reference, balances.getOrDefault(reference.asset(), 0L));
              }
            }
          }
        });
    List<Account> accounts = new ArrayList<>();
    Instant end = Instant.ofEpochMilli(Math.min(toMs, now.timeMs()));
    for (Map.Entry<Hash, List<Anchor>> known : anchors.entrySet()) {
      Hash asset = known.getKey();
      long closing = balances.getOrDefault(asset, 0L);
      boolean reconciles = known.getValue().size() > 1 || fromNothing.contains(asset);
      sheet.mark("closing", end, asset, closing, noteOn(known.getValue(), reconciles));
      List<Long> heights = known.getValue().stream().map(Anchor::height).toList();
      accounts.add(
          new Account(asset, opening.getOrDefault(asset, 0L), closing, heights, reconciles));
    }
    return new Summary(items, end.toEpochMilli(), accounts, keptFrom.map(_ -> lowest));
  }

  @Override
  public void close() throws IOException {
    postings.close();
  }

  /**
   * Proves each asset that the purse has or has moved, and returns the highest of their heights.
   */
  private long anchorAssets(Set<Hash> moved, long minHeight) {
    Hash after = Hash.ZERO;
    for (boolean more = true; more; ) {
      AssetBalances page = client.atNewest(minHeight).assets(purse, after).join();
      add(Anchor.of(page));
      more = page.more();
      after = more ? page.accounts().getLast().asset() : after;
    }
    for (Hash asset : moved) {
      if (!anchors.containsKey(asset)) {
        add(Anchor.of(client.balance(purse, asset, minHeight).join()));
      }
    }
    return anchors.values().stream()
        .flatMap(List::stream)
        .mapToLong(Anchor::height)
        .max()
        .orElseThrow();
  }

  /** Works each anchor back, or on, to the period's start, where an asset's must all agree. */
  private void reconcile(long top) throws IOException {
    Map<Anchor, Long> atStart = new LinkedHashMap<>();
    anchors.values().forEach(all -> all.forEach(it -> atStart.put(it, it.balance())));
    workBack(atStart, posting -> isBefore(posting, top));
    atStart.forEach(
        (anchor, balance) -> {
          if (balance < 0
              || !balances.computeIfAbsent(anchor.asset(), _ -> balance).equals(balance)) {
            throw unreconciled(anchor);
          }
        });
  }

  /** The genesis has no asset but the token, of which it gives most purses none. */
  private void reconcileWithGenesis() throws IOException {
    Map<Anchor, Long> atGenesis = new LinkedHashMap<>();
    anchors.values().forEach(all -> atGenesis.put(all.getFirst(), all.getFirst().balance()));
    workBack(atGenesis, _ -> false);
    atGenesis.forEach(
        (anchor, balance) -> {
          if (balance == 0) {
            fromNothing.add(anchor.asset());
          } else if (!anchor.asset().equals(Movements.TOKEN)) {
            throw unreconciled(anchor);
          }
        });
  }

  /** Turns each anchor's balance into the one that the earlier postings leave. */
  private void workBack(Map<Anchor, Long> sums, Predicate<Posting> isEarlier) throws IOException {
    postings.replay(
        posting -> {
          for (Item item : posting.items()) {
            for (Anchor anchor : anchors.getOrDefault(item.asset(), List.of())) {
              int sign =
                  (isEarlier.test(posting) ? 1 : 0) - (posting.height() <= anchor.height() ? 1 : 0);
              sums.computeIfPresent(anchor, (_, sum) -> sum + sign * item.amount());
            }
          }
        });
  }

  private static Failure unreconciled(Anchor anchor) {
    return Failure.of(
            "unreconciled",
            "a receipt has been left out: those that came do not fit the certified balance of %d at height %d"
                .formatted(anchor.balance(), anchor.height()))
        .with("asset", anchor.asset());
  }

  private boolean isBefore(Posting posting, long top) {
    return posting.height() < lowest || (posting.timeMs() < fromMs && posting.height() <= top);
  }

  /** Empty if that is before the period. */
  private Optional<Instant> startOfWhatIsKept() {
    if (lowest == 0) {
      return Optional.empty();
    }
    long lastLostMs = client.cuts(lowest, 1).join().certified().checkpoint().timeMs();
    if (lastLostMs >= toMs) {
      throw pruned("the period is before " + Instant.ofEpochMilli(lastLostMs));
    }
    return lastLostMs < fromMs ? Optional.empty() : Optional.of(Instant.ofEpochMilli(lastLostMs));
  }

  private void add(List<Anchor> more) {
    for (Anchor anchor : more) {
      List<Anchor> known = anchors.computeIfAbsent(anchor.asset(), _ -> new ArrayList<>());
      if (!known.contains(anchor)) {
        known.add(anchor);
      }
    }
  }

  private String noteOn(List<Anchor> known, boolean reconciles) {
    return known.stream()
        .map(it -> it.balance() + " at height " + it.height())
        .collect(
            Collectors.joining(
                " and ",
                reconciles ? "reconciles with the certified " : "follows from the certified ",
                fromNothing.contains(known.getFirst().asset())
                    ? ", and with 0 at the genesis"
                    : ""));
  }

  private Failure pruned(String what) {
    return Failure.of("pruned", what + ", and " + lack())
        .explained("Name an archive, with --follower URL --only-followers or with --validator I.");
  }

  private String lack() {
    return "no one who answered keeps receipts below height " + lowest;
  }
}
