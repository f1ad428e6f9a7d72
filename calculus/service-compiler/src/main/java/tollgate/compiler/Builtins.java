package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.Formula;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/** One call of a built-in function. {@code a.f(b)} is {@code f(a, b)}. */
final class Builtins {
  /** How each is written, by name. */
  private static final Map<String, List<String>> USAGES =
      Stream.of(
              """
              now(); height(); caller(); self(); endsAt(); endAt(timeMs); emit(value); emit(address, value);
              min(a, b); max(a, b); sum(list); sum(rows, column); length(list); slice(list, from, until);
              contains(list, item); toString(value); toByteArray(value); toUtf8Bytes(text);
              toAddress(text); toPublicKey(text); hexToBytes(text); toNat(number); toInt(number);
              sha256(bytes); keccak256(bytes); blake2b256(bytes);
              ed25519Verify(data, signature, key); secp256k1Verify(hash, signature, key);
              address(service); estate(id, height, heir); estate(address, heir);
              count(stack); home(stack); refund(stack); split(stack, amount); upTo(stack, amount);
              join(stack, other, home);
              rehome(stack, home); deposit(stack, address); draw(purse, amount); collect();
              mint(asset, amount); burn(stack); freeze(asset, address, isFrozen)"""
                  .split(";\\s"))
          .collect(Collectors.groupingBy(it -> it.substring(0, it.indexOf('('))));

  private static final SourceType DIGEST = SourceType.of(Type.bytes(Hash.BYTES));

  /** A cut's time, for the next 146 million years. So {@code now() + DAY} fits an Int. */
  private static final SourceType CLOCK = SourceType.INT.narrowed(Range.of(0, 1L << 62));

  /** It tells {@link Primitive#ESTATE} that its id is the address itself. */
  private static final Term NO_HEIGHT = new Term.Literal(new Data.Int(-1));

  /** A sign and the digits of 2^255. */
  private static final int NUMERAL_BYTES_MAX = 78;

  private final Body body;
  private final Node.Call call;
  private final Fallback fallback;
  private final List<Node> arguments;

  Builtins(Body body, Node.Call call, Fallback fallback) {
    this.body = body;
    this.call = call;
    this.fallback = fallback;
    this.arguments = Calls.withoutDot(call).arguments();
  }

  static boolean has(String name) {
    return USAGES.containsKey(name);
  }

  static boolean takes(String name, int count) {
    return usages(name).anyMatch(it -> count == (it.endsWith("()") ? 0 : it.split(",", -1).length));
  }

  static boolean startsWithStack(String name) {
    return usages(name).anyMatch(it -> it.contains("(stack"));
  }

  private static Stream<String> usages(String name) {
    return USAGES.getOrDefault(name, List.of()).stream();
  }

  Value compile() {
    String name = call.name();
    if (!takes(name, arguments.size())) {
      throw has(name)
          ? Calls.wrongCount(call, usages(name).collect(Collectors.joining("` or `")))
          : unknown();
    }
    return switch (name) {
      case "now" -> apply(Primitive.NOW, CLOCK);
      case "height" -> apply(Primitive.HEIGHT, SourceType.NAT);
      case "caller", "self", "endsAt", "endAt" -> ofService();
      case "emit" -> emit();
      case "min", "max" -> extreme();
      case "toNat" -> fitted(SourceType.NAT);
      case "toInt" -> fitted(SourceType.INT);
      case "sum" -> sum();
      case "length" -> length();
      case "slice" -> slice();
      case "contains" -> contains();
      case "toString" -> text();
      case "toByteArray", "toUtf8Bytes" -> encoded();
      case "toAddress", "toPublicKey", "hexToBytes" -> decoded(name, arguments.getFirst());
      case "sha256" -> ofBytes(Primitive.SHA_256, DIGEST);
      case "keccak256" -> ofBytes(Primitive.KECCAK_256, DIGEST);
      case "blake2b256" -> ofBytes(Primitive.BLAKE2B_256, DIGEST);
      case "ed25519Verify" -> ofBytes(Primitive.VERIFY_ED25519, SourceType.BOOL);
      case "secp256k1Verify" -> verifyHash();
      case "address" -> address();
      case "estate" -> estate();
      case "mint" -> new Assets(body, call, arguments).mint(fallback);
      case "freeze" -> new Assets(body, call, arguments).freeze();
      default -> new Stacks(body, call, arguments, fallback).compile();
    };
  }

