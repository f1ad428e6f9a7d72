package tollgate.client;

import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.client.http.Response;
import tollgate.codec.MalformedException;
import tollgate.schema.ErrorCode;
import tollgate.schema.JsonValue;
import tollgate.schema.Problem;

/** A read that brought no answer that could be believed. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Problem problem;
  private final transient @Nullable Place endOfLack;

  public ApiException(Problem problem) {
    this(problem, null);
  }

  /** For a page that a validator has pruned: where it has receipts again. */
  ApiException(Problem problem, @Nullable Place endOfLack) {
    super(problem.message(), null, false, false);
    this.problem = problem;
    this.endOfLack = endOfLack;
  }

  static Optional<Place> endOfLackIn(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return Optional.ofNullable(cause instanceof ApiException e ? e.endOfLack : null);
  }

  /** The problem behind whatever failed one of this library's futures. */
  public static Problem problemOf(Throwable thrown) {
    return switch (thrown) {
      case ApiException e -> e.problem;
      case CompletionException e when e.getCause() != null -> problemOf(e.getCause());
      case MalformedException e ->
          new Problem(ErrorCode.FALSE_ANSWER, "the answer does not decode: " + e.getMessage());
      default -> unreachable(thrown);
    };
  }

  /** What is wrong with a certificate is said only by the innermost cause. */
  private static Problem unreachable(Throwable thrown) {
    List<Throwable> causes = Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).toList();
    if (causes.stream().noneMatch(CertificateException.class::isInstance)) {
      return new Problem(ErrorCode.UNREACHABLE, String.valueOf(thrown.getMessage()));
    }
    boolean isExpired = causes.getLast() instanceof CertificateExpiredException;
    String reason = isExpired ? "certificate-expired" : "bad-certificate";
    String message =
        "its certificate %s: %s"
            .formatted(isExpired ? "has expired" : "is refused", causes.getLast().getMessage());
    return new Problem(ErrorCode.UNREACHABLE, reason, message);
  }

  /** The problem that an unsuccessful response reports. */
  public static Problem problemOf(Response response) {
    try {
      return Problem.fromJson(JsonValue.parse(response.body().array()));
    } catch (MalformedException e) {
      return new Problem(ErrorCode.UNREACHABLE, "HTTP status " + response.status());
    }
  }
}
