package tollgate.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Weight;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedReceipt;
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
          ErrorCode.PRUNED,
          "it cannot run now, and this validator lacks the receipts that say whether it has");

  private static final Problem TOO_HEAVY =
      new Problem(
          ErrorCode.BUSY,
          "it has a receipt, which does not fit beside this batch's others; send it again");

  /** Of the receipts that one request has yet to send. It may always hold one. */
  private static final long UNSENT_BYTES_MAX = 12 << 20;

  /** A frame ends once its receipts weigh this much. */
  private static final long FRAME_BYTES = 512 << 10;

  private static final int FRAMING_BYTES_MAX = 8 << 10;

  /** How a request is answered. */
  enum Reports {
    /** With each deployment's last answer. */
    AT_THE_END,
    /** Once all have passed the door, and then as cuts answer some. */
    AS_THEY_COME
  }

  /**
   * Some answers.
   *
   * @param ids of those that were admitted, by position
   * @param next asks for the next report, once this one has been sent
   */
  record Progress(
      List<Answer> answers, Weight weight, List<Hash> ids, boolean isOver, Runnable next) {}

  private final ValidatorProxy validator;
  private final Executor loop;
  private int waiters;

  Submissions(ValidatorProxy validator, Executor loop) {
    this.validator = validator;
    this.loop = loop;
  }

  void start(
      Request request,
      Exchange exchange,
      List<byte[]> deployments,
      Reports reports,
      Consumer<Progress> report) {
    int[] sizes = deployments.stream().mapToInt(each -> each.length).toArray();
    Shipment shipment = new Shipment(request, exchange, sizes, reports, exchange.guard(report));
    exchange.onFinish(shipment::stopWaiting);
    // Base64 and its framing take less, so the rest was parsed for nothing.
    int paddingBytes = exchange.body().length - 2 * IntStream.of(sizes).sum() - FRAMING_BYTES_MAX;
    if (paddingBytes > 0) {
      exchange.book(paddingBytes, false);
    }
    exchange.afterScreening(
        sizes.length, () -> validator.submit(request.source(), deployments, shipment::onAdmission));
  }

  private record Unsent(Answer answer, Weight weight, Runnable release) {}

  private final class Shipment {
    private final Exchange exchange;
    private final int[] sizes;
    private final long waitMs;
    private final ReceiptForm form;
    private final Reports reports;
    private final Consumer<Progress> report;
    private final List<Hash> ids;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final Deque<Unsent> unsent = new ArrayDeque<>();
    private long unsentBytes;
    private int atDoor;
    private int awaited;

    /** Whether a report is due, or is being sent. */
    private boolean isReporting;

    Shipment(
        Request request,
        Exchange exchange,
        int[] sizes,
        Reports reports,
        Consumer<Progress> report) {
      this.exchange = exchange;
      this.sizes = sizes;
      this.waitMs = Replies.waitMs(request);
      this.form = Replies.form(request);
      this.reports = reports;
      this.report = report;
      this.ids = new ArrayList<>(Collections.nCopies(sizes.length, Hash.ZERO));
      this.atDoor = sizes.length;
    }

    void onAdmission(Admission admission, int index) {
      if (admission instanceof Admission.NotAdmitted(Unavailable why) && Door.isShut(why)) {
        exchange.bookShutOut(sizes[index]);
      } else {
        exchange.book(sizes[index], admission instanceof Admission.Admitted it && it.isNew());
      }
      switch (admission) {
        case Admission.Admitted admitted -> onAdmitted(index, admitted.id());
        case Admission.Rejected(Invalid invalid) -> reject(index, Problem.of(invalid));
        case Admission.NotAdmitted(Unavailable why) -> turnAway(index, why);
        case Admission.Expired _ -> reject(index, EXPIRED);
        case Admission.Unknown _ -> reject(index, FORGOTTEN);
      }
      if (--atDoor == 0) {
        exchange.forgetBody();
        if (awaited > 0) {
          exchange.setTimer(waitMs, this::onTimeUp);
        }
        reportIfDue();
      }
    }

    void stopWaiting() {
      subscriptions.forEach(Subscription::cancel);
      waiters -= awaited;
      subscriptions.clear();
      awaited = 0;
    }

    private void onTimeUp() {
      stopWaiting();
      reportSoon();
    }

    private void onAdmitted(int index, Hash id) {
      ids.set(index, id);
      note(new Answer.Pending(index), Weight.NONE, () -> {});
      if (waitMs > 0 && waiters < WAITERS_MAX && !exchange.isFinished()) {
        waiters++;
        awaited++;
        subscriptions.add(
            validator.await(
                id,
                form,
                proof -> onAwaited(() -> onCertified(index, proof)),
                why -> onAwaited(() -> turnAway(index, why))));
      }
    }

    private void onAwaited(Runnable noteAnswer) {
      waiters--;
      awaited--;
      noteAnswer.run();
      reportSoon();
    }

    private void onCertified(int index, CertifiedReceipt proof) {
      Weight weight = Weights.of(proof);
      if (unsentBytes > 0 && unsentBytes + weight.bytes() > UNSENT_BYTES_MAX) {
        reject(index, TOO_HEAVY);
      } else {
        note(new Answer.Certified(index, proof), weight, exchange.hold(weight));
      }
    }

    private void turnAway(int index, Unavailable why) {
      reject(index, Replies.problemOf(why, ErrorCode.NOT_ADMITTED));
    }

    private void reject(int index, Problem problem) {
      note(new Answer.Rejected(index, problem), Weight.NONE, () -> {});
    }

    private void note(Answer answer, Weight weight, Runnable release) {
      unsent.add(new Unsent(answer, weight, release));
      unsentBytes += weight.bytes();
    }

    /** A cut's receipts come in one task, so a report that follows it carries them all. */
    private void reportSoon() {
      if (atDoor == 0 && !isReporting) {
        isReporting = true;
        loop.execute(this::reportIfDue);
      }
    }

    private void reportIfDue() {
      isReporting = awaited == 0 || (reports == Reports.AS_THEY_COME && !unsent.isEmpty());
      if (isReporting) {
        List<Unsent> taken = reports == Reports.AS_THEY_COME ? takeFrame() : takeLastOfEach();
        report.accept(
            new Progress(
                taken.stream().map(Unsent::answer).toList(),
                Weight.sum(taken.stream().map(Unsent::weight).toList()),
                ids,
                awaited == 0 && unsent.isEmpty(),
                this::reportIfDue));
      }
    }

    private List<Unsent> takeFrame() {
      List<Unsent> frame = new ArrayList<>();
      long leftBytes = unsentBytes - FRAME_BYTES;
      while (!unsent.isEmpty() && unsentBytes > leftBytes) {
        frame.add(take());
      }
      return frame;
    }

    private List<Unsent> takeLastOfEach() {
      Map<Integer, Unsent> last = new TreeMap<>();
      while (!unsent.isEmpty()) {
        Unsent next = take();
        last.put(next.answer().index(), next);
      }
      return List.copyOf(last.values());
    }

    /** Its report's draft books it from here on. */
    private Unsent take() {
      Unsent next = unsent.remove();
      unsentBytes -= next.weight().bytes();
      next.release().run();
      return next;
    }
  }
}
