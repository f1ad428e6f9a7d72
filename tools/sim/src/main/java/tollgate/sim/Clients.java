package tollgate.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.record.Line;
import tollgate.load.workload.Order;
import tollgate.load.workload.Workload;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;
import tollgate.sim.world.BrokenPromise;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Machine;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.door.Admission;

/**
 * Users who fail over until they have an answer, and verify every one. Half take the short form.
 */
final class Clients {
  private static final long SILENCE_MICROS = 1_500_000;
  private static final long RETRY_MICROS = 300_000;
  private static final long LATE_MS_MAX = 6_000;

  /** A validator's own limit of 10 s, a read's 5 s, and the clocks' skew. */
  private static final long BALANCE_AGE_MS_MAX = 21_000;

  private final Cluster cluster;
  private final List<Machine> doors;
  private final List<Errand> errands = new ArrayList<>();
  private final List<Order> orders = new ArrayList<>();
  private int unanswered;

  Clients(Cluster cluster, List<Machine> doors) {
    this.cluster = cluster;
    this.doors = doors;
  }

  /**
   * Sends each deployment of a workload.
   *
   * @param dawdles whether loads, and an eighth of the rest, go out late. Trucks then wait on their
   *     timers, which they seldom do otherwise, and some programs open after their end
   */
  void schedule(Workload workload, boolean dawdles) {
    for (Order order : workload) {
      Errand errand = new Errand(workload.sign(order), order.atMs());
      errands.add(errand);
      orders.add(order);
      boolean isLate =
          dawdles && (order.planned().action() instanceof Action.Post || (errand.id.w2() & 7) == 0);
      long lateMs = isLate ? Math.floorMod(errand.id.w3(), LATE_MS_MAX) : 0;
      cluster.world().after((order.atMs() + lateMs - cluster.nowMs()) * 1000, errand::send);
    }
  }

  /** Sends one that is no part of a workload. */
  void sendAt(Deployment deployment, long atMs) {
    cluster.world().after((atMs - cluster.nowMs()) * 1000, new Errand(deployment, atMs)::send);
  }

  /** Sends one more now, and returns its receipt, or nothing if it expired. */
  Optional<Receipt> deploy(Deployment deployment) {
    Errand errand = new Errand(deployment, cluster.nowMs());
    errand.send();
    cluster.await("a new deployment was answered", errand::isOver);
    return Optional.ofNullable(errand.receipt).filter(_ -> !errand.hasExpired());
  }

  boolean areAllAnswered() {
    return unanswered == 0;
  }

  List<Receipt> receipts() {
    return errands.stream()
        .flatMap(errand -> Optional.ofNullable(errand.receipt).stream())
        .toList();
  }

  List<Line.Sent> record() {
    List<Line.Sent> lines = new ArrayList<>();
    for (int i = 0; i < errands.size(); i++) {
      Errand errand = errands.get(i);
      lines.add(
          errand.hasExpired()
              ? new Line.Sent(errand.id, orders.get(i).planned(), 0, null, Line.Sent.EXPIRED)
              : new Line.Sent(errand.id, orders.get(i).planned(), 0, errand.answer, null));
    }
    return lines;
  }

  private void readBalance(Machine door, Hash purse) {
    long askedMs = cluster.nowMs();
    door.call(
        validator ->
            validator.read(
                0,
                ledger -> ledger.prove(purse),
                answer -> {
                  if (answer instanceof Answer.Given<Reading<BalanceProof>>(var reading)) {
                    checkBalance(
                        new CertifiedBalance(reading.value(), reading.certified()), askedMs);
                  }
                }));
  }

  private void checkBalance(CertifiedBalance balance, long askedMs) {
    BrokenPromise.unless(balance.isValid(cluster.committee()), "a balance's proof does not hold");
    BrokenPromise.unless(
        askedMs - balance.certified().checkpoint().timeMs() <= BALANCE_AGE_MS_MAX,
        "an old balance was passed off as current");
  }

  /** One deployment, until someone proves its receipt or says that it expired. */
  private final class Errand {
    private final Hash id;
    private final byte[] bytes;
    private final Hash payer;
    private final long atMs;
    private final Window window;
    private final ReceiptForm form;
    private @Nullable Receipt receipt;
    private tollgate.load.record.@Nullable Answer answer;
    private boolean wasToldExpired;
    private int attempts;

    Errand(Deployment deployment, long atMs) {
      this.id = deployment.id();
      this.bytes = deployment.toBytes();
      this.payer = deployment.payer();
      this.atMs = atMs;
      this.window = deployment.intent().window();
      this.form = (id.w1() & 1) == 0 ? ReceiptForm.FULL : ReceiptForm.SHORT;
      unanswered++;
    }

    boolean isOver() {
      return receipt != null || wasToldExpired;
    }

    boolean hasExpired() {
      return receipt == null ? wasToldExpired : receipt.refusal() instanceof Refusal.Expired;
    }

    void send() {
      int attempt = ++attempts;
      Machine door = cluster.anyOf(doors);
      retry(attempt, SILENCE_MICROS);
      door.call(
          validator ->
              validator.submit(
                  id.w0() & 7,
                  bytes,
                  admission -> {
                    if (admission instanceof Admission.Admitted) {
                      validator.receipts().await(id, form, proof -> onReceipt(door, proof));
                    } else {
                      onTurnedAway(door, admission, attempt);
                    }
                  }));
      if (attempt == 1 && !door.isLiar()) {
        readBalance(door, payer);
      }
    }

    private void onTurnedAway(Machine door, Admission admission, int attempt) {
      BrokenPromise.unless(
          !(admission instanceof Admission.Rejected), "a sound deployment was called invalid");
      if (admission instanceof Admission.Expired && !door.isLiar()) {
        unanswered -= isOver() ? 0 : 1;
        wasToldExpired = true;
        checkNotBoth();
      } else {
        retry(attempt, RETRY_MICROS);
      }
    }

    private void onReceipt(Machine door, CertifiedReceipt proof) {
      Receipt given = proof.receipt();
      BrokenPromise.unless(
          proof.isValid(cluster.committee()) && given.id().equals(id) && proof.suits(form, window),
          "a receipt's proof does not hold");
      BrokenPromise.unless(receipt == null || receipt.equals(given), "one id has two answers");
      unanswered -= isOver() ? 0 : 1;
      receipt = given;
      answer =
          tollgate.load.record.Answer.of(given, cluster.nowMs() - atMs, door.index(), attempts);
      checkNotBoth();
    }

    private void checkNotBoth() {
      BrokenPromise.unless(
          !wasToldExpired || hasExpired(), "a judged deployment was called expired");
    }

    private void retry(int attempt, long delayMicros) {
      cluster
          .world()
          .after(
              delayMicros,
              () -> {
                if (attempts == attempt && !isOver()) {
                  send();
                }
              });
    }
  }
}
