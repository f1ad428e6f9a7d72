package tollgate.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Weight;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.EncodedProof;
import tollgate.protocol.Invalid;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Arrival;
import tollgate.validator.door.Door;

/** Follows each request's deployments through the door, and on to their receipts. */
final class Submissions {
  /** Past this, a deployment is still admitted, but its request does not wait for it. */
  private static final int WAITERS_MAX = 50_000;

  /** Waiting for one id, but for its answer. */
  private static final long WAIT_MICROS = 1;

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

  private static final Problem STILL_SOUGHT =
      new Problem(
          ErrorCode.BUSY,
          "it may have a receipt, for which this validator is still looking; send it again");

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
  record Progress(List<Line> lines, Weight weight, List<Hash> ids, boolean isOver, Runnable next) {
    List<Answer> answers() {
      return lines.stream().map(Line::answer).toList();
    }

    byte[] toFrame() {
      return Batch.encodeFrame(
          frame -> {
            for (Line line : lines) {
              line.addTo(frame);
            }
          });
    }
  }

  /** One answer. A receipt that is to be streamed stays as its bytes. */
  sealed interface Line {
    Answer answer();

    void addTo(Batch.Frame frame);
  }

  private record Plain(Answer answer) implements Line {
    @Override
    public void addTo(Batch.Frame frame) {
      frame.add(answer);
    }
  }

  private record Encoded(int index, EncodedProof proof) implements Line {
    @Override
    public Answer answer() {
      return new Answer.Certified(index, proof.decode());
    }

    @Override
    public void addTo(Batch.Frame frame) {
      frame.add(index, proof);
    }
  }

  private final ValidatorProxy validator;
  private final Executor loop;
  private final Semaphore roomForSubmitted = new Semaphore(WAITERS_MAX);

