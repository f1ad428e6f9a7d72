package tollgate.client;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tollgate.client.http.Call;
import tollgate.client.http.Endpoint;
import tollgate.client.http.Listener;
import tollgate.client.http.Response;
import tollgate.codec.MalformedException;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/**
 * One batch request. It verifies what streams back, and ends each attempt exactly once: with a true
 * final receipt for the right id, or with a problem.
 */
final class Shipment implements Listener {
  private static final long WAIT_MS = 15_000;
  private static final long TIMEOUT_MS = WAIT_MS + 5_000;
  private static final String TARGET = "/v1/batches?waitMs=" + WAIT_MS;

  /** By then a copy has gone out, which waits for itself. */
  private static final String WATCH_TARGET = "/v1/receipts?waitMs=2000";

  private static final Problem FALSE_RECEIPT =
      new Problem(ErrorCode.FALSE_ANSWER, "the validator sent a receipt that does not hold");

  private final List<Attempt> attempts;
  private final Threads threads;
  private final BitSet ended = new BitSet();
  private int frames;

  /** Each deployment is admitted once, and ends once. Only the checker touches this. */
  private int answersLeft;

  /** Frames are checked in order, and one may have to wait for a handover. */
  private CompletableFuture<?> checks = CompletableFuture.completedFuture(true);

  /** It spares the verifier the rest of a liar's answers. */
  private volatile boolean isAbandoned;

  Shipment(List<Attempt> attempts, Threads threads) {
    this.attempts = attempts;
    this.threads = threads;
    this.answersLeft = 2 * attempts.size();
  }

  void sendTo(Endpoint endpoint) {
    Attempt first = attempts.getFirst();
    String form = first.delivery().form() == ReceiptForm.SHORT ? "&form=short" : "";
    Call call =
        switch (first.kind()) {
          case SUBMISSION -> submission(TARGET + form);
          case RETRY -> submission(TARGET + form + "&retry=true");
          case WATCH ->
              Call.post(
                  WATCH_TARGET + form,
                  Batch.encodeIds(attempts.stream().map(each -> each.delivery().id()).toList()));
        };
    endpoint.send(call, TIMEOUT_MS, this);
  }

  private Call submission(String target) {
    List<byte[]> deployments = attempts.stream().map(each -> each.bytes().array()).toList();
    return Call.post(target, Batch.encodeRequest(deployments));
  }

  @Override
  public void onData(ByteBuf received) {
    attempts.getFirst().peer().onHeard();
    while (received.readableBytes() >= Integer.BYTES
        && received.getUnsignedInt(received.readerIndex())
            <= received.readableBytes() - Integer.BYTES) {
      if (isAbandoned || ++frames > 2 * attempts.size() + 1) {
        throw new MalformedException("there are more answers than deployments");
      }
      byte[] frame = new byte[received.readInt()];
      received.readBytes(frame);
      inTurn(() -> check(frame));
    }
  }

  @Override
  public void onEnd(Response response) {
    endAllWith(response.isOk() ? Problem.PENDING : ApiException.problemOf(response));
  }

  @Override
  public void onFailure(Throwable cause) {
    endAllWith(ApiException.problemOf(cause));
  }

  private void endAllWith(Problem problem) {
    inTurn(() -> CompletableFuture.completedFuture(rejectAll(problem)));
  }

  private void inTurn(Supplier<CompletableFuture<List<Answer>>> step) {
    checks =
        checks
            .thenComposeAsync(
                _ ->
                    isAbandoned ? CompletableFuture.completedFuture(List.<Answer>of()) : step.get(),
                threads.checker())
            .exceptionally(
                thrown -> {
                  isAbandoned = true;
                  return rejectAll(ApiException.problemOf(thrown));
                })
            .thenAccept(this::deliver);
  }

  private CompletableFuture<List<Answer>> check(byte[] frame) {
    List<Answer> answers = Batch.decodeFrame(frame);
    answersLeft -= answers.size();
    if (answersLeft < 0) {
      throw new MalformedException("there are more answers than deployments");
    }
    return threads
        .epochs()
        .checked(
            attempts.getFirst().peer().line(),
            () -> answers.stream().map(this::verify).toList(),
            threads.checker());
  }

  private Answer verify(Answer answer) {
    if (answer.index() >= attempts.size()) {
      throw new MalformedException("there is an answer for no deployment");
    }
    if (!(answer instanceof Answer.Certified(int index, CertifiedReceipt claim))) {
      return answer;
    }
    return threads
        .verifier()
        .verifiedInEitherForm(claim)
        .filter(attempts.get(index).delivery()::isAnsweredBy)
        .map(proof -> new Answer.Certified(index, proof))
        .orElseThrow(() -> new ApiException(FALSE_RECEIPT));
  }

  private List<Answer> rejectAll(Problem problem) {
    List<Answer> answers = new ArrayList<>(attempts.size());
    for (int index = 0; index < attempts.size(); index++) {
      answers.add(new Answer.Rejected(index, problem));
    }
    return answers;
  }

  private void deliver(List<Answer> answers) {
    threads.onLoop(() -> answers.forEach(this::deliver));
  }

  private void deliver(Answer answer) {
    if (ended.get(answer.index())) {
      return;
    }
    ended.set(answer.index(), !(answer instanceof Answer.Pending));
    Attempt attempt = attempts.get(answer.index());
    switch (answer) {
      case Answer.Pending _ when attempt.kind() == Attempt.Kind.WATCH -> {}
      case Answer.Rejected(_, Problem problem) when attempt.kind() == Attempt.Kind.WATCH -> {
        if (!problem.equals(Problem.PENDING)) {
          attempt.peer().onWatchFailed();
        }
      }
      case Answer.Pending _ -> attempt.delivery().onAdmitted(attempt);
      case Answer.Rejected(_, Problem problem) -> attempt.delivery().onProblem(attempt, problem);
      case Answer.Certified(_, CertifiedReceipt proof) ->
          attempt.delivery().onReceipt(attempt, proof);
    }
  }
}
