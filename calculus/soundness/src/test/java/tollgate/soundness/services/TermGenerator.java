package tollgate.soundness.services;

import static tollgate.kernel.service.Primitive.ADD;
import static tollgate.kernel.service.Primitive.ANNOUNCE;
import static tollgate.kernel.service.Primitive.ASSET;
import static tollgate.kernel.service.Primitive.CALLER;
import static tollgate.kernel.service.Primitive.COLLECT;
import static tollgate.kernel.service.Primitive.CONCAT;
import static tollgate.kernel.service.Primitive.CONTAINS;
import static tollgate.kernel.service.Primitive.COUNT;
import static tollgate.kernel.service.Primitive.DEPOSIT;
import static tollgate.kernel.service.Primitive.DIVIDE;
import static tollgate.kernel.service.Primitive.EMIT;
import static tollgate.kernel.service.Primitive.ENDS_AT;
import static tollgate.kernel.service.Primitive.END_AT;
import static tollgate.kernel.service.Primitive.EQUAL;
import static tollgate.kernel.service.Primitive.GREATER;
import static tollgate.kernel.service.Primitive.GREATER_OR_EQUAL;
import static tollgate.kernel.service.Primitive.HEIGHT;
import static tollgate.kernel.service.Primitive.HOME;
import static tollgate.kernel.service.Primitive.JOIN;
import static tollgate.kernel.service.Primitive.LENGTH;
import static tollgate.kernel.service.Primitive.LESS;
import static tollgate.kernel.service.Primitive.LESS_OR_EQUAL;
import static tollgate.kernel.service.Primitive.LIST;
import static tollgate.kernel.service.Primitive.MAX;
import static tollgate.kernel.service.Primitive.MIN;
import static tollgate.kernel.service.Primitive.MOVE;
import static tollgate.kernel.service.Primitive.MULTIPLY;
import static tollgate.kernel.service.Primitive.NEGATE;
import static tollgate.kernel.service.Primitive.NOT;
import static tollgate.kernel.service.Primitive.NOT_EQUAL;
import static tollgate.kernel.service.Primitive.NOW;
import static tollgate.kernel.service.Primitive.NTH;
import static tollgate.kernel.service.Primitive.REHOME;
import static tollgate.kernel.service.Primitive.REMAINDER;
import static tollgate.kernel.service.Primitive.SELF;
import static tollgate.kernel.service.Primitive.SHA_256;
import static tollgate.kernel.service.Primitive.SLICE;
import static tollgate.kernel.service.Primitive.SPLIT;
import static tollgate.kernel.service.Primitive.SUBTRACT;
import static tollgate.kernel.service.Primitive.TO_BYTE_ARRAY;
import static tollgate.kernel.service.Primitive.TO_TEXT;
import static tollgate.kernel.service.Primitive.TO_UTF8_BYTES;
import static tollgate.kernel.service.Primitive.TUPLE;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Position;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** Writes random terms of the right shapes for one program. Their values need not fit. */
final class TermGenerator {
  /** So many first methods use no caller and no import, so that timers and the end can run them. */
  static final int ALONE = 3;

  private static final List<String> TEXTS = List.of("", "a", "a\0", "ab", "é", "\uFFFD", "😀");
  private static final Term.Place DIGEST = new Term.Cell(0);

  private final Random random;
  private final Service service;
  private final List<List<Signature>> imports;
  private final boolean issues;

  /** Whether only the entry moves the end, so that timers are set past one that is final. */
  private final boolean fixesEnd;

  /** The type of its stacks that are not tokens. */
  private final Type other;

  private final List<Type> locals = new ArrayList<>();
  private Signature routine;
  private int callable;
  private boolean isAlone;
  private int depth;
  private int line;

  /** The service is null for a block. Its list of methods grows as they are written. */
  TermGenerator(Random random, Service service, List<List<Signature>> imports) {
    this.random = random;
    this.service = service;
    this.imports = imports;
    this.issues = service != null && !service.assets().isEmpty();
    this.fixesEnd = service != null && service.ending() != null && oneIn(4);
    this.other = issues ? ProgramGenerator.OWN : ProgramGenerator.MONEY;
  }

  Routine method(Signature signature, int index) {
    enter(signature, index, index < ALONE);
    return new Routine(at(), signature, 0, block(signature.result(), random.nextInt(2, 7)));
  }

  Routine onEnd() {
    enter(Signature.unnamed(Type.UNIT), ALONE, true);
    return new Routine(at(), routine, 0, block(Type.UNIT, 3));
  }

