package tollgate.sim.stories;

import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.protocol.Deployment;
import tollgate.protocol.Receipt;
import tollgate.validator.door.Admission;

/**
 * Sends ten payments a second to some doors in turn, each again while it is turned away, and times
 * the receipts of those that ran.
 */
final class Payers {
  private static final int PER_SECOND = 10;

  private final Rig rig;
  private final int[] doors;
  private final long lifetimeMs;
  private final List<Long> paidMs = new ArrayList<>();
  private final List<Long> waitsMs = new ArrayList<>();
  private final long startMs;
  private int sent;

  Payers(Rig rig, IntStream doors, long lifetimeMs) {
    this.rig = rig;
    this.doors = doors.toArray();
    this.lifetimeMs = lifetimeMs;
    startMs = rig.cluster.nowMs();
  }

  Payers(Rig rig, IntStream doors) {
    this(rig, doors, 30_000);
  }

  Payers payFor(int seconds) {
    for (int i = 0; i < PER_SECOND * seconds; i++) {
      payOnce();
    }
    return this;
  }

  /** And lets a tenth of a second pass. */
  void payOnce() {
    pay(doors[sent % doors.length], sent++ % Rig.USERS);
    rig.world.runFor(SECOND / PER_SECOND);
  }

  /** Of the payments that have run. */
  List<Long> waitsMs() {
    return waitsMs;
  }

  /** The longest time with no receipt, from the start until now. */
  long silenceMs() {
    long longestMs = 0;
    long lastMs = startMs;
    for (long ms : paidMs) {
      longestMs = Math.max(longestMs, ms - lastMs);
      lastMs = ms;
    }
    return Math.max(longestMs, rig.cluster.nowMs() - lastMs);
  }

  private void pay(int member, int user) {
    Deployment payment =
        rig.deployments.pay(user, Deployments.address(user + 1), 5, rig.window(lifetimeMs));
    send(member, payment, rig.cluster.nowMs());
  }

  private void send(int member, Deployment payment, long sentMs) {
    rig.member(member)
        .call(
            door ->
                door.submit(
                    0,
                    payment.toBytes(),
                    admission -> {
                      if (admission instanceof Admission.Admitted) {
                        door.receipts().await(payment.id(), it -> onReceipt(it.receipt(), sentMs));
                      } else {
                        rig.world.after(SECOND, () -> send(member, payment, sentMs));
                      }
                    }));
  }

  private void onReceipt(Receipt receipt, long sentMs) {
    if (receipt.status() == Receipt.Status.EXECUTED) {
      paidMs.add(rig.cluster.nowMs());
      waitsMs.add(rig.cluster.nowMs() - sentMs);
    }
  }
}
