package tollgate.soundness.services;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Position;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.Refused;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** Writes random services and blocks, with the least constants that the checker accepts. */
final class ProgramGenerator {
  static final Type NUMBERS = Type.list(Type.INT, 3);
  static final Type PAIR = Type.tuple(Type.INT, Type.text(8));
  static final List<Type> PARAMETERS = List.of(NUMBERS, Type.ASSET, Type.NAT);

  /** Besides tokens, an issuer deals in its own asset, and any other program in its argument. */
  static final Type MONEY = Type.stack(Type.FIRST_NAMED_ASSET + 1);

  static final Type OWN = Type.stack(Type.FIRST_NAMED_ASSET + PARAMETERS.size());
  static final List<Type> DRAWS = List.of(Type.TOKENS, Type.TOKENS, MONEY);

  /** The types of values with no stack. */
  static final List<Type> DATA =
      List.of(
          Type.INT,
          Type.NAT,
          Type.WIDE,
          Type.BOOL,
          Type.ADDRESS,
          Type.text(8),
          Type.bytes(40),
          NUMBERS,
          PAIR);

  private static final List<Type> KEYS =
      List.of(
          Type.INT,
          Type.WIDE,
          Type.text(8),
          Type.ADDRESS,
          PAIR,
          Type.tuple(Type.text(8), Type.BOOL, Type.WIDE));

  static final Routine UPGRADE =
      new Routine(
          Position.NONE,
          new Signature(
              Service.UPGRADE,
              true,
              false,
              fields(Stream.of(Type.bytes(48 << 10))),
              Type.UNIT,
              Cost.ZERO),
          0,
          new Term.Apply(Position.NONE, Primitive.UPGRADE, List.of(new Term.Local(0)), null));

  private final Random random;
  private int labels;

  ProgramGenerator(Random random) {
    this.random = random;
  }

  static VerifiedProgram verified(Program draft) {
    boolean isFinal = draft.service() == null || draft.service().upgrading() == null;
    return verified(draft, isFinal ? Signature::cost : ProgramGenerator::withRoomToGrow);
  }

  static Cost withRoomToGrow(Signature need) {
    Cost cost = need.cost();
    Cost more = new Cost(32, need.isView() ? 0 : 8, 16_000);
    return need.name().equals(Service.UPGRADE) ? cost : cost.plus(more);
  }

  static VerifiedProgram verified(Program draft, Function<Signature, Cost> stated) {
    // Decoded types are not shared, so joining them can pass a limit that the draft kept.
    return switch (Checker.check(ProgramCodec.encode(Checker.price(draft, stated)))) {
      case VerifiedProgram program -> program;
      case Refusal refusal -> throw new Refused(refusal.cause(), refusal.message());
    };
  }

  /**
   * A program with a list of numbers, an asset and an amount for its parameters, and two purses
   * that it draws on.
   */
  static Program program(String label, List<List<Signature>> imports, Service service, Term entry) {
    Header header =
        new Header(
            PARAMETERS.stream().map(it -> new Header.Parameter(it.toString(), it.sort())).toList(),
            List.of("payer", "a", "b"),
            nCopies(imports.size(), new Header.Import("", ChannelType.PLAIN)),
            nCopies(service == null ? 0 : 1, new Header.Publication(label, -1, ChannelType.PLAIN)),
            List.of(),
            List.of(
                draw(1, Linear.of(1000)),
                draw(2, Linear.of(7)),
                draw(1, new Linear(0, List.of(new Linear.Term(1, Measure.of(2)))))));
    Routine routine = new Routine(Position.NONE, Signature.unnamed(Type.UNIT), 0, entry);
    return new Program(
        header, new Direct(PARAMETERS, DRAWS, imports, service, routine, List.of()), "");
  }

  static List<Data> arguments(List<Data> numbers, Hash money, long amount) {
    return List.of(new Data.ListOf(numbers), new Data.Blob(Values.of(money)), new Data.Int(amount));
  }

  static List<Signature> assumed(Service service) {
    return offered(service).stream().map(Signature::exported).toList();
  }

  /** Random arguments would be no code, so only {@link #posting} calls {@code upgrade}. */
  static List<Signature> offered(Service service) {
    return service.published().stream().filter(it -> !it.name().equals(Service.UPGRADE)).toList();
  }

