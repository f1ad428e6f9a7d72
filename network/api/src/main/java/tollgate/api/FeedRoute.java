package tollgate.api;

import tollgate.api.http.Exchange;
import tollgate.api.http.Router;
import tollgate.codec.MalformedException;
import tollgate.schema.ErrorCode;
import tollgate.schema.MediaType;

/** Carries a follower's requests to the validator, which bounds what they may cost. */
final class FeedRoute {
  private static final int REQUEST_BYTES_MAX = 256;

  private FeedRoute() {}

  static void addTo(Router router, ValidatorProxy validator) {
    router.post("/v1/feed", (_, exchange) -> serve(validator, exchange.asFeed()));
  }

  private static void serve(ValidatorProxy validator, Exchange exchange) {
    byte[] frame = exchange.body();
    if (frame.length > REQUEST_BYTES_MAX) {
      throw new MalformedException(
          "a follower's request has at most " + REQUEST_BYTES_MAX + " bytes");
    }
    validator.<Runnable>ask(
        exchange,
        (it, then) -> {
          try {
            it.serveFollower(
                frame,
                reply ->
                    then.accept(
                        () -> exchange.replyOk(MediaType.BINARY, reply.orElse(new byte[0]))));
          } catch (MalformedException bad) {
            then.accept(
                () -> exchange.fail(ErrorCode.BAD_REQUEST, String.valueOf(bad.getMessage())));
          }
        },
        Runnable::run);
  }
}
