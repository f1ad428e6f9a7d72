package tollgate.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;
import tollgate.validator.Phase;
import tollgate.validator.Trail;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.history.Coverage;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.Gap;

/** Reads what has been certified: receipts by id, checkpoints, and whole cuts. */
final class ReceiptRoutes {
  private static final int CUTS_USUAL = 20;
  static final long LOOKUP_MICROS = 100;
  private static final long PAGE_MICROS = 5_000;

  private final ValidatorProxy validator;
  private final Watchers watchers;
  private final RunReplies runs;

  ReceiptRoutes(ValidatorProxy validator, Watchers watchers) {
    this.validator = validator;
    this.watchers = watchers;
    this.runs = new RunReplies(validator);
  }

  void addTo(Router router) {
    router
        .get("/v1/deployments/{id}", this::deployment)
        .get("/v1/checkpoints/{height}", this::checkpoint)
        .get("/v1/cuts", this::cuts);
  }

  private void deployment(Request request, Exchange exchange) {
    Hash id = request.hash("id");
    long waitMs = Replies.waitMs(request);
    Consumer<Trail> reply = trail -> replyWith(trail, request, exchange);
    find(
        id,
        exchange,
        trail -> {
          if (waitMs == 0 || trail.hasFinal()) {
            reply.accept(trail);
            return;
          }
          awaitFinal(id, waitMs, request, exchange, () -> find(id, exchange, reply));
        });
  }

  /** Exactly one of the receipt and {@code otherwise} answers. */
  private void awaitFinal(
      Hash id, long waitMs, Request request, Exchange exchange, Runnable otherwise) {
    Consumer<CertifiedReceipt> onFinal =
        proof -> {
          exchange.cancelTimer();
          runs.reply(proof, RunReplies.FollowUps.NONE, request, exchange);
        };
    Waits wait =
        validator.newWaits(
            new Waits.Recipient() {
              @Override
              public void onReceipt(int index, CertifiedReceipt proof) {
                exchange.guard(onFinal).accept(proof);
              }

              @Override
              public void onWithdrawn(int index, Unavailable why) {
                exchange.setTimer(0, otherwise);
              }
            });
    validator.await(id, wait);
    exchange.onFinish(wait::cancel);
    exchange.setTimer(
        waitMs,
        () -> {
          wait.cancel();
          otherwise.run();
        });
  }

  private void find(Hash id, Exchange exchange, Consumer<Trail> then) {
    exchange.afterPaying(
        LOOKUP_MICROS,
        () ->
            validator.lookUp(
                exchange, (kept, reply) -> kept.find(id, reply), Replies.given(exchange, then)));
  }

  private void replyWith(Trail trail, Request request, Exchange exchange) {
    List<CertifiedReceipt> receipts = trail.receipts();
    if (trail.followUps() == Trail.FollowUps.AWAITED && !request.wantsBinary()) {
      exchange.fail(Replies.notReady(Phase.FILLING));
    } else if (!receipts.isEmpty()) {
      var followUps =
          new RunReplies.FollowUps(
              receipts.subList(1, receipts.size()), trail.followUps() != Trail.FollowUps.ALL);
      runs.reply(receipts.getFirst(), followUps, request, exchange);
    } else if (trail.isPending()) {
      exchange.fail(Problem.PENDING);
    } else {
      exchange.fail(unknown(validator.status().history()));
    }
  }

  private void checkpoint(Request request, Exchange exchange) {
    ValidatorStatus status = validator.status();
    Phase phase = validator.phase();
    boolean isLatest = request.get("height", "latest"::equals);
    if (isLatest && phase != Phase.READY) {
      // Any checkpoint stays true, but to call it the latest is to speak for the present.
      exchange.fail(Replies.notReady(phase));
      return;
    }
    long height =
        isLatest
            ? status.height()
            : request.get("height", text -> Request.parseNumber(text, Long.MAX_VALUE));
    Consumer<CertifiedCheckpoint> reply =
        proof ->
            Replies.reply(
                request, exchange, Weights.of(proof), proof::encode, () -> Shapes.of(proof));
    onceReached(height, exchange, LOOKUP_MICROS, () -> certify(height, exchange, reply));
  }

