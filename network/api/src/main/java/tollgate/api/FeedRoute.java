package tollgate.api;

import java.util.List;
import tollgate.api.http.Exchange;
import tollgate.api.http.Router;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.schema.BaseUrl;
import tollgate.schema.ErrorCode;
import tollgate.schema.MediaType;
import tollgate.validator.peers.Guest;

/** Carries a follower's requests to the validator, which bounds what they may cost. */
final class FeedRoute {
  private static final int REQUEST_BYTES_MAX = 256;

  private FeedRoute() {}

  /** {@code listed} has each listed follower's {@code NAME:PASSWORD}. */
  static void addTo(Router router, ValidatorProxy validator, List<String> listed) {
    List<Hash> known = listed.stream().map(BaseUrl::authorization).map(FeedRoute::digest).toList();
    router.post(
        "/v1/feed",
        (request, exchange) -> {
          boolean isListed =
              request
                  .header("Authorization")
                  .map(FeedRoute::digest)
                  .filter(known::contains)
                  .isPresent();
          serve(validator, isListed ? Guest.LISTED : Guest.STRANGER, exchange.asFeed(isListed));
        });
  }

  /** So that the time which a comparison takes tells nothing of a password. */
  private static Hash digest(String authorization) {
    return Encoder.hashOf(out -> out.text(authorization));
  }

  private static void serve(ValidatorProxy validator, Guest guest, Exchange exchange) {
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
                guest,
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
