package tollgate.client;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tollgate.client.http.Transport;
import tollgate.protocol.ReceiptForm;

/**
 * How long a client waits for what, and whom it uses.
 *
 * @param silenceMs a validator that has said nothing for this long is passed over, and sooner once
 *     the client has seen how long validators take
 * @param hedgeMs a deployment that has no receipt after this long also goes to a second validator,
 *     and to a third after twice as long again. The first copy too may go sooner
 * @param patienceMs after this long, a read fails, and a deployment's fate is reported as unknown
 * @param rebuffsMax the same, once it has been turned away this often for a fault of its own, such
 *     as an empty purse
 * @param authorities a PEM file of the certificate authorities to trust, in place of the system's
 * @param only the indexes of the validators that may be used; all if it is empty
 * @param idleMs how long an idle connection is kept for the next request, up to a minute
 * @param form of the proof that ends a submission. The short form does not wait for the farthest
 *     votes, but only a third of the validators vouch for its result: see
 *     journal/short-receipts.md. Every read takes only the full form
 * @param followers their APIs. They are asked first for all that has a proof, and bear out nothing
 * @param onlyFollowers whether to ask no one else. A follower's word then stands for what has no
 *     proof, such as a view or that a history is whole, but never for the fate of a deployment
 */
public record Options(
    long silenceMs,
    long hedgeMs,
    long patienceMs,
    int rebuffsMax,
    Optional<Path> authorities,
    List<Integer> only,
    long idleMs,
    ReceiptForm form,
    List<URI> followers,
    boolean onlyFollowers) {
  /** Nearly 25 days. A longer time counts as this, so that no sum of times overflows. */
  private static final long TIME_MS_MAX = Integer.MAX_VALUE;

  public static final Options DEFAULT =
      new Options(
          700,
          1200,
          30_000,
          Integer.MAX_VALUE,
          Optional.empty(),
          List.of(),
          Transport.IDLE_MS_MAX,
          ReceiptForm.FULL,
          List.of(),
          false);

  public Options {
    if (silenceMs < 0 || hedgeMs < 0 || patienceMs < 0) {
      throw new IllegalArgumentException("a client's times are 0 ms or more");
    }
    if (onlyFollowers && followers.isEmpty()) {
      throw new IllegalArgumentException("a client that asks only followers needs some");
    }
    silenceMs = Math.min(silenceMs, TIME_MS_MAX);
    hedgeMs = Math.min(hedgeMs, TIME_MS_MAX);
    patienceMs = Math.min(patienceMs, TIME_MS_MAX);
  }

  public Options withSilenceMs(long value) {
    return new Options(
        value,
        hedgeMs,
        patienceMs,
        rebuffsMax,
        authorities,
        only,
        idleMs,
        form,
        followers,
        onlyFollowers);
  }

  public Options withHedgeMs(long value) {
    return new Options(
        silenceMs,
        value,
        patienceMs,
        rebuffsMax,
        authorities,
        only,
        idleMs,
        form,
        followers,
        onlyFollowers);
  }

  public Options withPatienceMs(long value) {
    return new Options(
        silenceMs,
        hedgeMs,
        value,
        rebuffsMax,
        authorities,
        only,
        idleMs,
        form,
        followers,
        onlyFollowers);
  }

  public Options withRebuffsMax(int value) {
    return new Options(
        silenceMs,
        hedgeMs,
        patienceMs,
        value,
        authorities,
        only,
        idleMs,
        form,
        followers,
        onlyFollowers);
  }

  public Options withAuthorities(Path value) {
    return new Options(
        silenceMs,
        hedgeMs,
        patienceMs,
        rebuffsMax,
        Optional.of(value),
        only,
        idleMs,
        form,
        followers,
        onlyFollowers);
  }

  public Options withOnly(List<Integer> value) {
    return new Options(
        silenceMs,
        hedgeMs,
        patienceMs,
        rebuffsMax,
        authorities,
        List.copyOf(value),
        idleMs,
        form,
        followers,
        onlyFollowers);
  }

  public Options withIdleMs(long value) {
    return new Options(
        silenceMs,
        hedgeMs,
        patienceMs,
        rebuffsMax,
        authorities,
        only,
        value,
        form,
        followers,
        onlyFollowers);
  }

  public Options withFollowers(List<URI> value) {
    return new Options(
        silenceMs,
        hedgeMs,
        patienceMs,
        rebuffsMax,
        authorities,
        only,
        idleMs,
        form,
        List.copyOf(value),
        onlyFollowers);
  }

  public Options withOnlyFollowers() {
    return new Options(
        silenceMs,
        hedgeMs,
        patienceMs,
        rebuffsMax,
        authorities,
        only,
        idleMs,
        form,
        followers,
        true);
  }

  public Options withForm(ReceiptForm value) {
    return new Options(
        silenceMs,
        hedgeMs,
        patienceMs,
        rebuffsMax,
        authorities,
        only,
        idleMs,
        value,
        followers,
        onlyFollowers);
  }
}
