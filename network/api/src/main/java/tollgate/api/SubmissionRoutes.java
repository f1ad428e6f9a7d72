package tollgate.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import tollgate.api.Submissions.Reports;
import tollgate.api.http.Draft;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.CertifiedReceipt;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.MediaType;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;
import tollgate.validator.answer.Unavailable;

/** Takes deployments, one or many, and answers in the form that was asked for. */
final class SubmissionRoutes {
  private static final int ACCEPTED = 202;

  private final ValidatorProxy validator;
  private final Submissions submissions;
  private final RunReplies runs;

  SubmissionRoutes(ValidatorProxy validator, Executor loop) {
    this.validator = validator;
    this.submissions = new Submissions(validator, loop);
    this.runs = new RunReplies(validator);
  }

  void addTo(Router router) {
    router
        .post("/v1/deployments", this::submitOne)
        .post("/v1/batches", this::submitMany)
        .post("/v1/receipts", this::awaitMany);
  }

  private void submitOne(Request request, Exchange exchange) {
    submissions.start(
        request,
        exchange,
        List.of(Replies.bytesIn(request, exchange, "deployment")),
        Reports.AT_THE_END,
        progress -> replyWith(progress.answers().getFirst(), progress, request, exchange));
  }

  private void submitMany(Request request, Exchange exchange) {
    Optional<Unavailable> refusal = validator.whyNoRetries();
    if (Replies.isRetry(request) && refusal.isPresent()) {
      exchange.fail(Replies.problemOf(refusal.get(), ErrorCode.NOT_ADMITTED));
      return;
    }
    byte[] body = exchange.body();
    List<byte[]> deployments =
        request.sendsBinary()
            ? Batch.decodeRequest(body)
            : JsonValue.parse(body).get("deployments").list(JsonValue::base64);
    if (deployments.isEmpty() || deployments.size() > Batch.DEPLOYMENTS_MAX) {
      throw new MalformedException("a batch has 1 to " + Batch.DEPLOYMENTS_MAX + " deployments");
    }
    if (request.wantsBinary()) {
      submissions.start(
          request, exchange, deployments, Reports.AS_THEY_COME, it -> stream(it, exchange));
    } else {
      submissions.start(
          request, exchange, deployments, Reports.AT_THE_END, it -> replyWithAll(it, exchange));
    }
  }

  private void awaitMany(Request request, Exchange exchange) {
    if (!request.sendsBinary()) {
      throw new MalformedException("this path takes only " + MediaType.BINARY);
    }
    submissions.await(
        request, exchange, Batch.decodeIds(exchange.body()), it -> stream(it, exchange));
  }

  private static void replyWithAll(Submissions.Progress progress, Exchange exchange) {
    List<?> answers = Json.each(progress.answers(), answer -> toJson(answer, progress));
    exchange.reply(Replies.json(progress.weight(), () -> Json.object("answers", answers)));
  }

  private static void stream(Submissions.Progress progress, Exchange exchange) {
    Draft frame = Replies.binary(progress.weight(), progress::toFrame);
    if (progress.isOver()) {
      exchange.end(frame);
    } else {
      exchange.send(frame, progress.next());
    }
  }

  private void replyWith(
      Answer answer, Submissions.Progress progress, Request request, Exchange exchange) {
    switch (answer) {
      case Answer.Rejected(_, Problem problem) -> exchange.fail(problem);
      case Answer.Certified(_, CertifiedReceipt receipt) ->
          runs.reply(receipt, RunReplies.FollowUps.NONE, request, exchange);
      case Answer.Pending _ ->
          exchange.reply(ACCEPTED, MediaType.JSON, Json.toBytes(toJson(answer, progress)));
    }
  }

  private static Object toJson(Answer answer, Submissions.Progress progress) {
    return switch (answer) {
      case Answer.Rejected(_, Problem problem) -> problem.toJson();
      case Answer.Certified(_, CertifiedReceipt receipt) -> Shapes.of(receipt);
      case Answer.Pending(int index) -> pending(progress.ids().get(index));
    };
  }

  private static Object pending(Hash id) {
    return Json.object("id", id, "status", "pending");
  }
}