  private void certify(long height, Exchange exchange, Consumer<CertifiedCheckpoint> then) {
    Consumer<Optional<CertifiedCheckpoint>> onFound =
        found -> found.ifPresentOrElse(then, () -> exchange.fail(lacking(height)));
    validator.lookUp(
        exchange,
        (kept, reply) -> kept.checkpoint(height, reply),
        Replies.given(exchange, onFound));
  }

  private void cuts(Request request, Exchange exchange) {
    long from = request.get("from", text -> Request.parseNumber(text, Long.MAX_VALUE));
    int limit = (int) request.number("limit", CUTS_USUAL, Cuts.HEIGHTS_MAX);
    if (from == 0 || limit == 0) {
      throw new MalformedException("from and limit are at least 1");
    }
    Consumer<List<CutRecord>> onFound =
        records -> {
          if (records.isEmpty() || records.getFirst().height() != from) {
            exchange.fail(lacking(from));
          } else {
            reply(records, request, exchange);
          }
        };
    onceReached(
        from,
        exchange,
        PAGE_MICROS,
        () ->
            validator.lookUp(
                exchange,
                (kept, reply) -> kept.cuts(from, limit, reply),
                Replies.given(exchange, onFound)));
  }

  private void reply(List<CutRecord> records, Request request, Exchange exchange) {
    Runnable release = exchange.hold(weigh(records));
    certify(
        records.getLast().height(),
        exchange,
        top -> {
          release.run();
          reply(records, top, request, exchange);
        });
  }

  /** No other request has these, since each reads its own from the disk. */
  private static Weight weigh(List<CutRecord> records) {
    Weight all =
        Weight.sum(
            records.stream().flatMap(it -> it.receipts().stream()).map(Weights::of).toList());
    return Weight.of(all.bytes(), all.scratchBytes());
  }

  private static void reply(
      List<CutRecord> records, CertifiedCheckpoint top, Request request, Exchange exchange) {
    List<Checkpoint> chain = new ArrayList<>();
    records.forEach(each -> chain.add(each.previous()));
    chain.addAll(top.chain());
    Cuts cuts =
        new Cuts(
            records.stream().map(CutRecord::receipts).toList(),
            new CertifiedCheckpoint(chain, top.votes()));
    Replies.reply(
        request,
        exchange,
        Weight.sum(List.of(weigh(records), Weights.of(cuts.certified()))),
        cuts::encode,
        () ->
            Json.object(
                "cuts", Json.each(records, ReceiptRoutes::toJson),
                "nextHeight", cuts.nextHeight()));
  }

  private static Object toJson(CutRecord record) {
    return Json.object(
        "checkpoint", Shapes.of(record.checkpoint()),
        "receipts", Json.each(record.receipts(), Shapes::of));
  }

  private void onceReached(long height, Exchange exchange, long costMicros, Runnable read) {
    watchers.onceReached(exchange, height, () -> exchange.afterPaying(costMicros, read));
  }

  /** A height that lies under a gap is lacking too if its certificate is in that gap. */
  private Problem lacking(long height) {
    Coverage kept = validator.status().history();
    return kept.gapAt(height)
        .or(
            () ->
                kept.gaps().stream()
                    .filter(gap -> gap.fromHeight() > height)
                    .findFirst()
                    .map(gap -> new Gap(height, gap.toHeight())))
        .map(Replies::pruned)
        .orElseGet(
            () ->
                new Problem(
                    ErrorCode.BEHIND, "this validator has yet to certify height " + height));
  }

  private static Problem unknown(Coverage kept) {
    if (kept.isWhole()) {
      return new Problem(
          ErrorCode.UNKNOWN, "this validator has every receipt so far, and none with that id");
    }
    return new Problem(
        ErrorCode.UNKNOWN,
        Problem.MAYBE_PRUNED,
        "this validator has no receipt with that id, but has every receipt only from height "
            + kept.newest().low()
            + " on. An older one needs an archive");
  }
}
