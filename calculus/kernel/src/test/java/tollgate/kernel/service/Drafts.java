package tollgate.kernel.service;

import static java.util.Collections.nCopies;

import java.util.List;
import java.util.stream.IntStream;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Position;
import tollgate.kernel.Program;

/** Small programs around the terms under test. They state no costs. */
final class Drafts {
  static final int AT = Position.of(3, 7);
  static final Term.Given ONE = number(1);
  static final Term TRUE = new Term.Literal(new Data.Bool(true));
  static final Term.Given WALLET = new Term.Purse(1);

  /** The parameters. */
  static final Term AMOUNTS = new Term.Input(0);

  static final List<Type> PARAMETERS = List.of(Type.list(Type.NAT, 4000), Type.ASSET);

  static final Term.Place COUNTER = new Term.Cell(0);
  static final Term.Place POT = new Term.Cell(1);
  static final Service.Table TABLE =
      new Service.Table(
          "rows", Type.tuple(Type.NAT, Type.BOOL), Type.tuple(Type.text(300), Type.TOKENS));
  static final Term KEY = apply(Primitive.TUPLE, ONE, TRUE);

  /** What a block assumes of its one import. */
  static final Signature PAY = signature("pay", false, Type.TOKENS).withCost(new Cost(5, 2, 900));

  static final Signature LOOK = signature("look", true, Type.text(9)).withCost(new Cost(1, 0, 9));

  private Drafts() {}

  static Term.Given number(long value) {
    return new Term.Literal(new Data.Int(value));
  }

  static Term text(String value) {
    return new Term.Literal(new Data.Text(value));
  }

  static Term apply(Primitive op, Term... operands) {
    return new Term.Apply(AT, op, List.of(operands), null);
  }

  static Term all(Term... terms) {
    return new Term.Block(List.of(terms));
  }

  static Term let(int slot, Term value) {
    return new Term.Let(new Binder.Bind(slot), value);
  }

  static Term each(Term list, int limit, Term body) {
    return new Term.Each(AT, list, limit, Binder.SKIP, body, false);
  }

  static Term call(int method, Term... arguments) {
    return new Term.Call(AT, method, List.of(arguments));
  }

  static Term put() {
    return new Term.Put(AT, 0, KEY, apply(Primitive.TUPLE, text("é"), apply(Primitive.MOVE, POT)));
  }

  static Signature signature(String name, boolean isView, Type result, Type... parameters) {
    List<Field> fields =
        IntStream.range(0, parameters.length)
            .mapToObj(i -> new Field("p" + i, parameters[i]))
            .toList();
    return new Signature(name, true, isView, fields, result, Cost.ZERO);
  }

  static Routine routine(Signature signature, Term... body) {
    return new Routine(AT, signature, 0, all(all(body), Term.UNIT));
  }

  static Routine method(String name, Term... body) {
    return routine(signature(name, false, Type.UNIT), body);
  }

  static Program inMethod(Term... body) {
    return service(Term.UNIT, method("m", body));
  }

  /** A view, after a method that does nothing. */
  static Program inView(Term... body) {
    return service(Term.UNIT, method("m"), routine(signature("v", true, Type.UNIT), body));
  }

  static Program service(Term onEnd, Routine... methods) {
    Service service =
        new Service(
            List.of(),
            List.of(new Field("counter", Type.NAT), new Field("pot", Type.TOKENS)),
            List.of(TABLE),
            List.of(methods),
            new Service.Ending(ONE, WALLET, routine(Signature.unnamed(Type.UNIT), onEnd)),
            null);
    return program(service, 1, Term.UNIT);
  }

  /** A block whose slot 0 is a draw on its second purse. */
  static Program inBlock(Term... body) {
    return program(null, 1, body);
  }

  static Program program(Service service, int purseDrawnOn, Term... entry) {
    int services = service == null ? 0 : 1;
    Header header =
        new Header(
            List.of(
                new Header.Parameter("amounts", PARAMETERS.get(0).sort()),
                new Header.Parameter("money", PARAMETERS.get(1).sort())),
            List.of("payer", "wallet"),
            nCopies(1 - services, new Header.Import("other", ChannelType.PLAIN)),
            nCopies(services, new Header.Publication("it", -1, ChannelType.PLAIN)),
            List.of(),
            List.of(new Header.Draw(purseDrawnOn, new Header.Amount.Money(Linear.of(10)))));
    Direct direct =
        new Direct(
            PARAMETERS,
            List.of(Type.stack(Type.FIRST_NAMED_ASSET + 1)),
            nCopies(1 - services, List.of(PAY, LOOK)),
            service,
            routine(Signature.unnamed(Type.UNIT), entry),
            List.of());
    return new Program(header, direct, "");
  }
}
