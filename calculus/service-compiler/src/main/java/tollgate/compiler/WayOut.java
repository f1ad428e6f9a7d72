package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/**
 * Anyone can pay any asset to a service's address, and no key spends it. So one that never ends has
 * a public method for each asset that it collects, and all others go to its heir. If it names none,
 * that is its publisher, but one that both collects and keeps money must name one.
 */
public final class WayOut {
  private static final String PAY_HEIR = "payHeir";

  /** The operations whose value may hold an address that an operand held. */
  private static final Set<Primitive> CARRIERS =
      Set.of(Primitive.TUPLE, Primitive.LIST, Primitive.CONCAT, Primitive.SLICE, Primitive.NTH);

  private record Collected(Position at, SourceType stack, Term asset) {}

  private record Payment(Position at, SourceType stack) {}

  private final Globals globals;

  /** By the asset's number in a stack's type. */
  private final Map<Integer, Collected> collected = new LinkedHashMap<>();

  private final List<Payment> ownPayments = new ArrayList<>();

  /** Those to an address that is worked out, and so may be the service's own. */
  private final List<Payment> otherPayments = new ArrayList<>();

  private final List<Node.Send> sendsWithoutElse = new ArrayList<>();

  WayOut(Globals globals) {
    this.globals = globals;
  }

  /** Whom a checked service's {@code payHeir} pays, if it has one that makes one payment. */
  public static Optional<Term> heirOf(Service service) {
    List<Term> payees =
        Stream.ofNullable(service.method(PAY_HEIR))
            .flatMap(method -> Subterms.of(method.body()).stream())
            .filter(term -> term instanceof Term.Apply it && it.op() == Primitive.DEPOSIT)
            .map(term -> ((Term.Apply) term).operands().getLast())
            .toList();
    return payees.stream().findFirst().filter(_ -> payees.size() == 1);
  }

  void collect(Position at, SourceType stack, Term asset) {
    collected.put(stack.bound(), new Collected(at, stack, asset));
  }

  /** Here the service pays itself, makes itself a home, or trades a value's stacks with another. */
  void paySelf(Position at, SourceType value) {
    if (value.is(Kind.STACK)) {
      ownPayments.add(new Payment(at, value));
    } else if (value.has(Kind.STACK)) {
      value.parts().forEach(part -> paySelf(at, part));
    }
  }

  /** Here the service pays an address, or makes it a home. */
  void pay(Position at, SourceType stack, Term address) {
    if (Terms.is(address, Primitive.SELF)) {
      paySelf(at, stack);
    } else if (!(address instanceof Term.Given) && !Terms.is(address, Primitive.CALLER)) {
      otherPayments.add(new Payment(at, stack));
    }
  }

  /** Here a call aborts, once a plain name has retired. */
  void mustSend(Node.Send send) {
    sendsWithoutElse.add(send);
  }

  /** Whether code lets {@code self()} into a variable, a row, an argument or a result. */
  private static boolean passesSelf(Term routine) {
    Map<Term, Integer> otherReads = new HashMap<>();
    for (Term term : Subterms.of(routine)) {
      if (term instanceof Term.Local) {
        otherReads.merge(term, 1, Integer::sum);
      } else if (term instanceof Term.Apply it
          && it.op() == Primitive.TO_BYTE_ARRAY
          && it.operands().getFirst() instanceof Term.Local local) {
        otherReads.merge(local, -1, Integer::sum);
      }
    }
    return passesSelf(routine, true, slot -> otherReads.getOrDefault(new Term.Local(slot), 0) == 0);
  }

  private static boolean passesSelf(Term term, boolean isKept, IntPredicate isOnlyEncoded) {
    if (term instanceof Term.Let(Binder.Bind(int slot), Term value) && isOnlyEncoded.test(slot)) {
      return passesSelf(value, false, isOnlyEncoded);
    }
    if (!(term instanceof Term.Apply it)) {
      boolean keeps =
          !(term instanceof Term.Lookup
              || term instanceof Term.Invoke
              || term instanceof Term.Scan);
      return Subterms.parts(term).stream().anyMatch(part -> passesSelf(part, keeps, isOnlyEncoded));
    }
    boolean keeps = isKept && CARRIERS.contains(it.op());
    return (isKept && it.op() == Primitive.SELF)
        || it.operands().stream().anyMatch(part -> passesSelf(part, keeps, isOnlyEncoded))
        || (it.otherwise() != null && passesSelf(it.otherwise(), isKept, isOnlyEncoded));
  }

