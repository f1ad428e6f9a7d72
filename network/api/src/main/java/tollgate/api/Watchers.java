package tollgate.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import tollgate.api.http.Exchange;
import tollgate.validator.CertifiedCut;
import tollgate.validator.Phase;
import tollgate.validator.history.Subject;

/** Wakes the exchanges that wait for news. With none waiting, a cut costs nothing here. */
final class Watchers {
  /** News is kept for this many heights after the last follower, who may be about to ask again. */
  private static final long LINGER_HEIGHTS = 100;

  /** A client that has heard of a height from one validator may find the next just short of it. */
  private static final long CATCH_UP_MS = 2_000;

  private static final long CATCH_UP_HEIGHTS = 40;

  private final ValidatorProxy validator;
  private final Set<Consumer<CertifiedCut>> ofCuts = new LinkedHashSet<>();
  private final Map<Subject, Set<Consumer<CertifiedCut>>> ofSubjects = new HashMap<>();
  private final RecentNews recent = new RecentNews();
  private final AtomicInteger waiting = new AtomicInteger();
  private long wantedUntilHeight = -1;

  Watchers(ValidatorProxy validator) {
    this.validator = validator;
    validator.subscribe(this::onCertified, () -> waiting.get() > 0);
  }

  RecentNews recent() {
    return recent;
  }

  /** Calls back for each cut, until the exchange finishes. */
  void watchCuts(Exchange exchange, Consumer<CertifiedCut> callback) {
    Consumer<CertifiedCut> watcher = enlist(exchange, callback);
    ofCuts.add(watcher);
    exchange.onFinish(() -> ofCuts.remove(watcher));
  }

  /**
   * Runs a task once a height is certified, or once it is plain that it will not be soon. So the
   * task must deny nothing at that height without looking whether it was reached.
   */
  void onceReached(Exchange exchange, long height, Runnable task) {
    long shortBy = height - validator.status().height();
    if (shortBy <= 0 || shortBy > CATCH_UP_HEIGHTS || validator.phase() != Phase.READY) {
      task.run();
    } else {
      awaitHeight(exchange, height, CATCH_UP_MS, task);
    }
  }

  /** Runs a task once: when a height has been certified, or after a time. */
  void awaitHeight(Exchange exchange, long height, long timeoutMs, Runnable task) {
    Alarm alarm = new Alarm(exchange);
    alarm.await(timeoutMs, task);
    watchCuts(
        exchange,
        cut -> {
          if (cut.record().height() >= height) {
            alarm.ring();
          }
        });
  }

  /**
   * Calls back for each cut that has a receipt about the subject, until the exchange finishes, and
   * for a cut that follows heights which were never shown.
   */
  void watch(Exchange exchange, Subject subject, Consumer<CertifiedCut> callback) {
    Consumer<CertifiedCut> watcher = enlist(exchange, callback);
    Set<Consumer<CertifiedCut>> peers =
        ofSubjects.computeIfAbsent(subject, _ -> LinkedHashSet.newLinkedHashSet(1));
    peers.add(watcher);
    exchange.onFinish(
        () -> {
          peers.remove(watcher);
          wantedUntilHeight = recent.top() + LINGER_HEIGHTS;
          if (peers.isEmpty()) {
            ofSubjects.remove(subject);
          }
        });
  }

  private Consumer<CertifiedCut> enlist(Exchange exchange, Consumer<CertifiedCut> callback) {
    waiting.incrementAndGet();
    exchange.onFinish(waiting::decrementAndGet);
    return exchange.guard(callback);
  }

  private void onCertified(CertifiedCut cut) {
    long height = cut.record().height();
    Collection<Subject> concerned = List.of();
    if (height != recent.top() + 1) {
      recent.restartAt(height);
      concerned = ofSubjects.keySet();
    } else if (ofSubjects.isEmpty() && height > wantedUntilHeight) {
      recent.restartAt(height);
    } else {
      concerned = new HashSet<>(recent.add(cut));
    }
    List<Consumer<CertifiedCut>> woken = new ArrayList<>(ofCuts);
    concerned.forEach(subject -> woken.addAll(ofSubjects.getOrDefault(subject, Set.of())));
    woken.forEach(watcher -> watcher.accept(cut));
  }
}
