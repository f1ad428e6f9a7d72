package tollgate.runtime.asset;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Service;

/**
 * One asset, and how much there is of it.
 *
 * @param issuer the id of its service, which is published under {@code publisher} and {@code label}
 * @param issuerAddress that service's {@code self()}
 * @param supply all that was minted, less all that was burnt
 * @param balances the sum of its accounts' balances
 * @param held the rest, which is in services
 */
public record Issue(
    Service.Asset asset,
    Hash issuer,
    Hash issuerAddress,
    Hash publisher,
    String label,
    long supply,
    long balances,
    long held) {
  public Hash id() {
    return asset.idIn(issuer);
  }

  static Issue decode(Decoder in) {
    return new Issue(
        new Service.Asset(in.text(Limits.LABEL_BYTES_MAX), in.bool()),
        in.hash(),
        in.hash(),
        in.hash(),
        in.text(Limits.LABEL_BYTES_MAX),
        in.nat(),
        in.nat(),
        in.nat());
  }

  byte[] toBytes() {
    Encoder out = new Encoder(256).text(asset.name()).bool(asset.isFreezable());
    out.hash(issuer).hash(issuerAddress).hash(publisher).text(label);
    return out.nat(supply).nat(balances).nat(held).toArray();
  }

  Issue plus(long minted, long moreBalances, long moreHeld) {
    return new Issue(
        asset,
        issuer,
        issuerAddress,
        publisher,
        label,
        supply + minted,
        balances + moreBalances,
        held + moreHeld);
  }
}
