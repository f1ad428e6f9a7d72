package tollgate.validator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.codec.RecentRows;
import tollgate.codec.Workers;
import tollgate.host.Loop;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.EncodedProof;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Subscription;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Door;
import tollgate.validator.execution.Certifier;
import tollgate.validator.execution.Executed;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.History;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Span;
import tollgate.validator.history.Subject;

/** Certified receipts and checkpoints. {@link Inquiries} says when they are withheld. */
public final class Receipts {
  /** How long a read waits for the certificate of what had run when it was asked. */
  private static final long HOLD_MICROS = 1_000_000;

  private static final int SEARCHES_MAX = 64;
  private static final long SEARCH_AGAIN_MICROS = 100_000;

  /** Four seconds at 8,000 a second. */
  private static final int RECENT_IDS_MIN = 32_768;

  /** A client that asks a second validator for a slow receipt is seldom more cuts late. */
  private static final int FRESH_CUTS = 6;

  /** So many ids' rows are fetched together. */
  private static final int BATCH = 64;

  // The fields of a recent id's row, which say where its newest receipt is.
  private static final int HEIGHT = 0;
  private static final int INDEX = 1;

  private record Held(long height, Runnable read) {}

  /** One who waits for a final receipt, and also hears if none will come by this door. */
  public interface Waiter extends Consumer<CertifiedReceipt> {
    /**
     * This validator had admitted it, and has dropped it or is cut off. The wait goes on unless
     * cancelled.
     */
    void onWithdrawn(Unavailable why);

    /** A new receipt comes so. */
    default void onEncoded(EncodedProof proof) {
      accept(proof.decode());
    }
  }

  private final Loop loop;
  private final History history;
  private final Inquiries inquiries;
  private final Predicate<Hash> isInMempool;
  private final Certifier certifier;
  private final Map<Hash, List<Consumer<CertifiedReceipt>>> fullWaiters = new HashMap<>();
  private final Map<Hash, List<Consumer<CertifiedReceipt>>> shortWaiters = new HashMap<>();
  private final SequencedSet<Held> held = new LinkedHashSet<>();
  private final SequencedSet<Hash> unsearched = new LinkedHashSet<>();
  private final Set<Hash> sought = ConcurrentHashMap.newKeySet();

  /** Those of the sought whose receipts may lie in heights that history has yet to get. */
  private final SequencedSet<Hash> inDoubt = new LinkedHashSet<>();

  private final RecentRows recent = new RecentRows(RECENT_IDS_MIN, 2);
  private final Map<Long, CertifiedCut> fresh = new HashMap<>();
  private int searches;
  private List<Long> searchedLows = List.of();
  private long searchAgainMicros = Long.MIN_VALUE;

  Receipts(
      Loop loop,
      History history,
      Inquiries inquiries,
      Predicate<Hash> isInMempool,
      Certifier certifier) {
    this.loop = loop;
    this.history = history;
    this.inquiries = inquiries;
    this.isInMempool = isInMempool;
    this.certifier = certifier;
  }

  /** Calls back with an id's final receipt, past or future. The caller cancels when it gives up. */
  public Subscription await(Hash id, Consumer<CertifiedReceipt> waiter) {
    return await(id, ReceiptForm.FULL, waiter);
  }

  /** The same, for a caller who may take the short form. */
  public Subscription await(Hash id, ReceiptForm form, Consumer<CertifiedReceipt> waiter) {
    // A copy that ran while the door checked it is in the mempool too.
    return await(id, form, waiter, /* mayBePast= */ !isInMempool.test(id) || isRecent(id));
  }

  /**
   * The same for a receipt that is to come, or is of the last second or so. It does not look for an
   * older one, and so costs next to nothing.
   */
  public Subscription awaitNew(Hash id, ReceiptForm form, Consumer<CertifiedReceipt> waiter) {
    return await(id, form, waiter, /* mayBePast= */ isRecent(id));
  }

  /** Whether it has lately had a receipt. */
  public boolean isRecent(Hash id) {
    return recent.find(id) != RecentRows.ABSENT;
  }

  /** Whether history has yet to say if an awaited id has a receipt. Any thread may ask. */
  public boolean isSought(Hash id) {
    return sought.contains(id);
  }

  private Subscription await(
      Hash id, ReceiptForm form, Consumer<CertifiedReceipt> waiter, boolean mayBePast) {
    var waiters = form == ReceiptForm.SHORT ? shortWaiters : fullWaiters;
    waiters.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(waiter);
    if (mayBePast) {
      searchHistoryFor(id);
    }
    return () -> {
      waiters.computeIfPresent(id, (_, all) -> all.remove(waiter) && all.isEmpty() ? null : all);
      if (!isAwaited(id)) {
        unsearched.remove(id);
        inDoubt.remove(id);
        sought.remove(id);
      }
    };
  }

  public void find(Hash id, Consumer<Answer<Trail>> answer) {
    onceCertifiedIf(
        certifier.hasUncertified(id),
        () -> inquiries.find(id, isInMempool.test(id) || certifier.hasUncertified(id), answer));
  }