  private Rejected unknown() {
    String name = call.name();
    if (call.receiver() != null) {
      var _ = body.value(call.receiver());
    }
    return body.errors.unknown(
        call.at(),
        "method or function",
        name,
        name.equals("deployer")
            ? "Declare `purse owner` at the top, which is the first signer's address by default."
            : "The functions are "
                + USAGES.keySet().stream().sorted().collect(Collectors.joining(", "))
                + ".");
  }

  private Value apply(Primitive op, SourceType result, Term... operands) {
    return new Value(Terms.apply(call, op, operands), result.computed(call.at()));
  }

  private Value first(Predicate<SourceType> isRight, String what) {
    return body.expressions.of(arguments.getFirst(), isRight, what);
  }

  private Value ofBytes(Primitive op, SourceType result) {
    return apply(
        op,
        result,
        arguments.stream().map(it -> body.expect(it, SourceType.ANY_BYTES)).toArray(Term[]::new));
  }

  /** ECDSA signs a hash, and for any key anyone can make up a hash and a signature that fit. */
  private Value verifyHash() {
    Node node = arguments.getFirst();
    Value hash = first(it -> it.is(Kind.BYTES), "a hash");
    if (!isDigest(body, node, hash)) {
      throw Rejected.invalid(
          node.at(),
          "`secp256k1Verify` takes a hash, and whoever chooses that can forge a signature",
          "Work it out here: `secp256k1Verify(sha256(data), signature, key)`.");
    }
    return apply(
        Primitive.VERIFY_SECP256K1,
        SourceType.BOOL,
        hash.term(),
        body.expect(arguments.get(1), SourceType.ANY_BYTES),
        body.expect(arguments.get(2), SourceType.ANY_BYTES));
  }

  /**
   * Whether a value is a hash that this routine works out, or 32 bytes that the deployment fixes.
   */
  static boolean isDigest(Body body, Node node, Value value) {
    return switch (value.term()) {
      case Term.Apply it ->
          List.of(Primitive.SHA_256, Primitive.KECCAK_256, Primitive.BLAKE2B_256).contains(it.op());
      case Term.Given _ -> value.type().equals(DIGEST);
      default -> body.frame.digests.contains(body.variables.find(node));
    };
  }

  private Value address() {
    ImportedService service =
        arguments.getFirst() instanceof Name name ? body.globals.imports.get(name.text()) : null;
    if (service == null || service.plain() != null) {
      throw Rejected.invalid(
          call.at(),
          "`address` takes the name of an imported service",
          "A purse's name is its address already, and this service's is `self()`.");
    }
    return new Value(new Term.AddressOf(Terms.at(call), service.index()), SourceType.ADDRESS);
  }

  private Value estate() {
    body.effects.change(call, "`estate`");
    boolean isByAddress = arguments.size() == 2;
    Term id =
        body.expect(arguments.get(0), isByAddress ? SourceType.ADDRESS : SourceType.ANY_BYTES);
    Term height = isByAddress ? NO_HEIGHT : body.expect(arguments.get(1), SourceType.NAT);
    Term heir = body.expect(arguments.getLast(), SourceType.ADDRESS);
    if (heir instanceof Term.Apply it && it.op() == Primitive.SELF) {
      body.globals.wayOut.paySelf(call.at(), body.globals.types.stack(call.asset()));
    }
    List<Term> operands = List.of(body.globals.types.asset(call.asset()).term(), id, height, heir);
    return fallback.optional(
        call,
        "`estate`",
        SourceType.ADDRESS,
        otherwise -> new Term.Apply(Terms.at(call), Primitive.ESTATE, operands, otherwise));
  }

