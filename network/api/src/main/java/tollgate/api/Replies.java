package tollgate.api;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tollgate.api.http.Draft;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Weight;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.MediaType;
import tollgate.schema.Problem;
import tollgate.validator.Phase;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.history.Gap;

/** What all routes do alike. */
final class Replies {
  static final long WAIT_MS_MAX = 60_000;

  // Of an answer's weight.
  private static final long BINARY_BYTES_PER_MICRO = 400;
  private static final long JSON_BYTES_PER_MICRO = 20;
  private static final long ENCODING_COPIES = 2;

  private Replies() {}

  static long waitMs(Request request) {
    return request.number("waitMs", 0, WAIT_MS_MAX);
  }

  static ReceiptForm form(Request request) {
    return request.find("form", Replies::parseForm).orElse(ReceiptForm.FULL);
  }

  static boolean isRetry(Request request) {
    return request.find("retry", Replies::parseBoolean).orElse(false);
  }

  /** A binary body, or the same bytes from a field of a JSON one. */
  static byte[] bytesIn(Request request, Exchange exchange, String field) {
    byte[] body = exchange.body();
    return request.sendsBinary() ? body : JsonValue.parse(body).get(field).base64();
  }

  /**
   * Answers in the binary encoding to a client that asks for it, and otherwise in JSON. What they
   * are made from must be immutable.
   */
  static void reply(
      Request request,
      Exchange exchange,
      Weight weight,
      UnaryOperator<Encoder> binary,
      Supplier<Object> json) {
    exchange.reply(
        request.wantsBinary()
            ? binary(weight, () -> binary.apply(new Encoder(1024)).toArray())
            : json(weight, json));
  }

  /** Its bytes are made whole, and then sent in pieces. */
  static Draft binary(Weight weight, Supplier<byte[]> bytes) {
    return new Draft(
        MediaType.BINARY,
        new Weight(weight.parts(), ENCODING_COPIES * weight.bytes()),
        1 + weight.bytes() / BINARY_BYTES_PER_MICRO,
        (Draft.Whole) bytes::get);
  }

  static Draft json(Weight weight, Supplier<Object> json) {
    return new Draft(
        MediaType.JSON, weight, jsonMicros(weight), out -> Json.write(json.get(), out));
  }

  static long jsonMicros(Weight weight) {
    return 1 + weight.bytes() / JSON_BYTES_PER_MICRO;
  }

  /** A callback that goes on with what the validator gives, and reports what it withholds. */
  static <T> Consumer<Answer<T>> given(Exchange exchange, Consumer<T> proceed) {
    return exchange.guard(
        answer -> {
          switch (answer) {
            case Answer.Given<T>(T value) -> proceed.accept(value);
            case Answer.Withheld<T>(Unavailable why) -> withhold(exchange, why);
          }
        });
  }

  static void withhold(Exchange exchange, Unavailable why) {
    exchange.fail(problemOf(why, ErrorCode.BUSY));
  }

  static Problem problemOf(Unavailable why, ErrorCode otherwise) {
    ErrorCode code =
        switch (why.reason()) {
          case BEHIND, STALE -> ErrorCode.NOT_READY;
          case PROGRAM_NEEDED -> ErrorCode.NEEDS_PROGRAM;
          case HEIGHT_GONE -> ErrorCode.EXPIRED;
          default -> otherwise;
        };
    return new Problem(code, why.code(), why.message());
  }

  static Problem notReady(Phase phase) {
    return new Problem(ErrorCode.NOT_READY, Json.word(phase), phase.meaning());
  }

  static Problem pruned(Gap gap) {
    if (gap.fromHeight() == 0) {
      return new Problem(
          ErrorCode.PRUNED,
          "this validator keeps heights from "
              + (gap.toHeight() + 1)
              + " on; ask one that archives");
    }
    return new Problem(
        ErrorCode.PRUNED,
        Problem.GAP,
        "this validator lacks heights %1$d to %2$d. Older ones go on from cursor %1$d.0, and newer ones from %2$d"
            .formatted(gap.fromHeight(), gap.toHeight()));
  }

  static boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new MalformedException("it must be true or false");
    };
  }

  private static ReceiptForm parseForm(String text) {
    return switch (text) {
      case "full" -> ReceiptForm.FULL;
      case "short" -> ReceiptForm.SHORT;
      default -> throw new MalformedException("it must be full or short");
    };
  }
}