  private void requireElse(Node.Send send) {
    globals.errors.report(
        Rejected.of(
            "missing-else",
            send.at(),
            "a send needs an `else` here, since `%s` may retire and this service holds money for good"
                .formatted(send.name().text()),
            "Follow it with an `else` that keeps or refunds its stacks, or with `else abort \"why\"` if no money leaves by this call."));
  }

  /** Once all else is compiled. */
  void provide(Position at, Term.@Nullable Given heir, Routine start) {
    if (globals.hasEnd) {
      return;
    }
    boolean isWhole = globals.errors.rejections() == 0;
    ownPayments.forEach(this::requireCollected);
    if (passesSelf(start.body())
        || globals.methods.compiled.values().stream()
            .anyMatch(it -> passesSelf(it.routine().body()))) {
      otherPayments.forEach(this::requireCollected);
    }
    if (globals.holdsMoneyForGood() || !collected.isEmpty()) {
      sendsWithoutElse.forEach(this::requireElse);
    }
    if (heir == null && globals.holdsMoneyForGood() && !collected.isEmpty()) {
      globals.errors.report(
          Rejected.stack(
              at,
              "this service keeps money and is paid at its address, and its publisher would get every other asset that comes there",
              "Say who does: `ends never to HEIR`."));
    }
    Set<Integer> onRequest = globals.methods.collectedOnRequest();
    for (Collected each : collected.values()) {
      if (isWhole && !onRequest.contains(each.stack().bound())) {
        globals.errors.report(
            Rejected.stack(
                each.at(),
                "no public method leads to a `%s`, so later payments to this service would be locked"
                    .formatted(collecting(each.stack())),
                "Add one, such as %s.".formatted(sweep(each.stack()))));
      }
    }
    globals.methods.supply(
        PAY_HEIR, List.of(new Field("asset", Type.ASSET)), at, payHeir(Terms.at(at), heir));
  }

  private void requireCollected(Payment payment) {
    assetsOf(payment)
        .filter(stack -> !collected.containsKey(stack.bound()))
        .findFirst()
        .ifPresent(
            stack ->
                globals.errors.report(
                    Rejected.stack(
                        payment.at(),
                        "%s may come to `self()` from here, and only its heir could take them, since this service neither ends nor collects them"
                            .formatted(
                                isTokens(stack) ? "tokens" : "stacks of `" + nameOf(stack) + "`"),
                        "Name a person as their home, or add %s.".formatted(sweep(stack)))));
  }

  /** Another service's stack may turn out to be of any asset that this one can name. */
  private Stream<SourceType> assetsOf(Payment payment) {
    if (payment.stack().bound() != Type.ANY_ASSET) {
      return Stream.of(payment.stack());
    }
    Stream<String> names =
        Stream.concat(
            globals.parameters.entrySet().stream()
                .filter(it -> it.getValue().is(Kind.ASSET))
                .map(Map.Entry::getKey),
            globals.assets.stream().map(Service.Asset::name));
    return Stream.concat(
        names.map(name -> globals.types.stack(new Name(payment.at(), name))),
        Stream.of(SourceType.TOKENS));
  }

  private Term payHeir(int at, Term.@Nullable Given heir) {
    Term asset = new Term.Local(0);
    List<Term> terms = new ArrayList<>();
    if (!collected.isEmpty()) {
      Term own =
          apply(
              at,
              Primitive.LIST,
              collected.values().stream().map(Collected::asset).toArray(Term[]::new));
      Term refusal = new Term.Abort(at, Value.of("the service collects that itself").term());
      terms.add(new Term.If(at, apply(at, Primitive.CONTAINS, own, asset), refusal, Term.UNIT));
    }
    terms.add(new Term.Let(new Binder.Bind(1), apply(at, Primitive.COLLECT, asset)));
    return Terms.sequence(
        terms,
        apply(
            at,
            Primitive.DEPOSIT,
            new Term.Local(1),
            heir == null ? apply(at, Primitive.PUBLISHER) : heir));
  }

  private static Term apply(int at, Primitive op, Term... operands) {
    return new Term.Apply(at, op, List.of(operands), null);
  }

  private static String sweep(SourceType stack) {
    return "`method sweep() { deposit(%s, owner) }`. If the money is a pool's, sweep it there: `pool = join(pool, %<s, self())`"
        .formatted(collecting(stack));
  }

  private static String collecting(SourceType stack) {
    return isTokens(stack) ? "collect()" : "collect<" + nameOf(stack) + ">()";
  }

  private static boolean isTokens(SourceType stack) {
    return stack.bound() == Type.TOKEN;
  }

  private static String nameOf(SourceType stack) {
    return stack.names().getFirst();
  }
}
