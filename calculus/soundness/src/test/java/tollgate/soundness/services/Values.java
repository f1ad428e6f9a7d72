package tollgate.soundness.services;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Type;

/**
 * The model's values and pure primitives. A value is immutable: a BigInteger, Boolean, String,
 * Bytes, List, Tuple or Coins.
 */
final class Values {
  static final Hash TOKEN = Hash.ZERO;
  static final Tuple UNIT = new Tuple(List.of());

  record Tuple(List<?> fields) {}

  record Coins(Hash asset, long count, Hash home) {
    static Coins tokens(long count, Hash home) {
      return new Coins(TOKEN, count, home);
    }

    Holder holder() {
      return new Holder(asset, home);
    }
  }

  record Holder(Hash asset, Hash address) {
    static Holder ofTokens(Hash address) {
      return new Holder(TOKEN, address);
    }
  }

  /** What a term gives when it fails, until its fallback runs. */
  enum Failure {
    FAILED
  }

  private Values() {}

  static Object of(Data data) {
    return switch (data) {
      case Data.Int it -> BigInteger.valueOf(it.value());
      case Data.Bool it -> it.value();
      case Data.Text it -> it.value();
      case Data.Blob it -> it.value();
      case Data.Tuple it -> new Tuple(it.items().stream().map(Values::of).toList());
      default -> data.children().stream().map(Values::of).toList();
    };
  }

  static Bytes of(Hash address) {
    return Bytes.wrap(address.toBytes());
  }

  static Data toData(Object value) {
    return switch (counted(value)) {
      case BigInteger it when it.bitLength() < 64 -> new Data.Int(it.longValue());
      case BigInteger it ->
          new Data.Blob(Bytes.fromHex("%064x".formatted(it.mod(BigInteger.TWO.pow(256)))));
      case Boolean it -> new Data.Bool(it);
      case String it -> new Data.Text(it);
      case Bytes it -> new Data.Blob(it);
      case Tuple it -> new Data.Tuple(it.fields().stream().map(Values::toData).toList());
      default -> new Data.ListOf(items(value).stream().map(Values::toData).toList());
    };
  }

  static Object counted(Object value) {
    return switch (value) {
      case Coins it -> BigInteger.valueOf(it.count());
      case Tuple it -> new Tuple(it.fields().stream().map(Values::counted).toList());
      default -> value;
    };
  }

  static Stream<Coins> stacks(Object value) {
    return switch (value) {
      case Coins it -> Stream.of(it);
      case Tuple it -> it.fields().stream().flatMap(Values::stacks);
      default -> Stream.of();
    };
  }

  static Object blank(Type type, Model.Party party) {
    return switch (type.kind()) {
      case INT, NAT, WIDE -> BigInteger.ZERO;
      case BOOL -> false;
      case ADDRESS, ASSET -> of(Hash.ZERO);
      case TEXT -> "";
      case BYTES -> Bytes.EMPTY;
      case LIST -> List.of();
      case TUPLE -> new Tuple(type.parts().stream().map(part -> blank(part, party)).toList());
      case STACK -> new Coins(party.asset(type), 0, Hash.ZERO);
    };
  }

  static boolean fits(Type type, Object value, Model.Party party) {
    return switch (type.kind()) {
      case INT -> ((BigInteger) value).bitLength() < 64;
      case NAT -> fits(Type.INT, value, party) && ((BigInteger) value).signum() >= 0;
      case WIDE, BOOL -> true;
      case STACK ->
          type.bound() == Type.ANY_ASSET || ((Coins) value).asset().equals(party.asset(type));
      case ADDRESS, ASSET -> items(value).size() == Hash.BYTES;
      case TEXT, BYTES -> items(value).size() <= type.bound();
      case LIST ->
          items(value).size() <= type.bound()
              && items(value).stream().allMatch(item -> fits(type.item(), item, party));
      case TUPLE ->
          IntStream.range(0, type.parts().size())
              .allMatch(i -> fits(type.parts().get(i), items(value).get(i), party));
    };
  }

