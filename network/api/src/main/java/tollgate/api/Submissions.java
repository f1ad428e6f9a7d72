package tollgate.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.codec.Hash;
import tollgate.protocol.Invalid;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.Answer;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;
import tollgate.validator.answer.Subscription;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Door;

/** Follows each request's deployments through the door, and on to their receipts. */
final class Submissions {
  /** Past this, a deployment is still admitted, but its request does not wait for it. */
  private static final int WAITERS_MAX = 50_000;

  private static final Problem EXPIRED =
      new Problem(ErrorCode.EXPIRED, "its window has closed, and it was never judged");
  private static final Problem FORGOTTEN =
      new Problem(
          ErrorCode.PRUNED, "its window has closed, and this validator lacks that time's receipts");

  /**
   * Where a request stands.
   *
   * @param news the answers since the last report
   * @param latest each deployment's last answer
   * @param ids of those that were admitted
   */
  record Progress(List<Answer> news, List<Answer> latest, List<Hash> ids, boolean isOver) {}

  private final ValidatorProxy validator;
  private final Executor loop;
  private int waiters;

  Submissions(ValidatorProxy validator, Executor loop) {
    this.validator = validator;
    this.loop = loop;
  }

  /** Reports once when all have passed the door, and then once for each cut that answers some. */
  void start(
      Request request, Exchange exchange, List<byte[]> deployments, Consumer<Progress> report) {
    long waitMs = Replies.waitMs(request);
    ReceiptForm form = Replies.form(request);
    Shipment shipment =
        new Shipment(exchange, deployments.size(), waitMs, form, exchange.guard(report));
    exchange.onFinish(shipment::stopWaiting);
    for (int i = 0; i < deployments.size(); i++) {
      int index = i;
      int bytes = deployments.get(i).length;
      validator.submit(
          request.source(),
          deployments.get(i),
          admission -> shipment.onAdmission(index, bytes, admission),
          why -> shipment.onWithdrawn(index, why));
    }
  }

  private final class Shipment {
    private final Exchange exchange;
    private final long waitMs;
    private final ReceiptForm form;
    private final Consumer<Progress> report;
    private final List<Answer> latest;
    private final List<Hash> ids;
    private final Map<Integer, Subscription> subscriptions = new HashMap<>();
    private List<Answer> news = new ArrayList<>();
    private int atDoor;
    private int awaited;
    private boolean isReportDue;

    Shipment(
        Exchange exchange, int size, long waitMs, ReceiptForm form, Consumer<Progress> report) {
      this.exchange = exchange;
      this.waitMs = waitMs;
      this.form = form;
      this.report = report;
      this.latest = new ArrayList<>(Collections.nCopies(size, new Answer.Pending(0)));
      this.ids = new ArrayList<>(Collections.nCopies(size, Hash.ZERO));
      this.atDoor = size;
    }

    void onAdmission(int index, int bytes, Admission admission) {
      if (admission instanceof Admission.NotAdmitted(Unavailable why) && Door.isShut(why)) {
        exchange.bookShutOut(bytes);
      } else {
        exchange.book(bytes, admission instanceof Admission.Admitted admitted && admitted.isNew());
      }
      switch (admission) {
        case Admission.Admitted admitted -> onAdmitted(index, admitted.id());
        case Admission.Rejected(Invalid invalid) -> reject(index, Problem.of(invalid));
        case Admission.NotAdmitted(Unavailable why) ->
            reject(index, Replies.problemOf(why, ErrorCode.NOT_ADMITTED));
        case Admission.Expired _ -> reject(index, EXPIRED);
        case Admission.Unknown _ -> reject(index, FORGOTTEN);
      }
      if (--atDoor == 0) {
        if (awaited > 0) {
          exchange.setTimer(waitMs, () -> report(true));
        }
        report(awaited == 0);
      }
    }

    void onWithdrawn(int index, Unavailable why) {
      Subscription subscription = subscriptions.remove(index);
      if (subscription != null) {
        subscription.cancel();
        waiters--;
        onAwaited(new Answer.Rejected(index, Replies.problemOf(why, ErrorCode.NOT_ADMITTED)));
      }
    }

    void stopWaiting() {
      subscriptions.values().forEach(Subscription::cancel);
      waiters -= subscriptions.size();
      subscriptions.clear();
    }

    private void onAdmitted(int index, Hash id) {
      ids.set(index, id);
      note(new Answer.Pending(index));
      if (waitMs > 0 && waiters < WAITERS_MAX && !exchange.isFinished()) {
        waiters++;
        awaited++;
        subscriptions.put(
            index,
            validator.await(id, form, proof -> onAwaited(new Answer.Certified(index, proof))));
      }
    }

    /** A cut's receipts come in one task, so a report that follows it carries them all. */
    private void onAwaited(Answer answer) {
      note(answer);
      awaited--;
      if (atDoor == 0 && !isReportDue) {
        isReportDue = true;
        loop.execute(() -> report(awaited == 0));
      }
    }

    private void reject(int index, Problem problem) {
      note(new Answer.Rejected(index, problem));
    }

    private void note(Answer answer) {
      latest.set(answer.index(), answer);
      news.add(answer);
    }

    private void report(boolean isOver) {
      Progress progress = new Progress(news, latest, ids, isOver);
      news = new ArrayList<>();
      isReportDue = false;
      report.accept(progress);
    }
  }
}
