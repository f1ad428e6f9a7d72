package tollgate.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.load.audit.Witness;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.TrialBalance;
import tollgate.sim.world.BrokenPromise;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Machine;
import tollgate.validator.Trail;
import tollgate.validator.Validator;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.CutRecord;

/** What one validator says at the end. It is taken beforehand, since the audit uses threads. */
final class Testimony implements Witness {
  private record Money(long balance, long held) {}

  private final Cluster cluster;
  private final Machine member;
  private final List<Cut> cuts = new ArrayList<>();
  private final Map<Hash, Receipt> receipts = new HashMap<>();
  private final Map<Hash, Money> balances = new HashMap<>();
  private long balancesHeight;

  Testimony(Cluster cluster, Machine member) {
    this.cluster = cluster;
    this.member = member;
  }

  void takeBalances(List<Hash> purses, Runnable done) {
    insist(
        (Validator validator,
            Consumer<Answer<tollgate.validator.answer.Reading<List<Money>>>> answer) ->
            validator.read(
                0,
                ledger ->
                    purses.stream()
                        .map(it -> new Money(ledger.balance(it), ledger.held(it)))
                        .toList(),
                answer),
        reading -> {
          balancesHeight = reading.certified().checkpoint().height();
          for (int i = 0; i < purses.size(); i++) {
            balances.put(purses.get(i), reading.value().get(i));
          }
          done.run();
        });
  }

  /** Items must add up to what is held for each purse, if the rules have always itemised that. */
  void checkBooks() {
    if (checkpoint(0).rules() < TrialBalance.FIRST_RULES) {
      return;
    }
    TrialBalance books = new TrialBalance();
    cuts.stream().limit(balancesHeight + 1).forEach(cut -> cut.receipts().forEach(books::enter));
    for (TrialBalance.Held said : books.held()) {
      Money real = said.asset().equals(Movements.TOKEN) ? balances.get(said.purse()) : null;
      BrokenPromise.unless(
          real == null || real.held() == said.total(), "items say " + said + " of " + real);
    }
  }

  long balancesHeight() {
    return balancesHeight;
  }

  /** Every saved receipt must be there, with a proof. */
  void takeReceipt(Receipt saved, Runnable done) {
    insist(
        (Validator validator, Consumer<Answer<Trail>> answer) ->
            validator.receipts().find(saved.id(), answer),
        trail -> {
          Optional<CertifiedReceipt> proof = trail.receipts().stream().findFirst();
          if (proof.isEmpty() && trail.retainedFromMs() > saved.timeMs()) {
            // It has just found damage in its history, and is fetching that part again.
            cluster.world().after(Cluster.SECOND, () -> takeReceipt(saved, done));
            return;
          }
          BrokenPromise.unless(
              proof
                  .filter(it -> it.receipt().equals(saved) && it.isValid(cluster.committee()))
                  .isPresent(),
              "validator " + member.index() + " lacks the saved receipt of " + saved.id());
          receipts.put(saved.id(), saved);
          done.run();
        });
  }

  void takeCutsUpTo(long height, Runnable done) {
    if (height() >= height) {
      done.run();
      return;
    }
    insist(
        (Validator validator, Consumer<Answer<List<CutRecord>>> answer) ->
            validator.receipts().cuts(cuts.size(), (int) (height - height()), answer),
        records -> {
          records.stream()
              .takeWhile(record -> record.height() == cuts.size())
              .forEach(record -> cuts.add(new Cut(record.checkpoint(), record.receipts())));
          cluster.world().after(Cluster.SECOND / 10, () -> takeCutsUpTo(height, done));
        });
  }

  @Override
  public long height() {
    return cuts.size() - 1L;
  }

  @Override
  public Checkpoint checkpoint(long height) {
    return cuts.get((int) height).checkpoint();
  }

  @Override
  public List<Cut> cuts(long fromHeight, int countMax) {
    return cuts.subList((int) fromHeight, (int) Math.min(cuts.size(), fromHeight + countMax));
  }

  @Override
  public Optional<Receipt> receipt(Hash id) {
    return Optional.ofNullable(receipts.get(id));
  }

  @Override
  public Reading balances(List<Hash> purses) {
    return new Reading(
        balancesHeight,
        purses,
        purses.stream()
            .map(purse -> Objects.requireNonNull(balances.get(purse)).balance())
            .toList());
  }

  /** Asks until the answer is given. Liars can still stall the network now and then. */
  private <T> void insist(BiConsumer<Validator, Consumer<Answer<T>>> question, Consumer<T> then) {
    member.call(
        validator ->
            question.accept(
                validator,
                answer -> {
                  if (answer instanceof Answer.Given<T>(T value)) {
                    then.accept(value);
                  } else {
                    cluster.world().after(Cluster.SECOND / 4, () -> insist(question, then));
                  }
                }));
  }
}