  /** An upgrade's entry. */
  Term firstValue(int cell) {
    enter(Signature.unnamed(Type.UNIT), 0, true);
    locals.addAll(ProgramGenerator.DRAWS);
    return assign(new Term.Cell(cell), service.cells().get(cell).type());
  }

  Term entry() {
    enter(Signature.unnamed(Type.UNIT), service == null ? 0 : ALONE, false);
    locals.addAll(ProgramGenerator.DRAWS);
    Term first = service == null ? invoke() : assign(new Term.Cell(1), Type.TOKENS);
    Term issue = issues ? all(issueTo(new Term.Purse(1)), issueTo(new Term.Purse(2))) : Term.UNIT;
    Term kept = service == null ? Term.UNIT : new Term.Assign(at(), new Term.Cell(4), usersStack());
    Term end = fixesEnd ? apply(END_AT, soon(100)) : Term.UNIT;
    return all(first, issue, kept, end, block(Type.UNIT, random.nextInt(3)));
  }

  private void enter(Signature signature, int methods, boolean alone) {
    routine = signature;
    callable = methods;
    isAlone = alone;
    locals.clear();
    signature.parameters().forEach(parameter -> locals.add(parameter.type()));
  }

  private Term block(Type result, int statements) {
    List<Term> terms = new ArrayList<>(Stream.generate(this::statement).limit(statements).toList());
    terms.add(value(result));
    return new Term.Block(terms);
  }

  private Term statement() {
    depth++;
    Term term = null;
    while (term == null) {
      term = depth > 3 ? Term.UNIT : routine.isView() || oneIn(2) ? reading() : changing();
    }
    depth--;
    return all(term, Term.UNIT);
  }

  /** This and the next give null if what they chose cannot stand here. */
  private Term reading() {
    Type type = pick(ProgramGenerator.DATA);
    return switch (random.nextInt(12)) {
      case 0, 1 -> use(value(type), type);
      case 2 -> new Term.If(at(), value(Type.BOOL), statement(), oneIn(4) ? exit() : statement());
      case 3 -> each(this::statement, false);
      case 4, 5 -> service == null ? null : lookUp(random.nextInt(3));
      case 6, 7 -> service == null ? null : scan(random.nextInt(3));
      case 8 -> callable == 0 ? null : call(random.nextInt(callable));
      case 9, 10 -> isAlone || imports.isEmpty() ? null : invoke();
      default -> {
        int slot = random.nextInt(locals.size() + 1) - 1;
        yield slot < 0 ? null : assign(new Term.Local(slot), locals.get(slot));
      }
    };
  }

  private Term changing() {
    int choice = random.nextInt(service == null ? 3 : issues ? 15 : 12);
    return switch (choice) {
      case 0 -> fallible(Type.UNIT, DEPOSIT, stackPlace(), value(Type.ADDRESS));
      case 1 -> {
        Type type = anyStack();
        yield use(stack(type), type);
      }
      case 2 ->
          oneIn(2) ? apply(ANNOUNCE, anyData()) : fallible(Type.UNIT, EMIT, address(), anyData());
      case 3, 4, 5 -> {
        int cell = random.nextInt(1, choice == 3 ? service.cells().size() : 5);
        yield assign(new Term.Cell(cell), service.cells().get(cell).type());
      }
      case 6 -> service.ending() != null && !fixesEnd && oneIn(4) ? apply(END_AT, soon(300)) : null;
      case 7 -> callable == 0 ? null : schedule();
      case 12 -> issueTo(address());
      case 13 -> fallible(Type.UNIT, Primitive.BURN, stackPlace());
      case 14 ->
          fallible(Type.UNIT, Primitive.FREEZE, assetOf(other), address(), literal(oneIn(3)));
      default -> {
        int index = random.nextInt(3);
        Service.Table table = service.tables().get(index);
        yield new Term.Put(at(), index, value(table.key()), value(table.value()));
      }
    };
  }

  /** For a service to keep, so that freezes meet stacks that are held. */
  private Term usersStack() {
    Term.Place cell = new Term.Cell(3);
    return issues
        ? all(mintInto(cell), apply(REHOME, cell, new Term.Purse(2)))
        : apply(MOVE, new Term.Local(2));
  }

  private Term mintInto(Term.Place cell) {
    Term amount = literal(BigInteger.valueOf(5000));
    return new Term.Assign(at(), cell, fallible(other, Primitive.MINT, assetOf(other), amount));
  }

  private Term issueTo(Term address) {
    Term.Place cell = new Term.Cell(3);
    return all(mintInto(cell), fallible(Type.UNIT, DEPOSIT, cell, address));
  }

