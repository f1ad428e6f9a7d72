package tollgate.cli.language;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.cli.Failure;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.compiler.Outline;
import tollgate.kernel.Data;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.prover.Literals;

/** The arguments of a service or a block, whose types say more than a sort does. */
public final class TypedArguments {
  private static final Pattern HEX = Pattern.compile("(?:\\p{XDigit}{2})*+");

  /** A development user, unless it is in a text. */
  private static final Pattern USER =
      Pattern.compile("(?s)\"(?:[^\"\\\\]++|\\\\.)*+\"|(\\bdev:\\d+)");

  private TypedArguments() {}

  /** {@code declared} is the type with its source's names, which only a refusal needs. */
  public static Data parse(
      String name,
      Type type,
      Supplier<Outline.Named> declared,
      String text,
      Arguments.Addresses addresses)
      throws IOException {
    Data value =
        type.kind() == Kind.TEXT ? new Data.Text(text) : read(type, text.strip(), addresses);
    if (!type.admits(value)) {
      Outline.Named named = declared.get();
      throw Failure.of(
          "bad-argument",
          "--arg " + name + " does not fit its type, " + named.shown() + misfit(value, named, ""));
    }
    return value;
  }

  /** Which part of a value is the first that does not fit, and why, unless that is all of it. */
  private static String misfit(Data value, Outline.Named named, String path) {
    Type type = named.type();
    boolean isList = type.kind() == Kind.LIST && value instanceof Data.ListOf;
    boolean isTuple = type.kind() == Kind.TUPLE && value instanceof Data.Tuple;
    String subject = ": " + (path.isEmpty() ? "it" : path);
    List<Data> parts = value.children();
    if (isList ? parts.size() > type.bound() : isTuple && parts.size() != type.parts().size()) {
      return subject + " has " + parts.size() + (isList ? " items" : " columns");
    }
    for (int i = 0; (isList || isTuple) && i < parts.size(); i++) {
      Outline.Named part = named.parts().get(isList ? 0 : i);
      if (!part.type().admits(parts.get(i))) {
        String place = (isList ? "item " : "column ") + (i + 1);
        return misfit(parts.get(i), part, path.isEmpty() ? place : place + " of " + path);
      }
    }
    boolean isNegative = type.kind() == Kind.NAT && value instanceof Data.Int;
    return path.isEmpty()
        ? ""
        : subject + (isNegative ? " is negative" : " is no " + named.shown());
  }

  /** The value need not fit the type. */
  public static Data read(Type type, String text, Arguments.Addresses addresses)
      throws IOException {
    Kind kind = type.kind();
    if (kind == Kind.ADDRESS) {
      return blob(addresses.of(text));
    } else if (kind == Kind.ASSET && text.equals("token")) {
      return blob(Hash.ZERO);
    } else if (kind == Kind.ASSET && text.contains("/")) {
      return blob(addresses.asset(text));
    } else if (type.family() == Kind.BYTES && HEX.matcher(text).matches()) {
      return new Data.Blob(Bytes.fromHex(text));
    }
    StringBuilder literal = new StringBuilder();
    Matcher matcher = USER.matcher(text);
    while (matcher.find()) {
      String user = matcher.group(1);
      matcher.appendReplacement(
          literal, user == null ? "$0" : TextForm.ADDRESS.format(addresses.of(user)));
    }
    return Literals.parseForService(matcher.appendTail(literal).toString(), type);
  }

  static Data blank(Type type) {
    return switch (type.kind()) {
      case INT, NAT, WIDE -> new Data.Int(0);
      case BOOL -> new Data.Bool(false);
      case ADDRESS, ASSET -> blob(Hash.ZERO);
      case TEXT -> new Data.Text("");
      case BYTES -> new Data.Blob(Bytes.EMPTY);
      case LIST -> new Data.ListOf(List.of());
      case TUPLE -> new Data.Tuple(type.parts().stream().map(TypedArguments::blank).toList());
      case STACK -> Data.NIL;
    };
  }

  /** Compiled code can pay only what has the type of an address. */
  static Stream<Data> addressesIn(Data value, Type type) {
    return switch (type.kind()) {
      case ADDRESS -> Stream.of(value);
      case LIST -> value.children().stream().flatMap(it -> addressesIn(it, type.item()));
      case TUPLE ->
          IntStream.range(0, type.parts().size())
              .boxed()
              .flatMap(i -> addressesIn(((Data.Tuple) value).items().get(i), type.parts().get(i)));
      default -> Stream.empty();
    };
  }

  private static Data blob(Hash hash) {
    return new Data.Blob(Bytes.wrap(hash.toBytes()));
  }
}
