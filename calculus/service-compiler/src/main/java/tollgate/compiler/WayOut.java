package tollgate.compiler;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node.Name;

/**
 * Anyone can pay any asset to a service's address, and no key spends it. So one that never ends has
 * a public method for each asset that it collects, and all others go to its heir. If it names none,
 * that is its publisher.
 */
public final class WayOut {
  private static final String PAY_HEIR = "payHeir";

  private record Collected(Position at, SourceType stack, Term asset) {}

  private record Payment(Position at, SourceType stack) {}

  private final Globals globals;

  /** By the asset's number in a stack's type. */
  private final Map<Integer, Collected> collected = new LinkedHashMap<>();

  private final List<Payment> ownPayments = new ArrayList<>();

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

  /** Once all else is compiled. */
  void provide(Position at, Term.@Nullable Given heir) {
    if (globals.hasEnd) {
      return;
    }
    boolean isWhole = globals.errors.rejections() == 0;
    ownPayments.forEach(this::requireCollected);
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
