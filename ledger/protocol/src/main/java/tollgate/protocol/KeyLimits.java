package tollgate.protocol;

import java.nio.charset.StandardCharsets;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Service;

/**
 * What a limited key may do. What is not listed is not allowed.
 *
 * @param untilMs the last cut time at which it signs
 * @param periodMs allowances start again at each multiple of this, in cut time since 1970
 * @param allowances that of the token covers fuel and deposits too
 */
public record KeyLimits(
    long untilMs,
    long periodMs,
    List<Allowance> allowances,
    boolean paysAnyone,
    List<Hash> payees,
    List<Method> methods) {
  /** The assets that one limited key may spend. */
  public static final int ALLOWANCES_MAX = 8;

  /** The payees of a limited key, and likewise its methods. */
  public static final int ENTRIES_MAX = 64;

  private static final int NAME_BYTES_MAX = 128;
  private static final long TIME_MS_MAX = 1L << 52;

  /** The merge's sums stop at the largest number, which nothing may fit. */
  private static final long AMOUNT_MAX = 1L << 62;

  /** {@link Movements#TOKEN} stands for the token. */
  public record Allowance(Hash asset, long amount) {
    public Allowance {
      Require.that(amount > 0 && amount <= AMOUNT_MAX, "an allowance is from 1 to 2^62");
    }
  }

  /** A method of the service that one deployment has published. */
  public record Method(Hash service, String name) {
    public Method {
      Require.that(!name.equals(Service.UPGRADE), "a limited key cannot upgrade a service");
      Require.that(
          name.getBytes(StandardCharsets.UTF_8).length <= NAME_BYTES_MAX,
          "a method's name is too long");
    }
  }

  public KeyLimits {
    allowances = List.copyOf(allowances);
    payees = List.copyOf(payees);
    methods = List.copyOf(methods);
    Require.that(
        untilMs >= 0 && untilMs <= TIME_MS_MAX && periodMs > 0 && periodMs <= TIME_MS_MAX,
        "a limited key's expiry and period are times in milliseconds");
    Require.count(allowances, 0, ALLOWANCES_MAX, "allowances of a key");
    Require.count(payees, 0, paysAnyone ? 0 : ENTRIES_MAX, "payees of this key");
    Require.count(methods, 0, ENTRIES_MAX, "methods of a key");
    Require.that(
        allowances.stream().map(Allowance::asset).distinct().count() == allowances.size(),
        "a key has one allowance for an asset");
  }

  static KeyLimits decode(Decoder in) {
    return new KeyLimits(
        in.nat(),
        in.nat(),
        in.list(ALLOWANCES_MAX, _ -> new Allowance(in.hash(), in.nat())),
        in.bool(),
        in.list(ENTRIES_MAX, Decoder::hash),
        in.list(ENTRIES_MAX, _ -> new Method(in.hash(), in.text(NAME_BYTES_MAX))));
  }

  Encoder encode(Encoder out) {
    return out.nat(untilMs)
        .nat(periodMs)
        .list(allowances, (it, _) -> out.hash(it.asset()).nat(it.amount()))
        .bool(paysAnyone)
        .list(payees, (it, _) -> out.hash(it))
        .list(methods, (it, _) -> out.hash(it.service()).text(it.name()));
  }

  public long allowanceOf(Hash asset) {
    return allowances.stream()
        .filter(it -> it.asset().equals(asset))
        .mapToLong(Allowance::amount)
        .sum();
  }
}