  private Value ofService() {
    String name = call.name();
    if (!body.globals.isService) {
      throw Rejected.invalid(
          call.at(),
          "only a service has `" + name + "`",
          "In a block, a purse's name is its address.");
    }
    if (name.equals("self")) {
      return apply(Primitive.SELF, SourceType.ADDRESS);
    } else if (name.equals("caller")) {
      body.effects.askCaller(call, "`caller()`");
      return apply(Primitive.CALLER, SourceType.ADDRESS);
    } else if (!body.globals.hasEnd) {
      throw Rejected.invalid(
          call.at(), "this service never ends", "Declare it with `ends by TIME to HEIR`.");
    } else if (name.equals("endsAt")) {
      return apply(Primitive.ENDS_AT, SourceType.INT);
    }
    body.effects.change(call, "`endAt`");
    return apply(
        Primitive.END_AT,
        SourceType.UNIT,
        body.expressions.matching(arguments.getFirst(), SourceType.INT).term());
  }

  private Value emit() {
    body.effects.change(call, "`emit`");
    if (arguments.size() == 1) {
      return apply(
          Primitive.ANNOUNCE,
          SourceType.UNIT,
          body.expressions.data(arguments.getFirst(), null).term());
    }
    Term address =
        first(
                it -> it.is(Kind.ADDRESS),
                "the address to tell (several values go in one tuple: `emit((a, b))`)")
            .term();
    return apply(
        Primitive.EMIT,
        SourceType.UNIT,
        address,
        body.expressions.data(arguments.getLast(), null).term());
  }

  private Value extreme() {
    Value a = body.expressions.expect(arguments.getFirst(), SourceType.WIDE);
    Value b = body.expressions.expect(arguments.getLast(), SourceType.WIDE);
    return call.name().equals("min")
        ? apply(Primitive.MIN, a.type().apply(Primitive.MIN, b.type()), a.term(), b.term())
        : apply(Primitive.MAX, a.type().apply(Primitive.MAX, b.type()), a.term(), b.term())
            .withFormula(Operators.formula(Formula.Operator.MAX, a, b));
  }

  /** A loop, which is also a formula if the list is a parameter. */
  private Value sum() {
    Value list = first(it -> it.is(Kind.LIST), "a list");
    int column =
        arguments.size() == 1 ? Header.Amount.Sum.WHOLE_ROW : summedColumn(list.type().item());
    SourceType item = column < 0 ? list.type().item() : list.type().item().parts().get(column);
    if (!item.isNumber()) {
      throw Rejected.type(
          call.at(),
          "`sum` adds numbers, not " + item,
          "For one column of rows, write `sum(rows, 1)`, counting from 0.");
    }
    Term loop = body.frame.scoped(() -> summed(list, column));
    return new Value(
            loop, body.expressions.arithmetic(call, item, Primitive.MULTIPLY, lengthOf(list)))
        .withFormula(
            list.term() instanceof Term.Input(int parameter) && item.is(Kind.NAT)
                ? new Header.Amount.Sum(parameter, column)
                : null);
  }

  private int summedColumn(SourceType row) {
    Node column = arguments.getLast();
    String name =
        column instanceof Name it ? it.text() : String.valueOf(body.value(column).number());
    return Variables.indexOf(new Node.Column(column.at(), column, name), row);
  }

  private Term summed(Value list, int column) {
    List<Term> terms = new ArrayList<>();
    Term items = list.term();
    if (!(items instanceof Term.Input)) {
      // Its own locals have the next slots, so it is worked out before any is taken.
      Term.Local held = body.frame.newSlot(call.at());
      terms.add(new Term.Let(new Binder.Bind(held.slot()), items));
      items = held;
    }
    Term.Local total = body.frame.newSlot(call.at());
    Term.Local item = body.frame.newSlot(call.at());
    Term addend = column < 0 ? item : new Term.Select(item, column);
    Term turn =
        new Term.Assign(Terms.at(call), total, Terms.apply(call, Primitive.ADD, total, addend));
    terms.add(new Term.Let(new Binder.Bind(total.slot()), Value.of(0).term()));
    terms.add(
        new Term.Each(
            Terms.at(call), items, list.type().bound(), new Binder.Bind(item.slot()), turn, false));
    return Terms.sequence(terms, total);
  }