  /** A block that posts a service's next code as the purse {@code a}. */
  VerifiedProgram posting(Model.Party party, List<Model.Party> newImports) {
    Service service = party.service;
    Signature method =
        signature("m" + offered(service).size(), false, service.assets().isEmpty() ? MONEY : OWN);
    byte[] code = new UpgradeGenerator(random, party, newImports, method).generate().bytes();
    Term argument = new Term.Literal(new Data.Blob(Bytes.wrap(code)));
    Term entry = new Term.Invoke(Position.NONE, 0, 0, 1, List.of(argument));
    Signature upgrade = service.method(Service.UPGRADE).signature();
    return verified(program("", List.of(List.of(upgrade)), null, entry));
  }

  VerifiedProgram service(List<List<Signature>> imports, long nowMs, boolean issues) {
    return withinLimits(() -> draftService(imports, nowMs, issues));
  }

  VerifiedProgram block(List<List<Signature>> imports) {
    return withinLimits(
        () -> program("", imports, null, new TermGenerator(random, null, imports).entry()));
  }

  private Program draftService(List<List<Signature>> imports, long nowMs, boolean issues) {
    List<Service.Asset> assets = issues ? List.of(new Service.Asset("own", true)) : List.of();
    Type other = issues ? OWN : MONEY;
    // The first cell is a hash of all that the code has looked at, so any wrong value shows.
    List<Field> cells =
        fields(
            Stream.concat(
                Stream.of(Type.bytes(32), Type.TOKENS, Type.TOKENS, other, other), DATA.stream()));
    List<Service.Table> tables =
        IntStream.range(0, 3)
            .mapToObj(i -> new Service.Table("t" + i, pick(KEYS), pick(values(other))))
            .toList();
    Term.Given latest = new Term.Literal(new Data.Int(nowMs + random.nextInt(100, 400)));
    Service.Ending ending =
        issues || random.nextInt(6) == 0
            ? null
            : new Service.Ending(latest, new Term.Purse(1), null);
    List<Routine> methods = new ArrayList<>();
    Term.Given notice = new Term.Literal(new Data.Int(random.nextInt(30)));
    Service.Upgrading upgrading =
        random.nextInt(3) == 0 ? new Service.Upgrading(new Term.Purse(1), notice) : null;
    Service growing = new Service(assets, cells, tables, methods, ending, upgrading);
    TermGenerator terms = new TermGenerator(random, growing, imports);
    for (int i = 0; i < 6; i++) {
      methods.add(terms.method(signature("m" + i, random.nextInt(6) == 0, other), i));
    }
    if (upgrading != null) {
      methods.add(UPGRADE);
    }
    ending = ending == null ? null : new Service.Ending(latest, ending.heir(), terms.onEnd());
    Service service = new Service(assets, cells, tables, methods, ending, upgrading);
    return program("s" + labels++, imports, service, terms.entry());
  }

  private Signature signature(String name, boolean isView, Type other) {
    Supplier<Type> parameter =
        () -> isView || random.nextBoolean() ? pick(DATA) : pick(List.of(Type.TOKENS, other));
    List<Field> parameters = fields(Stream.generate(parameter).limit(random.nextInt(4)));
    Type result = pick(isView || random.nextInt(4) == 0 ? DATA : values(other));
    return new Signature(name, true, isView, parameters, result, Cost.ZERO);
  }

  private static List<Type> values(Type other) {
    Type pledge = Type.tuple(Type.ADDRESS, Type.TOKENS);
    return List.of(
        Type.UNIT, Type.WIDE, Type.TOKENS, other, pledge, Type.tuple(other, pledge), NUMBERS);
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static VerifiedProgram withinLimits(Supplier<Program> drafts) {
    while (true) {
      try {
        VerifiedProgram program = verified(drafts.get());
        List<Data> longest = nCopies(NUMBERS.bound(), new Data.Int(0));
        if (program.instantiate(arguments(longest, Values.TOKEN, 0), Market.USERS)
            instanceof Instance) {
          return program;
        }
      } catch (Refused e) {
        assertThat(e.refusal().cause()).as(e.getMessage()).isEqualTo(Refusal.Cause.LIMIT);
      }
    }
  }

  private static Header.Draw draw(int purse, Linear amount) {
    return new Header.Draw(purse, new Header.Amount.Money(amount));
  }

  private static List<Field> fields(Stream<Type> types) {
    List<Field> fields = new ArrayList<>();
    types.forEach(type -> fields.add(new Field("f" + fields.size(), type)));
    return fields;
  }
}