  /** The answer is empty if the height is pruned, or not yet certified. */
  public void checkpoint(long height, Consumer<Answer<Optional<CertifiedCheckpoint>>> answer) {
    inquiries.checkpoint(height, answer);
  }

  /** Consecutive heights from one, or from the lowest kept. There may be fewer than the limit. */
  public void cuts(long fromHeight, int limit, Consumer<Answer<List<CutRecord>>> answer) {
    inquiries.cuts(fromHeight, limit, answer);
  }

  /** A program that this validator has run, unless many others have run since. */
  public void program(Hash hash, Consumer<Answer<Optional<VerifiedProgram>>> answer) {
    history.program(hash, answer);
  }

  /** The receipts past a cursor that concern a subject. */
  public void about(
      Subject subject, Cursor cursor, Order order, int limit, Consumer<Answer<Page>> answer) {
    onceCertifiedIf(
        cursor.equals(Cursor.START) || cursor.equals(Cursor.END),
        () -> inquiries.about(subject, cursor, order, limit, answer));
  }

  /** Passes on the door's answer, but never calls lost a receipt that may be on its way here. */
  Admission unlessFilling(Admission admission) {
    return admission instanceof Admission.Unknown && !inquiries.isReady()
        ? new Admission.NotAdmitted(Inquiries.FILLING)
        : admission;
  }

  /** Tells of an id's withdrawal, unless its receipt comes first. */
  void watch(Hash id, Consumer<Unavailable> withdrawn) {
    Subscription[] wait = {() -> {}};
    wait[0] =
        await(
            id,
            new Waiter() {
              @Override
              public void accept(CertifiedReceipt proof) {}

              @Override
              public void onWithdrawn(Unavailable why) {
                wait[0].cancel();
                withdrawn.accept(why);
              }
            });
  }

  void onWithdrawn(Hash id, Unavailable why) {
    List<Consumer<CertifiedReceipt>> all = new ArrayList<>(fullWaiters.getOrDefault(id, List.of()));
    all.addAll(shortWaiters.getOrDefault(id, List.of()));
    for (Consumer<CertifiedReceipt> each : all) {
      if (each instanceof Waiter waiter) {
        waiter.onWithdrawn(why);
      }
    }
  }

  /** A snapshot may pass over the cut of any receipt that is awaited. */
  void onLedgerDropped() {
    Stream.concat(fullWaiters.keySet().stream(), shortWaiters.keySet().stream())
        .distinct()
        .sorted()
        .toList()
        .forEach(
            id -> {
              onWithdrawn(id, Door.REBUILDING);
              doubt(id);
            });
  }

  private void doubt(Hash id) {
    if (isAwaited(id)) {
      inDoubt.add(id);
      sought.add(id);
    }
  }

  /** Heights that come from peers are shown to no one, so history is asked again as they come. */
  private void searchAgainIfFilled() {
    if (inDoubt.isEmpty() || loop.nowMicros() < searchAgainMicros) {
      return;
    }
    List<Long> lows = history.coverage().spans().stream().map(Span::low).toList();
    if (inquiries.isReady() || !lows.equals(searchedLows)) {
      searchedLows = lows;
      searchAgainMicros = loop.nowMicros() + SEARCH_AGAIN_MICROS;
      List<Hash> ids = List.copyOf(inDoubt);
      inDoubt.clear();
      ids.forEach(this::searchHistoryFor);
    }
  }

  void onCertified(CertifiedCut cut) {
    long height = cut.record().height();
    EncodedReceipts receipts = receiptsOf(cut);
    CutRecord record = cut.record().withReceipts(receipts.withoutObjects());
    CertifiedCut flat = new CertifiedCut(record, List.of(), cut.receiptTree(), cut.certified());
    fresh.put(height, flat);
    fresh.keySet().removeIf(older -> older <= height - FRESH_CUTS);
    List<Hash> ids = new ArrayList<>(BATCH);
    for (int from = 0; from < receipts.size(); from += BATCH) {
      ids.clear();
      for (int i = from; i < Math.min(receipts.size(), from + BATCH); i++) {
        ids.add(receipts.idOf(i));
      }
      recent.prefetch(ids, id -> id);
      for (int i = 0; i < ids.size(); i++) {
        onCertified(ids.get(i), flat, receipts, from + i);
      }
    }
    stopHoldingFor(height);
    searchAgainIfFilled();
  }

  private void onCertified(Hash id, CertifiedCut cut, EncodedReceipts receipts, int index) {
    int row = recent.open(id);
    recent.set(row, HEIGHT, cut.record().height());
    recent.set(row, INDEX, index);
    if (isAwaited(id) && isFinal(receipts, index)) {
      deliver(id, cut, index);
    }
  }

  private static boolean isFinal(EncodedReceipts receipts, int index) {
    return receipts.isUsual(index, Long.MAX_VALUE) || receipts.get(index).status().isFinal();
  }

