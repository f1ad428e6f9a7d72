package tollgate.schema;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.protocol.CertifiedCheckpoint;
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
            "address", proof.address(),
            "height", height(),
            "version", owners.map(Owners::version).orElse(0L),
            "threshold", owners.map(Owners::threshold).orElse(1),
            "name", owners.map(it -> it.name().toText()),
            "owners",
                Json.each(owners.map(Owners::keys).orElse(List.of()), CertifiedOwners::toJson)),
        this::encode);
  }

  private static Object toJson(Owner owner) {
    return Json.object("key", owner.key().toText(), "serial", owner.serial());
  }
}
