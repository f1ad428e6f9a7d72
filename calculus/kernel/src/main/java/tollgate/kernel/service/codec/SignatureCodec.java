package tollgate.kernel.service.codec;

import static tollgate.kernel.Limits.LABEL_BYTES_MAX;
import static tollgate.kernel.Limits.VALUE_BYTES_MAX;
import static tollgate.kernel.service.ServiceLimits.TYPE_NODES_MAX;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Type;

/** The encoding of signatures and of their types and costs. */
public final class SignatureCodec {
  private static final Type.Kind[] KINDS = Type.Kind.values();

  private SignatureCodec() {}

  public static void write(Signature signature, Encoder out) {
    out.text(signature.name()).bool(signature.isPublic()).bool(signature.isView());
    write(signature.result(), out.list(signature.parameters(), SignatureCodec::write));
    write(signature.cost(), out);
  }

  /** Every node has a kind, a bound and parts. Three bytes pay for making it, and fewer did not. */
  public static void write(Type type, Encoder out) {
    out.tag(type.kind()).nat(type.bound()).list(type.parts(), SignatureCodec::write);
  }

  static void write(Field field, Encoder out) {
    write(field.type(), out.text(field.name()));
  }

  static void write(Cost cost, Encoder out) {
    out.nat(cost.steps()).nat(cost.room()).nat(cost.work());
  }

  public static Signature read(Decoder in) {
    return new Signature(
        in.text(LABEL_BYTES_MAX),
        in.bool(),
        in.bool(),
        in.list(Limits.ARITY_MAX, SignatureCodec::readField),
        readType(in),
        readCost(in));
  }

  static Field readField(Decoder in) {
    return new Field(in.text(LABEL_BYTES_MAX), readType(in));
  }

  static Cost readCost(Decoder in) {
    return new Cost(in.nat(), in.nat(), in.nat());
  }

  public static Type readType(Decoder in) {
    return readType(in, TYPE_NODES_MAX);
  }

  private static Type readType(Decoder in, int nodesMax) {
    if (nodesMax == 0) {
      throw new MalformedException("a type has over " + TYPE_NODES_MAX + " parts");
    }
    Type.Kind kind = in.tag(KINDS);
    int bound = in.natUpTo(VALUE_BYTES_MAX);
    int parts = in.count(TYPE_NODES_MAX);
    Type type =
        switch (kind) {
          case INT -> Type.INT;
          case NAT -> Type.NAT;
          case WIDE -> Type.WIDE;
          case BOOL -> Type.BOOL;
          case ADDRESS -> Type.ADDRESS;
          case ASSET -> Type.ASSET;
          case TEXT -> Type.text(bound);
          case BYTES -> Type.bytes(bound);
          case STACK -> Type.stack(bound);
          case LIST -> Type.list(readType(in, nodesMax - 1), bound);
          case TUPLE -> parts == 0 ? Type.UNIT : readTuple(in, parts, nodesMax - 1);
        };
    if (type.bound() != bound || type.parts().size() != parts) {
      throw new MalformedException("a type has the wrong bound or parts for its kind");
    }
    return type;
  }

  private static Type readTuple(Decoder in, int count, int nodesMax) {
    Type[] fields = new Type[count];
    for (int i = 0, nodesLeft = nodesMax; i < count; i++) {
      fields[i] = readType(in, nodesLeft);
      nodesLeft -= fields[i].nodes();
    }
    return Type.tuple(fields);
  }
}
