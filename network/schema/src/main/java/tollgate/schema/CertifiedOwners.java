package tollgate.schema;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.kernel.service.SignerRecord;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Guardians;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.OwnersProof;

/** Who signs for an address at one height. */
public record CertifiedOwners(OwnersProof proof, CertifiedCheckpoint certified) {
  /** Before these rules every key signs for itself, and a validator may not know the question. */
  public static final int FIRST_RULES = 8;

  private static final int VERSION = 1;

  public static CertifiedOwners decode(Decoder in) {
    in.version(VERSION, "the list of owners");
    return new CertifiedOwners(OwnersProof.decode(in), CertifiedCheckpoint.decode(in));
  }

  public Encoder encode(Encoder out) {
    return certified.encode(proof.encode(out.u8(VERSION)));
  }

  /** Absent if the address still has its first key. */
  public Optional<Owners> owners() {
    return proof.owners();
  }

  public long height() {
    return certified.checkpoint().height();
  }

  public Map<String, @Nullable Object> toJson() {
    Optional<Owners> owners = owners();
    return Shapes.withProof(
        Json.object(
            "address",
            proof.address(),
            "height",
            height(),
            "version",
            owners.map(Owners::version).orElse(0L),
            "threshold",
            owners.map(Owners::threshold).orElse(1),
            "name",
            owners.map(it -> it.name().toText()),
            "owners",
            Json.each(owners.map(Owners::keys).orElse(List.of()), CertifiedOwners::toJson),
            "limited",
            Json.each(owners.map(Owners::limited).orElse(List.of()), this::withUse),
            "guardians",
            owners.flatMap(Owners::guardians).map(CertifiedOwners::toJson),
            "recovery",
            proof
                .recovery()
                .map(
                    it ->
                        Json.object(
                            "fromMs",
                            it.fromMs(),
                            "threshold",
                            it.next().threshold(),
                            "owners",
                            Json.each(it.next().keys(), CertifiedOwners::toJson)))),
        this::encode);
  }

  /** What is left of a limited key's allowance, as of this height's time. */
  public long left(LimitedKey key, Hash asset) {
    return key.left(asset, SignerRecord.of(proof.record().array()), timeMs());
  }

  public long timeMs() {
    return certified.checkpoint().timeMs();
  }

  private Object withUse(LimitedKey key) {
    Map<String, @Nullable Object> json = toJson(key);
    json.put("hasExpired", timeMs() > key.limits().untilMs());
    json.put(
        "allowances",
        Json.each(
            key.limits().allowances(),
            it ->
                Json.object(
                    "asset",
                    it.asset(),
                    "amount",
                    Long.toString(it.amount()),
                    "left",
                    Long.toString(left(key, it.asset())))));
    return json;
  }

  /** Amounts are text, since they may pass 53 bits. */
  public static Map<String, @Nullable Object> toJson(LimitedKey key) {
    KeyLimits limits = key.limits();
    return Json.object(
        "key",
        key.holder().key().toText(),
        "serial",
        key.holder().serial(),
        "untilMs",
        limits.untilMs(),
        "periodMs",
        limits.periodMs(),
        "allowances",
        Json.each(
            limits.allowances(),
            it -> Json.object("asset", it.asset(), "amount", Long.toString(it.amount()))),
        "paysAnyone",
        limits.paysAnyone(),
        "payees",
        limits.payees(),
        "methods",
        Json.each(limits.methods(), it -> Json.object("service", it.service(), "name", it.name())));
  }

  public static Object toJson(Guardians guardians) {
    return Json.object(
        "serial",
        guardians.serial(),
        "threshold",
        guardians.threshold(),
        "delayMs",
        guardians.delayMs(),
        "keys",
        Json.each(guardians.keys(), PublicKey::toText));
  }

  private static Object toJson(Owner owner) {
    return Json.object("key", owner.key().toText(), "serial", owner.serial());
  }
}