  /** Apart, since anyone can wait for ids that never come. */
  private final Semaphore roomForIds = new Semaphore(WAITERS_MAX);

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
    int[] sizes = new int[deployments.size()];
    int bytes = 0;
    for (int i = 0; i < sizes.length; i++) {
      sizes[i] = deployments.get(i).length;
      bytes += sizes[i];
    }
    Shipment shipment =
        new Shipment(request, exchange, sizes.length, reports, report, roomForSubmitted);
    boolean isRetry = Replies.isRetry(request);
    // Base64 and its framing take less, so the rest was parsed for nothing.
    int paddingBytes = exchange.body().length - 2 * bytes - FRAMING_BYTES_MAX;
    if (paddingBytes > 0) {
      exchange.book(paddingBytes, false);
    }
    exchange.afterScreening(
        sizes.length,
        () -> {
          List<Arrival> batch = new ArrayList<>(sizes.length);
          for (byte[] each : deployments) {
            batch.add(Arrival.of(each, isRetry));
          }
          shipment.submit(request.source(), batch, sizes);
        });
  }

  /** Reports the receipts of some ids as they come, and nothing else. */
  void await(Request request, Exchange exchange, List<Hash> ids, Consumer<Progress> report) {
    Shipment shipment =
        new Shipment(request, exchange, ids.size(), Reports.AS_THEY_COME, report, roomForIds);
    exchange.afterPaying(WAIT_MICROS * ids.size(), () -> shipment.await(ids));
  }

  /** Its heap is booked only if it has to wait, and then {@code release} gives that back. */
  private static final class Unsent {
    final int index;
    final Line line;
    final Weight weight;
    final long bytes;
    @Nullable Runnable release;

    Unsent(int index, Line line, Weight weight) {
      this.index = index;
      this.line = line;
      this.weight = weight;
      this.bytes = weight.bytes();
    }
  }

  private final class Shipment implements Waits.Recipient {
    private final Exchange exchange;
    private final long waitMs;
    private final ReceiptForm form;
    private final Reports reports;
    private final Consumer<Progress> report;
    private final Semaphore room;
    private final List<Hash> ids;
    private final Waits waits = validator.newWaits(this);
    private final Deque<Unsent> unsent = new ArrayDeque<>();

    /** The positions whose last answer is {@code pending}. */
    private final BitSet pending = new BitSet();

    private long unsentBytes;
    private int atDoor;

    /** Those whose last answers may yet come, and which so have places in the room. */
    private int awaited;

    private boolean isWaiting;
    private boolean isTurnDue;

    /** Whether a report is being sent, or the last has been. */
    private boolean isReporting;

    Shipment(
        Request request,
        Exchange exchange,
        int count,
        Reports reports,
        Consumer<Progress> report,
        Semaphore room) {
      this.exchange = exchange;
      this.waitMs = Replies.waitMs(request);
      this.form = Replies.form(request);
      this.reports = reports;
      this.report = exchange.guard(report);
      this.room = room;
      this.ids = new ArrayList<>(Collections.nCopies(count, Hash.ZERO));
      exchange.onFinish(this::stopWaiting);
    }

    void submit(long source, List<Arrival> batch, int[] sizes) {
      atDoor = sizes.length;
      validator.submit(
          source,
          batch,
          (admission, index) -> onAdmission(admission, index, sizes[index]),
          waitMs > 0 && tryToWait() ? Optional.of(form) : Optional.empty(),
          waits);
    }

    void await(List<Hash> wanted) {
      if (!tryToWait()) {
        exchange.fail(ErrorCode.BUSY, "too many ids are waited for here; try another validator");
        return;
      }
      exchange.forgetBody();
      exchange.setTimer(waitMs, this::onTimeUp);
      validator.awaitNew(
          wanted, form, waits, count -> exchange.charge(count * ReceiptRoutes.LOOKUP_MICROS));
    }

    @Override
    public void onReceipt(int index, CertifiedReceipt proof) {
      onFinal(new Unsent(index, new Plain(new Answer.Certified(index, proof)), Weights.of(proof)));
    }

    @Override
    public void onEncoded(int index, EncodedProof proof) {
      if (reports == Reports.AS_THEY_COME) {
        onFinal(new Unsent(index, new Encoded(index, proof), Weights.of(proof)));
      } else {
        onReceipt(index, proof.decode());
      }
    }

    private void onFinal(Unsent receipt) {
      if (unsentBytes > 0 && unsentBytes + receipt.bytes > UNSENT_BYTES_MAX) {
        reject(receipt.index, TOO_HEAVY);
      } else {
        note(receipt, /* isPending= */ false);
      }
      leaveRoom(1);
      reportSoon();
    }

    @Override
    public void onWithdrawn(int index, Unavailable why) {
      turnAway(index, why);
      leaveRoom(1);
      reportSoon();
    }

    private boolean tryToWait() {
      isWaiting = room.tryAcquire(ids.size());
      awaited = isWaiting ? ids.size() : 0;
      return isWaiting;
    }

    private void leaveRoom(int count) {
      awaited -= count;
      room.release(count);
    }

    private void onAdmission(Admission admission, int index, int bytes) {
      if (admission instanceof Admission.NotAdmitted(Unavailable why) && Door.isShut(why)) {
        exchange.bookShutOut(bytes);
      } else {
        exchange.book(bytes, admission instanceof Admission.Admitted it && it.isNew());
      }
      switch (admission) {
        case Admission.Admitted admitted -> {
          ids.set(index, admitted.id());
          note(new Answer.Pending(index));
        }
        case Admission.Rejected(Invalid invalid) -> reject(index, Problem.of(invalid));
        case Admission.NotAdmitted(Unavailable why) -> turnAway(index, why);
        case Admission.Expired _ -> reject(index, EXPIRED);
        case Admission.Unknown _ -> reject(index, FORGOTTEN);
      }
      if (isWaiting && !(admission instanceof Admission.Admitted)) {
        leaveRoom(1);
      }
      if (--atDoor == 0) {
        exchange.forgetBody();
        if (awaited > 0) {
          exchange.setTimer(waitMs, this::onTimeUp);
        }
        reportIfDue();
      }
    }

    private void stopWaiting() {
      if (awaited > 0) {
        waits.cancel();
        leaveRoom(awaited);
      }
      isWaiting = false;
    }

    /** To leave one as pending says that it has no receipt, which this validator may not know. */
    private void onTimeUp() {
      Optional<Unavailable> behind = validator.whyBehind();
      for (int index : pending.stream().toArray()) {
        if (behind.isPresent()) {
          turnAway(index, behind.get());
        } else if (validator.isSought(ids.get(index))) {
          reject(index, STILL_SOUGHT);
        }
      }
      stopWaiting();
      reportSoon();
    }

    private void turnAway(int index, Unavailable why) {
      reject(index, Replies.problemOf(why, ErrorCode.NOT_ADMITTED));
    }

    private void reject(int index, Problem problem) {
      note(new Answer.Rejected(index, problem));
    }

    private void note(Answer answer) {
      note(
          new Unsent(answer.index(), new Plain(answer), Weight.NONE),
          answer instanceof Answer.Pending);
    }

    private void note(Unsent next, boolean isPending) {
      pending.set(next.index, isPending);
      unsent.add(next);
      unsentBytes += next.bytes;
    }

    /** A cut's receipts come in one task, so a report that follows it carries them all. */
    private void reportSoon() {
      if (!isTurnDue) {
        isTurnDue = true;
        loop.execute(this::reportOrHold);
      }
    }

    private void reportOrHold() {
      isTurnDue = false;
      if (atDoor == 0 && !isReporting) {
        reportIfDue();
      }
      for (Unsent each : List.copyOf(unsent)) {
        if (each.release == null && each.bytes > 0) {
          each.release = exchange.hold(each.weight);
        }
      }
    }

    private void reportIfDue() {
      isReporting = awaited == 0 || (reports == Reports.AS_THEY_COME && !unsent.isEmpty());
      if (isReporting) {
        List<Unsent> taken = reports == Reports.AS_THEY_COME ? takeFrame() : takeLastOfEach();
        List<Line> lines = new ArrayList<>(taken.size());
        List<Weight> weights = new ArrayList<>();
        for (Unsent each : taken) {
          lines.add(each.line);
          if (each.bytes > 0) {
            weights.add(each.weight);
          }
        }
        boolean isOver = awaited == 0 && unsent.isEmpty();
        report.accept(new Progress(lines, Weight.sum(weights), ids, isOver, this::reportIfDue));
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
        last.put(next.index, next);
      }
      return List.copyOf(last.values());
    }

    /** Its report's draft books it from here on. */
    private Unsent take() {
      Unsent next = unsent.remove();
      unsentBytes -= next.bytes;
      if (next.release != null) {
        next.release.run();
      }
      return next;
    }
  }
}
