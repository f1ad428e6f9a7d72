package tollgate.kernel.service.check;

import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.check.Refused;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;

/** The types, effects and prices of primitives. */
final class PrimitiveRules {
  private static final Type ANY_STACK = Type.stack(Type.ANY_ASSET);
  private static final Type DIGEST = Type.bytes(Hash.BYTES);

  /** A sign and the 77 digits of 2^255. */
  private static final Type NUMERAL = Type.text(78);

  private static final Type BOOL_TEXT = Type.text("false".length());

  private final TermRules terms;
  private final Declarations declared;
  private final Scope scope;
  private final Tally tally;

  PrimitiveRules(TermRules terms, Declarations declared, Scope scope, Tally tally) {
    this.terms = terms;
    this.declared = declared;
    this.scope = scope;
    this.tally = tally;
  }

  Type apply(Term.Apply apply) {
    Primitive op = apply.op();
    Type[] operands = new Type[apply.operands().size()];
    Refuse.atMost(operands.length, Limits.OPERANDS_MAX, "items of a literal");
    Refuse.unless(
        op.arity() == operands.length || op.arity() == Primitive.ANY_ARITY,
        Cause.TYPE,
        "a primitive has the wrong number of operands");
    long bytes = 0;
    for (int i = 0; i < operands.length; i++) {
      Term operand = apply.operands().get(i);
      if (i < op.places()) {
        operands[i] = terms.stack(operand);
      } else {
        Type type = terms.value(operand);
        operands[i] = op == Primitive.TUPLE ? type : Types.data(type);
        bytes += type.bytesMax();
      }
    }
    tally.add(Prices.steps(op, bytes), Prices.room(op), Prices.ticks(op, bytes));
    permit(op);
    permitIssuer(apply);
    return terms.orElse(result(op, operands), apply.otherwise());
  }

  private void permit(Primitive op) {
    switch (op) {
      case CALLER -> scope.readCaller();
      case SELF, PUBLISHER ->
          Refuse.unless(declared.isService(), Cause.SCOPE, "only a service has self()");
      case UPGRADE -> {
        Refuse.unless(
            declared.members().upgrading() != null, Cause.SCOPE, "this is no upgradable service");
        scope.readCaller();
        scope.change();
      }
      case ENDS_AT -> needEnding();
      case END_AT -> {
        needEnding();
        scope.change();
      }
      case EMIT, ANNOUNCE, MOVE, SPLIT, JOIN, REHOME, DEPOSIT, ESTATE -> scope.change();
      case COLLECT, MINT, BURN, FREEZE -> {
        Refuse.unless(declared.isService(), Cause.SCOPE, "only a service collects or issues");
        scope.change();
      }
      default -> {}
    }
  }

  /**
   * Only an issuer mints or freezes. A stack's asset has no shape, so the machine tests a burn's.
   */
  private void permitIssuer(Term.Apply apply) {
    switch (apply.op()) {
      case ISSUED -> issued(apply);
      case MINT -> issued(apply.operands().getFirst());
      case FREEZE ->
          Refuse.unless(
              issued(apply.operands().getFirst()).isFreezable(),
              Cause.EFFECT,
              "this asset is not freezable");
      case BURN ->
          Refuse.unless(
              !declared.members().assets().isEmpty(), Cause.EFFECT, "only an issuer burns");
      default -> {}
    }
  }

  private Service.Asset issued(Term asset) {
    if (asset instanceof Term.Apply it
        && it.op() == Primitive.ISSUED
        && it.otherwise() == null
        && it.operands().getFirst() instanceof Term.Literal(Data.Int(long index))) {
      return Declarations.member(
          declared.members().assets(), Math.clamp(index, -1, Integer.MAX_VALUE));
    }
    throw new Refused(Cause.EFFECT, "this needs an asset that the service itself issues");
  }

  private void needEnding() {
    Refuse.unless(declared.members().ending() != null, Cause.SCOPE, "this is no service that ends");
  }

