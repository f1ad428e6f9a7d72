package tollgate.api;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tollgate.api.http.Exchange;
import tollgate.codec.Hash;
import tollgate.protocol.Receipt;
import tollgate.protocol.Topics;
import tollgate.validator.CertifiedCut;
import tollgate.validator.Validator;

/** Wakes the exchanges that wait for news. With none waiting, a cut costs nothing here. */
final class Watchers {
  private final Set<Consumer<CertifiedCut>> ofCuts = new LinkedHashSet<>();
  private final Map<Hash, Set<Consumer<CertifiedCut>>> ofTopics = new HashMap<>();

  Watchers(Validator validator) {
    validator.subscribe(this::onCertified);
  }

  /** Calls back for each cut, until the exchange finishes. */
  void watchCuts(Exchange exchange, Consumer<CertifiedCut> callback) {
    Consumer<CertifiedCut> watcher = exchange.guard(callback);
    ofCuts.add(watcher);
    exchange.onFinish(() -> ofCuts.remove(watcher));
  }

  /** Calls back for each cut that has a receipt about the topic, until the exchange finishes. */
  void watchTopic(Exchange exchange, Hash topic, Runnable callback) {
    Consumer<CertifiedCut> watcher = exchange.guard(_ -> callback.run());
    Set<Consumer<CertifiedCut>> peers = ofTopics.computeIfAbsent(topic, _ -> new LinkedHashSet<>());
    peers.add(watcher);
    exchange.onFinish(
        () -> {
          peers.remove(watcher);
          if (peers.isEmpty()) {
            ofTopics.remove(topic);
          }
        });
  }

  private void onCertified(CertifiedCut cut) {
    Set<Consumer<CertifiedCut>> woken = new LinkedHashSet<>(ofCuts);
    for (Receipt receipt : ofTopics.isEmpty() ? List.<Receipt>of() : cut.record().receipts()) {
      Topics.of(receipt).forEach(topic -> woken.addAll(ofTopics.getOrDefault(topic, Set.of())));
    }
    woken.forEach(watcher -> watcher.accept(cut));
  }
}