  private Term assign(Term.Place place, Type type) {
    Term value = value(type);
    boolean isTested = place instanceof Term.Cell || type.hasStack();
    return new Term.Assign(
        at(), place, isTested ? value : new Term.Fit(at(), type, value, new Term.Blank(type)));
  }

  /** Binds a value's parts, adds them to the digest, and goes on with them in scope. */
  private Term use(Term value, Type type) {
    int first = locals.size();
    Term fitted = new Term.Fit(at(), type, value, type.hasStack() ? null : new Term.Blank(type));
    List<Term> terms = new ArrayList<>(List.of(new Term.Let(binder(type), fitted)));
    for (int slot = first; slot < locals.size() && service != null && !routine.isView(); slot++) {
      Term local = new Term.Local(slot);
      Term seen = apply(TUPLE, DIGEST, locals.get(slot).hasStack() ? apply(COUNT, local) : local);
      terms.add(new Term.Assign(at(), DIGEST, apply(SHA_256, apply(TO_BYTE_ARRAY, seen))));
    }
    terms.add(oneIn(2) ? statement() : Term.UNIT);
    locals.subList(first, locals.size()).clear();
    return new Term.Block(terms);
  }

  private Binder binder(Type type) {
    if (oneIn(12)) {
      return Binder.SKIP;
    }
    if (type.kind() == Type.Kind.TUPLE && (type.hasStack() || oneIn(2))) {
      return new Binder.Fields(type.parts().stream().map(this::binder).toList());
    }
    locals.add(type);
    return new Binder.Bind(locals.size() - 1);
  }

  private Term each(Supplier<Term> body, boolean collects) {
    Term list = service == null && oneIn(2) ? new Term.Input(0) : value(ProgramGenerator.NUMBERS);
    int slot = locals.size();
    locals.add(Type.INT);
    Term turn = body.get();
    locals.removeLast();
    return new Term.Each(at(), list, oneIn(8) ? 2 : 3, new Binder.Bind(slot), turn, collects);
  }

  private Term lookUp(int index) {
    Service.Table table = service.tables().get(index);
    Term.Lookup.Mode mode =
        routine.isView() ? Term.Lookup.Mode.GET : pick(List.of(Term.Lookup.Mode.values()));
    Type type =
        switch (mode) {
          case GET -> table.value().counted();
          case TAKE -> table.value();
          case HAS -> Type.BOOL;
          case REMOVE -> Type.UNIT;
        };
    return use(new Term.Lookup(at(), mode, index, value(table.key()), fallback(type)), type);
  }

  private Term scan(int index) {
    Service.Table table = service.tables().get(index);
    Term.Scan.Mode mode =
        routine.isView() ? Term.Scan.Mode.ROWS : pick(List.of(Term.Scan.Mode.values()));
    int limit = mode == Term.Scan.Mode.ROWS ? 3 : 1;
    Type pair = Type.tuple(table.key(), table.value());
    Type type =
        switch (mode) {
          case FIRST -> pair.counted();
          case TAKE_FIRST -> pair;
          case ROWS -> Type.list(pair.counted(), limit);
        };
    List<Term> under =
        table.key().parts().stream().limit(random.nextInt(3)).map(this::value).toList();
    Term after = oneIn(3) ? value(table.key()) : null;
    return use(new Term.Scan(at(), mode, index, limit, under, after, fallback(type)), type);
  }

  private Term call(int index) {
    Signature method = service.methods().get(index).signature();
    return routine.isView() && !method.isView()
        ? null
        : use(new Term.Call(at(), index, arguments(method)), method.result());
  }

  private Term invoke() {
    int callee = random.nextInt(imports.size());
    int index = random.nextInt(imports.get(callee).size());
    Signature method = imports.get(callee).get(index);
    int purse = service == null ? random.nextInt(1, 3) : Term.Invoke.NO_PURSE;
    return routine.isView() && !method.isView()
        ? null
        : use(
            new Term.Invoke(
                at(),
                callee,
                index,
                purse,
                arguments(method),
                !routine.isView() && oneIn(8) ? estate(purse) : null),
            guessed(method.result()));
  }

  /** An import's stacks of any asset are taken for this program's, which they mostly are. */
  private Type guessed(Type type) {
    return type.kind() == Type.Kind.TUPLE
        ? Type.tuple(type.parts().stream().map(this::guessed).toList())
        : type.equals(Type.stack(Type.ANY_ASSET)) ? other : type;
  }