  private Type result(Primitive op, Type[] of) {
    return switch (op) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, NEGATE, MIN, MAX ->
          gives(Type.WIDE, of, 0, Kind.WIDE);
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL ->
          comparison(of[0], of[1]);
      case NOT -> Types.expect(Kind.BOOL, of[0]);
      case TUPLE -> Types.limited(Type.tuple(of));
      case LIST -> list(of);
      case CONCAT -> concat(sequence(of[0], true), of[1]);
      case LENGTH -> {
        sequence(of[0], true);
        yield Type.NAT;
      }
      case NTH -> {
        boolean isList = sequence(of[0], false).kind() == Kind.LIST;
        yield gives(isList ? of[0].item() : Type.NAT, of, 1, Kind.WIDE);
      }
      case SLICE -> gives(sequence(of[0], false), of, 1, Kind.WIDE);
      case CONTAINS -> comparison(Types.expect(Kind.LIST, of[0]).item(), of[1]);
      // A node of 8 bytes takes up to 11 in the encoding.
      case TO_BYTE_ARRAY -> Types.limited(Type.bytes((int) (of[0].bytesMax() * 11 / 8)));
      case TO_UTF8_BYTES -> Type.bytes(Types.expect(Kind.TEXT, of[0]).bound());
      case TO_TEXT -> text(of[0]);
      case SHA_256, KECCAK_256, BLAKE2B_256 -> gives(DIGEST, of, 0, Kind.BYTES);
      case VERIFY_ED25519, VERIFY_SECP256K1 -> gives(Type.BOOL, of, 0, Kind.BYTES);
      case NOW, HEIGHT, ENDS_AT, COUNT -> Type.INT;
      case CALLER, SELF, PUBLISHER, HOME, ASSET -> Type.ADDRESS;
      case END_AT -> gives(Type.UNIT, of, 0, Kind.WIDE);
      case EMIT -> {
        Types.expect(Kind.BYTES, of[0]);
        yield event(of[1]);
      }
      case ISSUED -> Type.ASSET;
      case ANNOUNCE -> event(of[0]);
      case UPGRADE -> {
        tally.add(Prices.upgrade(of[0].bytesMax(), ServiceLimits.FIELDS_BYTES_MAX));
        yield gives(Type.UNIT, of, 0, Kind.BYTES);
      }
      case MOVE, SPLIT -> gives(ANY_STACK, of, 1, Kind.WIDE);
      case JOIN, REHOME, COLLECT -> gives(ANY_STACK, of, op.places(), Kind.BYTES);
      case DEPOSIT, BURN -> gives(Type.UNIT, of, 1, Kind.BYTES);
      case ESTATE -> {
        Types.expect(Kind.BYTES, of[0]);
        Types.expect(Kind.BYTES, of[1]);
        Types.expect(Kind.WIDE, of[2]);
        yield gives(Type.ADDRESS, of, 3, Kind.BYTES);
      }
      case MINT -> {
        Types.expect(Kind.BYTES, of[0]);
        yield gives(ANY_STACK, of, 1, Kind.WIDE);
      }
      case FREEZE -> {
        Types.expect(Kind.BYTES, of[0]);
        Types.expect(Kind.BYTES, of[1]);
        yield gives(Type.UNIT, of, 2, Kind.BOOL);
      }
    };
  }

  /** The result, if the operands from one on are all of a family. */
  private static Type gives(Type result, Type[] operands, int from, Kind family) {
    for (int i = from; i < operands.length; i++) {
      Types.expect(family, operands[i]);
    }
    return result;
  }

  private static Type comparison(Type a, Type b) {
    Types.expect(a, b);
    return Type.BOOL;
  }

  private static Type sequence(Type type, boolean mayBeText) {
    boolean isFlat = type.family() == Kind.BYTES || (mayBeText && type.kind() == Kind.TEXT);
    return isFlat ? type : Types.expect(Kind.LIST, type);
  }

  private Type list(Type[] items) {
    Refuse.unless(items.length > 0, Cause.TYPE, "an empty list needs a type");
    Type item = items[0];
    for (int i = 1; i < items.length; i++) {
      item = terms.join(item, items[i]);
    }
    return Types.list(item, items.length);
  }

  private Type concat(Type a, Type b) {
    int length = a.bound() + Types.expect(a, b).bound();
    return Types.limited(
        switch (a.kind()) {
          case LIST -> Type.list(terms.join(a.item(), b.item()), length);
          case TEXT -> Type.text(length);
          default -> Type.bytes(length);
        });
  }

  private static Type text(Type type) {
    return switch (type.family()) {
      case WIDE -> NUMERAL;
      case BOOL -> BOOL_TEXT;
      case BYTES -> Types.limited(Type.text(2 * type.bound()));
      default -> Types.expect(Kind.TEXT, type);
    };
  }

  private static Type event(Type value) {
    Refuse.atMost(value.bytesMax(), Limits.VALUE_BYTES_MAX, "bytes of an event");
    return Type.UNIT;
  }
}