  private Value length() {
    Value of = first(SourceType::hasLength, "a list, a text or bytes");
    return apply(Primitive.LENGTH, lengthOf(of), of.term())
        .withFormula(
            of.term() instanceof Term.Input(int index) && of.type().is(Kind.LIST)
                ? new Formula.Input(index)
                : null);
  }

  private static SourceType lengthOf(Value value) {
    return SourceType.NAT.narrowed(Range.of(0, value.type().bound()));
  }

  private Value fitted(SourceType type) {
    Term number = body.expect(arguments.getFirst(), SourceType.WIDE);
    return fallback.optional(
        call,
        "`" + call.name() + "` with no `else`",
        type,
        otherwise -> new Term.Fit(Terms.at(call), type.erased(), number, otherwise));
  }

  private Value slice() {
    Value whole = first(it -> it.is(Kind.LIST) || it.is(Kind.BYTES), "a list or bytes");
    return apply(
        Primitive.SLICE,
        whole.type(),
        whole.term(),
        body.expect(arguments.get(1), SourceType.WIDE),
        body.expect(arguments.get(2), SourceType.WIDE));
  }

  private Value contains() {
    Value list = first(it -> it.is(Kind.LIST), "a list");
    Value item = body.expressions.data(arguments.getLast(), list.type().item());
    Expressions.requireMatch(item.type(), list.type().item(), arguments.getLast().at());
    return apply(Primitive.CONTAINS, SourceType.BOOL, list.term(), item.term());
  }

  private Value text() {
    Value value =
        first(
            it -> it.isNumber() || it.is(Kind.BOOL) || it.is(Kind.BYTES) || it.is(Kind.TEXT),
            "a number, a Bool or bytes (an address goes in an event as it is)");
    int length =
        switch (value.type().erased().kind()) {
          case TEXT -> value.type().bound();
          case BYTES -> 2 * value.type().bound();
          case WIDE -> NUMERAL_BYTES_MAX;
          default -> String.valueOf(Long.MIN_VALUE).length();
        };
    return apply(Primitive.TO_TEXT, SourceType.of(Type.text(length)), value.term());
  }

  private Value encoded() {
    if (call.name().equals("toUtf8Bytes")) {
      Value text = first(it -> it.is(Kind.TEXT), "a text");
      return apply(
          Primitive.TO_UTF8_BYTES, SourceType.of(Type.bytes(text.type().bound())), text.term());
    }
    Value value = body.expressions.data(arguments.getFirst(), null);
    // A node of 8 bytes takes up to 11 in the encoding.
    Type bytes = Type.bytes((int) (value.type().erased().bytesMax() * 11 / Limits.NODE_BYTES));
    return apply(Primitive.TO_BYTE_ARRAY, SourceType.of(bytes), value.term());
  }

  static Value decoded(String form, Node node) {
    if (!(node instanceof Node.Text(Position at, String text))) {
      throw Rejected.invalid(
          node.at(),
          "`" + form + "` reads only a text in quotes",
          "Take an `Address` or `Bytes<n>` as a parameter.");
    }
    if (form.equals("hexToBytes")) {
      if (!text.matches("(?:\\p{XDigit}{2})*+")) {
        throw Rejected.invalid(
            at, "this is not hexadecimal", "Write pairs of the digits 0 to 9 and a to f.");
      }
      return Value.bytes(Bytes.fromHex(text).array(), SourceType.of(Type.bytes(text.length() / 2)));
    }
    try {
      return form.equals("toAddress")
          ? Value.bytes(TextForm.ADDRESS.parse(text).toBytes(), SourceType.ADDRESS)
          : Value.bytes(TextForm.PUBLIC_KEY.parse(text).toBytes(), DIGEST);
    } catch (MalformedException e) {
      throw Rejected.of("bad-address", at, String.valueOf(e.getMessage()), "");
    }
  }
}