  private Term estate(int purse) {
    Term heir = oneIn(4) ? estate(purse) : service == null ? new Term.Purse(purse) : apply(SELF);
    Term birth = oneIn(8) ? value(Type.INT) : literal(BigInteger.ZERO);
    return apply(Primitive.ESTATE, assetOf(anyStack()), literal(Values.of(Hash.ZERO)), birth, heir);
  }

  private Term schedule() {
    Term.Place fuel = oneIn(2) ? stackPlace() : null;
    int index = random.nextInt(Math.min(ALONE, callable + (fuel == null ? 0 : 1)));
    Signature method = index == callable ? routine : service.methods().get(index).signature();
    List<Term> arguments = arguments(method);
    Term time = soon(60);
    // The compiler lets no upgradable service that ends owe a timer's else.
    boolean onlyStops = service.upgrading() != null && service.ending() != null;
    Term otherwise = onlyStops ? oneIn(8) ? null : Term.UNIT : fallback(Type.UNIT);
    return new Term.Schedule(at(), index, arguments, time, fuel, otherwise);
  }

  private List<Term> arguments(Signature method) {
    return method.parameters().stream().map(it -> value(guessed(it.type()))).toList();
  }

  private Term value(Type type) {
    List<Term.Place> places = places(type);
    if (!type.hasStack() && !places.isEmpty() && oneIn(3)) {
      return pick(places);
    }
    boolean isLeaf = ++depth > 5 || oneIn(2);
    Term term =
        !isLeaf && oneIn(8)
            ? new Term.If(at(), value(Type.BOOL), value(type), value(type))
            : switch (type.kind()) {
              case INT, NAT, WIDE -> isLeaf ? number(type) : arithmetic(type);
              case BOOL -> isLeaf ? literal(random.nextBoolean()) : test();
              case ADDRESS, ASSET -> address();
              case TEXT -> isLeaf || !oneIn(3) ? literal(pick(TEXTS)) : text(type);
              case BYTES -> isLeaf ? literal(Bytes.fromHex("00ff")) : bytes(type);
              case LIST -> isLeaf ? list(type) : listOperation(type);
              case TUPLE ->
                  apply(TUPLE, type.parts().stream().map(this::value).toArray(Term[]::new));
              case STACK -> depth > 6 ? new Term.Blank(type) : stack(type);
            };
    depth--;
    return term;
  }

  /** Mostly small, so that keys meet. A wide one is next to a power of two where a type ends. */
  private Term number(Type type) {
    if (!oneIn(type.equals(Type.WIDE) ? 2 : 60)) {
      return literal(BigInteger.valueOf(random.nextInt(type.equals(Type.NAT) ? 0 : -1, 4)));
    }
    BigInteger last =
        BigInteger.TWO.pow(pick(List.of(32, 63, 63, 64, 128, 255))).subtract(BigInteger.ONE);
    BigInteger near = last.bitLength() < 255 && oneIn(2) ? last.add(BigInteger.ONE) : last;
    BigInteger signed = oneIn(2) ? near : near.not();
    return signed.bitLength() < 64 ? literal(signed) : new Term.WideLiteral(signed);
  }

  private Term arithmetic(Type type) {
    Type sequence = oneIn(2) ? ProgramGenerator.NUMBERS : Type.bytes(40);
    return switch (random.nextInt(10)) {
      case 0 -> apply(COUNT, stackPlace());
      case 1 -> apply(LENGTH, value(oneIn(2) ? sequence : Type.text(8)));
      case 2 -> fallible(type, NTH, value(sequence), value(type));
      case 3 -> new Term.Select(value(ProgramGenerator.PAIR), 0);
      case 4 -> apply(service != null && service.ending() != null ? ENDS_AT : HEIGHT);
      case 5 -> fallible(type, NEGATE, value(type));
      default ->
          fallible(
              type,
              pick(List.of(ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, MIN, MAX)),
              value(type),
              value(type));
    };
  }

  private Term test() {
    Type type = pick(ProgramGenerator.DATA);
    Primitive op = pick(List.of(LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL));
    return oneIn(6)
        ? apply(NOT, apply(CONTAINS, value(ProgramGenerator.NUMBERS), value(Type.WIDE)))
        : apply(op, value(type), value(type));
  }