  /** Anything that has parts, as a list. Text and bytes give a number for each byte. */
  static List<?> items(Object value) {
    return switch (value) {
      case String it -> items(utf8(it));
      case Bytes it ->
          IntStream.range(0, it.length())
              .mapToObj(i -> BigInteger.valueOf(it.array()[i] & 0xFF))
              .toList();
      case Tuple it -> it.fields();
      default -> (List<?>) value;
    };
  }

  static int compare(Object a, Object b) {
    return switch (a) {
      case BigInteger it -> it.compareTo((BigInteger) b);
      case Boolean it -> it.compareTo((Boolean) b);
      default -> Arrays.compare(items(a).toArray(), items(b).toArray(), Values::compare);
    };
  }

  static long clamp(Object number, long max) {
    return ((BigInteger) number).max(BigInteger.ZERO).min(BigInteger.valueOf(max)).longValue();
  }

  static Object apply(Primitive op, List<Object> all) {
    if (op == Primitive.TUPLE || op == Primitive.LIST) {
      return op == Primitive.LIST ? all : new Tuple(all);
    }
    Object a = all.getFirst();
    Object b = all.getLast();
    return switch (op) {
      case LESS -> compare(a, b) < 0;
      case LESS_OR_EQUAL -> compare(a, b) <= 0;
      case GREATER -> compare(a, b) > 0;
      case GREATER_OR_EQUAL -> compare(a, b) >= 0;
      case EQUAL -> a.equals(b);
      case NOT_EQUAL -> !a.equals(b);
      case NOT -> !(Boolean) a;
      case CONCAT -> like(a, Stream.concat(items(a).stream(), items(b).stream()).toList());
      case LENGTH -> BigInteger.valueOf(items(a).size());
      case NTH -> {
        int index = (int) clamp(b, items(a).size());
        boolean isInside = ((BigInteger) b).signum() >= 0 && index < items(a).size();
        yield isInside ? items(a).get(index) : Failure.FAILED;
      }
      case SLICE -> {
        int to = (int) clamp(b, items(a).size());
        yield like(a, items(a).subList((int) clamp(all.get(1), to), to));
      }
      case CONTAINS -> items(a).contains(b);
      case TO_BYTE_ARRAY -> {
        Encoder out = new Encoder();
        toData(a).write(out);
        yield Bytes.wrap(out.toArray());
      }
      case TO_UTF8_BYTES -> utf8((String) a);
      case TO_TEXT -> a.toString();
      case SHA_256 -> of(Hash.of(((Bytes) a).array()));
      default -> arithmetic(op, (BigInteger) a, (BigInteger) b);
    };
  }

  private static Object arithmetic(Primitive op, BigInteger a, BigInteger b) {
    BigInteger exact =
        switch (op) {
          case ADD -> a.add(b);
          case SUBTRACT -> a.subtract(b);
          case MULTIPLY -> a.multiply(b);
          case DIVIDE -> b.signum() == 0 ? null : a.divide(b);
          case REMAINDER -> b.signum() == 0 ? null : a.remainder(b);
          case NEGATE -> a.negate();
          case MIN -> a.min(b);
          case MAX -> a.max(b);
          default -> throw new IllegalArgumentException("the model has no " + op);
        };
    return exact == null || exact.bitLength() > 255 ? Failure.FAILED : exact;
  }

  private static Bytes utf8(String text) {
    return Bytes.wrap(text.getBytes(StandardCharsets.UTF_8));
  }

  private static Object like(Object sample, List<?> items) {
    if (sample instanceof List) {
      return items;
    }
    byte[] bytes = new byte[items.size()];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = ((BigInteger) items.get(i)).byteValue();
    }
    return sample instanceof Bytes ? Bytes.wrap(bytes) : new String(bytes, StandardCharsets.UTF_8);
  }
}
