package tollgate.soundness.services;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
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
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** Writes random services and blocks, with the least constants that the checker accepts. */
final class ProgramGenerator {
  static final Type NUMBERS = Type.list(Type.INT, 3);
  static final Type PAIR = Type.tuple(Type.INT, Type.text(8));
  static final Type PLEDGE = Type.tuple(Type.ADDRESS, Type.TOKENS);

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

  /** The first cell is a hash of all that the code has looked at, so any wrong value shows. */
  private static final List<Field> CELLS =
      fields(Stream.concat(Stream.of(Type.bytes(32), Type.TOKENS, Type.TOKENS), DATA.stream()));

  private static final List<Type> KEYS =
      List.of(
          Type.INT,
          Type.WIDE,
          Type.text(8),
          Type.ADDRESS,
          PAIR,
          Type.tuple(Type.text(8), Type.BOOL, Type.WIDE));
  private static final List<Type> VALUES =
      List.of(Type.UNIT, Type.WIDE, Type.TOKENS, PLEDGE, Type.tuple(Type.TOKENS, PLEDGE), NUMBERS);

  private final Random random;
  private int labels;

  ProgramGenerator(Random random) {
    this.random = random;
  }

  static VerifiedProgram verified(Program draft) {
    return Checker.check(ProgramCodec.encode(Checker.price(draft))).orThrow();
  }

  /** A program with a list of numbers for its parameter, and two purses that it draws on. */
  static Program program(String label, List<List<Signature>> imports, Service service, Term entry) {
    Header header =
        new Header(
            List.of(new Header.Parameter("numbers", NUMBERS.sort())),
            List.of("payer", "a", "b"),
            nCopies(imports.size(), new Header.Import("", ChannelType.PLAIN)),
            nCopies(service == null ? 0 : 1, new Header.Publication(label, -1, ChannelType.PLAIN)),
            List.of(),
            List.of(draw(1, 1000), draw(2, 7)));
    Routine routine = new Routine(Position.NONE, Signature.unnamed(Type.UNIT), 0, entry);
    return new Program(
        header,
        new Direct(List.of(NUMBERS), nCopies(2, Type.TOKENS), imports, service, routine, List.of()),
        "");
  }

  VerifiedProgram service(List<List<Signature>> imports, long nowMs) {
    return withinLimits(() -> draftService(imports, nowMs));
  }

  VerifiedProgram block(List<List<Signature>> imports) {
    return withinLimits(
        () -> program("", imports, null, new TermGenerator(random, null, imports).entry()));
  }

  private Program draftService(List<List<Signature>> imports, long nowMs) {
    List<Service.Table> tables =
        IntStream.range(0, 3)
            .mapToObj(i -> new Service.Table("t" + i, pick(KEYS), pick(VALUES)))
            .toList();
    Term.Given latest = new Term.Literal(new Data.Int(nowMs + random.nextInt(100, 400)));
    Service.Ending ending =
        random.nextInt(3) == 0 ? null : new Service.Ending(latest, new Term.Purse(1), null);
    List<Routine> methods = new ArrayList<>();
    Service growing = new Service(List.of(), CELLS, tables, methods, ending, null);
    TermGenerator terms = new TermGenerator(random, growing, imports);
    for (int i = 0; i < 6; i++) {
      methods.add(terms.method(signature("m" + i, random.nextInt(6) == 0)));
    }
    ending = ending == null ? null : new Service.Ending(latest, ending.heir(), terms.onEnd());
    Service service = new Service(List.of(), CELLS, tables, methods, ending, null);
    return program("s" + labels++, imports, service, terms.entry());
  }

  private Signature signature(String name, boolean isView) {
    Supplier<Type> parameter = () -> isView || random.nextBoolean() ? pick(DATA) : Type.TOKENS;
    List<Field> parameters = fields(Stream.generate(parameter).limit(random.nextInt(4)));
    Type result = pick(isView || random.nextInt(4) == 0 ? DATA : VALUES);
    return new Signature(name, true, isView, parameters, result, Cost.ZERO);
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static VerifiedProgram withinLimits(Supplier<Program> drafts) {
    while (true) {
      try {
        VerifiedProgram program = verified(drafts.get());
        Data longest = new Data.ListOf(nCopies(NUMBERS.bound(), new Data.Int(0)));
        if (program.instantiate(List.of(longest), Market.USERS) instanceof Instance) {
          return program;
        }
      } catch (Refused e) {
        assertThat(e.refusal().cause()).as(e.getMessage()).isEqualTo(Refusal.Cause.LIMIT);
      }
    }
  }

  private static Header.Draw draw(int purse, long tokens) {
    return new Header.Draw(purse, new Header.Amount.Money(Linear.of(tokens)));
  }

  private static List<Field> fields(Stream<Type> types) {
    List<Field> fields = new ArrayList<>();
    types.forEach(type -> fields.add(new Field("f" + fields.size(), type)));
    return fields;
  }
}