  private static EncodedReceipts receiptsOf(CertifiedCut cut) {
    return EncodedReceipts.of(cut.record().receipts(), Workers.NONE);
  }

  private void deliver(Hash id, CertifiedCut cut, int index) {
    EncodedProof proof =
        EncodedProof.of(receiptsOf(cut), index, cut.receiptTree(), cut.certified());
    deliver(
        id,
        ReceiptForm.FULL,
        each -> {
          if (each instanceof Waiter waiter) {
            waiter.onEncoded(proof);
          } else {
            each.accept(proof.decode());
          }
        });
  }

  /**
   * A receipt that awaits its certificate will come unasked, and a vain search reads every index.
   */
  void searchHistoryFor(Hash id) {
    int row = recent.find(id);
    CertifiedCut cut = row == RecentRows.ABSENT ? null : fresh.get(recent.get(row, HEIGHT));
    int index = cut == null ? 0 : (int) recent.get(row, INDEX);
    // History would read its cut back, and hash some of that cut's receipts again.
    if (cut != null && isFinal(receiptsOf(cut), index)) {
      sought.remove(id);
      loop.after(0, () -> deliver(id, cut, index));
    } else if (isAwaited(id) && !certifier.hasUncertified(id)) {
      unsearched.add(id);
      sought.add(id);
      searchOn();
    } else {
      sought.remove(id);
    }
  }

  /** A few at a time, so that none is lost to a full queue, or made for one who has left. */
  private void searchOn() {
    while (searches < SEARCHES_MAX && !unsearched.isEmpty()) {
      Hash id = unsearched.removeFirst();
      searches++;
      boolean isWhole = inquiries.isReady();
      history.ask(lookups -> Inquiries.receiptsOf(id, lookups), it -> onSearched(id, isWhole, it));
    }
  }

  private void onSearched(Hash id, boolean isWhole, Answer<List<CertifiedReceipt>> found) {
    if (found instanceof Answer.Given<List<CertifiedReceipt>>(var receipts)) {
      receipts.forEach(this::deliverIfFinal);
      if (isAwaited(id) && !Inquiries.isRunning(receipts) && !(isWhole && inquiries.isReady())) {
        doubt(id);
      } else {
        sought.remove(id);
      }
      searches--;
      searchOn();
    } else {
      loop.after(
          SEARCH_AGAIN_MICROS,
          () -> {
            searches--;
            searchHistoryFor(id);
            searchOn();
          });
    }
  }

  boolean hasShortWaiters() {
    return !shortWaiters.isEmpty();
  }

  boolean isAwaitedIn(Executed cut) {
    if (fullWaiters.isEmpty() && shortWaiters.isEmpty()) {
      return false;
    }
    EncodedReceipts receipts = EncodedReceipts.of(cut.applied().receipts(), Workers.NONE);
    for (int i = 0; i < receipts.size(); i++) {
      if (isAwaited(receipts.idOf(i))) {
        return true;
      }
    }
    return false;
  }

  boolean isAwaitedShort(Receipt receipt) {
    return shortWaiters.containsKey(receipt.id()) && CertifiedReceipt.mayBeShort(receipt);
  }

  void deliverIfFinal(CertifiedReceipt proof) {
    if (proof.receipt().status().isFinal()) {
      deliver(proof.receipt().id(), proof.form(), waiter -> waiter.accept(proof));
    }
  }

  private void deliver(Hash id, ReceiptForm form, Consumer<Consumer<CertifiedReceipt>> tell) {
    deliver(id, shortWaiters, tell);
    if (form == ReceiptForm.FULL) {
      deliver(id, fullWaiters, tell);
    }
    if (!inDoubt.isEmpty() && !isAwaited(id) && inDoubt.remove(id)) {
      sought.remove(id);
    }
  }

  /** A client may hold a short receipt from any cut that has run, and must find it here too. */
  private void onceCertifiedIf(boolean mayLack, Runnable read) {
    OptionalLong newest = mayLack ? certifier.newestUncertified() : OptionalLong.empty();
    if (newest.isEmpty()) {
      read.run();
    } else {
      Held own = new Held(newest.getAsLong(), read);
      held.add(own);
      loop.after(
          HOLD_MICROS,
          () -> {
            if (held.remove(own)) {
              read.run();
            }
          });
    }
  }

  private void stopHoldingFor(long height) {
    while (!held.isEmpty() && held.getFirst().height <= height) {
      held.removeFirst().read.run();
    }
  }

  private static void deliver(
      Hash id,
      Map<Hash, List<Consumer<CertifiedReceipt>>> waiters,
      Consumer<Consumer<CertifiedReceipt>> tell) {
    List<Consumer<CertifiedReceipt>> all = waiters.remove(id);
    if (all != null) {
      all.forEach(tell);
    }
  }

  private boolean isAwaited(Hash id) {
    return fullWaiters.containsKey(id) || shortWaiters.containsKey(id);
  }
}