  private Term address() {
    return switch (random.nextInt(7)) {
      case 0 -> isAlone || routine.isView() || !routine.isPublic() ? address() : apply(CALLER);
      case 1 -> service == null ? address() : apply(SELF);
      case 2 -> fallible(Type.ADDRESS, HOME, stackPlace());
      case 3 ->
          oneIn(20)
              ? literal(Bytes.EMPTY)
              : literal(Values.of(Hash.ofText("" + random.nextLong())));
      case 4 ->
          imports.isEmpty() ? address() : new Term.AddressOf(at(), random.nextInt(imports.size()));
      default -> new Term.Purse(random.nextInt(1, 3));
    };
  }

  private Term text(Type type) {
    return oneIn(2)
        ? apply(CONCAT, value(type), value(type))
        : apply(
            TO_TEXT, value(pick(List.of(Type.INT, Type.WIDE, Type.BOOL, Type.bytes(40), type))));
  }

  private Term bytes(Type type) {
    return switch (random.nextInt(5)) {
      case 0 -> apply(TO_UTF8_BYTES, value(Type.text(8)));
      case 1 -> apply(TO_BYTE_ARRAY, anyData());
      case 2 -> apply(ASSET, stackPlace());
      default -> spliced(type);
    };
  }

  private Term list(Type type) {
    Term[] items =
        Stream.generate(() -> value(type.item())).limit(random.nextInt(3)).toArray(Term[]::new);
    return items.length == 0 ? new Term.Blank(type) : apply(LIST, items);
  }

  private Term listOperation(Type type) {
    return oneIn(2) ? each(() -> value(type.item()), true) : spliced(type);
  }

  private Term spliced(Type type) {
    return oneIn(2)
        ? apply(CONCAT, value(type), value(type))
        : apply(SLICE, value(type), value(Type.INT), value(Type.WIDE));
  }

  private Term stack(Type type) {
    Term.Place place = pick(places(type));
    return switch (random.nextInt(
        service == null ? 7 : type.equals(ProgramGenerator.OWN) ? 10 : 8)) {
      case 0, 1, 2 -> apply(MOVE, place);
      case 3, 4 -> fallible(type, SPLIT, place, value(Type.INT));
      case 5 ->
          fallible(type, JOIN, place, oneIn(8) ? stackPlace() : pick(places(type)), address());
      case 6 -> fallible(type, REHOME, place, all(statement(), address()));
      case 7 -> apply(COLLECT, assetOf(type));
      default -> {
        Term most = literal(BigInteger.valueOf(ServiceLimits.SUPPLY_MAX / 2));
        yield fallible(type, Primitive.MINT, assetOf(type), oneIn(8) ? most : value(Type.WIDE));
      }
    };
  }

  private Term assetOf(Type stack) {
    if (stack.equals(ProgramGenerator.OWN)) {
      return apply(Primitive.ISSUED, literal(BigInteger.ZERO));
    }
    return stack.equals(Type.TOKENS) ? new Term.Blank(Type.ASSET) : new Term.Input(1);
  }

  private Type anyStack() {
    return oneIn(2) ? Type.TOKENS : other;
  }

  private Term.Place stackPlace() {
    return pick(places(anyStack()));
  }

  private List<Term.Place> places(Type type) {
    List<Field> cells = service == null ? List.of() : service.cells();
    return Stream.<Term.Place>concat(
            IntStream.range(0, locals.size())
                .filter(i -> locals.get(i).equals(type))
                .mapToObj(Term.Local::new),
            IntStream.range(0, cells.size())
                .filter(i -> cells.get(i).type().equals(type))
                .mapToObj(Term.Cell::new))
        .toList();
  }

  private Term anyData() {
    return value(pick(ProgramGenerator.DATA));
  }

  private Term soon(int withinMs) {
    return apply(ADD, apply(NOW), literal(BigInteger.valueOf(random.nextInt(-10, withinMs))));
  }

  private Term fallback(Type type) {
    return depth > 6 || oneIn(2)
        ? new Term.Blank(type)
        : oneIn(12) ? null : oneIn(12) ? exit() : value(type);
  }

  private Term exit() {
    return oneIn(2)
        ? new Term.Abort(at(), literal("no"))
        : new Term.Return(at(), value(routine.result()));
  }

  private Term fallible(Type type, Primitive op, Term... operands) {
    return new Term.Apply(at(), op, List.of(operands), fallback(type));
  }

  private Term apply(Primitive op, Term... operands) {
    return new Term.Apply(at(), op, List.of(operands), null);
  }

  private static Term literal(Object value) {
    return new Term.Literal(Values.toData(value));
  }

  private static Term all(Term... terms) {
    return new Term.Block(List.of(terms));
  }

  /** Each term has a line of its own, so a fault names it. */
  private int at() {
    return Position.of(++line, 1);
  }

  private boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
