package tollgate.sim.stories;

import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tollgate.protocol.Deployment;
import tollgate.sim.world.Member;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Arrival;

/** Payers who fail over as the clients do, and mark a payment as a retry after two refusals. */
final class Crowd {
  private static final int STEPS_PER_SECOND = 100;
  private static final long PATIENCE_MICROS = 20 * SECOND;

  private final Rig rig;
  private final Supplier<Deployment> payments;

  /** Of the payments that were sent and served since {@link #forget}. */
  final List<Long> waitsMicros = new ArrayList<>();

  int receipts;
  int refusals;
  private long sinceMicros;

  Crowd(Rig rig, Supplier<Deployment> payments) {
    this.payments = payments;
    this.rig = rig;
  }

  void forget() {
    waitsMicros.clear();
    receipts = 0;
    refusals = 0;
    sinceMicros = rig.world.nowMicros();
  }

  void payFor(int seconds, int perSecond) {
    for (int second = 0; second < seconds; second++) {
      payForASecond(perSecond);
    }
  }

  void payForASecond(int count) {
    for (int step = 0; step < STEPS_PER_SECOND; step++) {
      int due = (step + 1) * count / STEPS_PER_SECOND - step * count / STEPS_PER_SECOND;
      for (int i = 0; i < due; i++) {
        Deployment payment = payments.get();
        send(payment, Arrival.of(payment.toBytes(), false), rig.world.nowMicros(), 0);
      }
      rig.world.runFor(SECOND / STEPS_PER_SECOND);
    }
  }

  long medianWaitMicros() {
    return waitsMicros.stream().sorted().skip(waitsMicros.size() / 2).findFirst().orElse(-1L);
  }

  private void send(Deployment payment, Arrival read, long sentMicros, int setbacks) {
    List<Member> open = rig.cluster.members().stream().filter(Crowd::isOpen).toList();
    if (open.isEmpty()) {
      sendLater(SECOND, () -> send(payment, read, sentMicros, setbacks), sentMicros);
      return;
    }
    Arrival arrival = new Arrival(read.bytes(), read.read(), read.payer(), setbacks >= 2);
    rig.cluster
        .anyOf(open)
        .call(
            door ->
                door.submit(
                    0,
                    List.of(arrival),
                    (admission, _) -> {
                      if (admission instanceof Admission.Admitted) {
                        door.receipts().await(payment.id(), _ -> onReceipt(sentMicros));
                      } else if (admission instanceof Admission.NotAdmitted(Unavailable why)) {
                        int busy = why.reason() == Unavailable.Reason.BUSY ? 1 : 0;
                        refusals += busy;
                        sendLater(
                            setbacks < 3 ? SECOND / 50 : 2 * SECOND,
                            () -> send(payment, read, sentMicros, setbacks + busy),
                            sentMicros);
                      }
                    }));
  }

  private static boolean isOpen(Member member) {
    return member.isUp() && member.validator().phase().whyClosed().isEmpty();
  }

  private void sendLater(long aboutMicros, Runnable send, long sentMicros) {
    if (rig.world.nowMicros() - sentMicros < PATIENCE_MICROS) {
      rig.world.after(rig.world.random().nextLong(aboutMicros / 2, 3 * aboutMicros / 2), send);
    }
  }

  private void onReceipt(long sentMicros) {
    receipts++;
    if (sentMicros >= sinceMicros) {
      waitsMicros.add(rig.world.nowMicros() - sentMicros);
    }
  }
}
