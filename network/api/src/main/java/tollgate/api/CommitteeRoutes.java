package tollgate.api;

import java.util.List;
import java.util.Optional;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.MalformedException;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.schema.ErrorCode;
import tollgate.schema.HandoverList;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;
import tollgate.validator.Post;
import tollgate.validator.Validator;

/** Takes changes of committee, and shows the handovers. Those are served in every phase. */
final class CommitteeRoutes {
  private static final int PAGE_HANDOVERS_MAX = 16;
  static final long SEAT_BYTES = 512;

  /** A change is mostly signatures, each of which is verified. */
  private static final long CHECK_MICROS_PER_BYTE = 1;

  private final ValidatorProxy validator;

  CommitteeRoutes(ValidatorProxy validator) {
    this.validator = validator;
  }

  void addTo(Router router) {
    router.get("/v1/handovers", this::handovers).post("/v1/committee-changes", this::propose);
  }

  private void handovers(Request request, Exchange exchange) {
    long after = request.number("afterEpoch", 0, Long.MAX_VALUE);
    validator.<List<Handover>>ask(
        exchange,
        (it, reply) -> reply.accept(it.handovers()),
        exchange.guard(
            all -> {
              List<Handover> page =
                  all.stream()
                      .filter(handover -> handover.next().epoch() > after)
                      .limit(PAGE_HANDOVERS_MAX)
                      .toList();
              long seats = page.stream().mapToLong(it -> it.next().seats().size()).sum();
              Replies.reply(
                  request,
                  exchange,
                  Weight.of(SEAT_BYTES * seats, SEAT_BYTES * seats),
                  out -> out.list(page, Handover::encode),
                  () -> Json.object("handovers", HandoverList.toJson(page)));
            }));
  }

  private void propose(Request request, Exchange exchange) {
    // Junk is refused here. The rest waits as bytes, which are counted.
    changeIn(request, exchange);
    long micros = exchange.body().length * CHECK_MICROS_PER_BYTE;
    exchange.afterPayingForChecks(micros, () -> checkAndOffer(request, exchange));
  }

  private static ApprovedChange changeIn(Request request, Exchange exchange) {
    return ApprovedChange.fromPayload(Replies.bytesIn(request, exchange, "change"));
  }

  private void checkAndOffer(Request request, Exchange exchange) {
    ApprovedChange change = changeIn(request, exchange);
    Post post = validator.post();
    Lineup next = change.verified(post.committee(), post.handovers());
    NetworkFile.seatsOf(next);
    validator.network().checkRoomFor(next);
    validator.<Optional<Problem>>ask(
        exchange,
        (it, reply) -> reply.accept(offer(change, next, it)),
        exchange.guard(
            problem ->
                problem.ifPresentOrElse(
                    exchange::fail, () -> exchange.replyJson(Json.object("epoch", next.epoch())))));
  }

  private static Optional<Problem> offer(ApprovedChange change, Lineup next, Validator validator) {
    if (validator.isFollower()) {
      return Optional.of(
          new Problem(ErrorCode.BAD_REQUEST, "this is a follower; send a change to a validator"));
    }
    if (validator.phase().whyClosed().isPresent()) {
      return Optional.of(new Problem(ErrorCode.NOT_READY, validator.phase().meaning()));
    }
    if (next.epoch() <= validator.committee().domain().epoch()) {
      return Optional.of(
          new Problem(ErrorCode.BAD_REQUEST, "epoch " + next.epoch() + " has just begun"));
    }
    try {
      validator.succession().propose(change);
      return Optional.empty();
    } catch (MalformedException refused) {
      return Optional.of(new Problem(ErrorCode.BAD_REQUEST, String.valueOf(refused.getMessage())));
    }
  }
}
