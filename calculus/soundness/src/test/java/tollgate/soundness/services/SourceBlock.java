package tollgate.soundness.services;

import static tollgate.soundness.services.Library.pick;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tollgate.soundness.services.Shape.Kind;
import tollgate.soundness.services.Values.Tuple;

/** Writes a random block that uses a {@link Library}, and works out what it does as it goes. */
final class SourceBlock {
  private static final String IMPORT = "it";
  private static final String PATH = IMPORT + ".";

  private record Local(String name, Shape type, Object value) {}

  private final Random random;

  /** What the block is built against, which may be older than what runs. */
  private final Library known;

  /** The members that each service on a call's way has. */
  private final List<Library> passed;

  private final List<Local> locals = new ArrayList<>();
  private final StringBuilder code = new StringBuilder();

  /** What the library keeps once the block has run, unless it aborts. */
  final Map<Shape, Object> kept;

  boolean aborts;

  SourceBlock(Random random, Library known, List<Library> passed, Map<Shape, Object> kept) {
    this.random = random;
    this.known = known;
    this.passed = passed;
    this.kept = new HashMap<>(kept);
    literal(Shape.NUMBER);
    literal(known.shape(random, 2));
    for (int i = 0; i < 5; i++) {
      statement();
    }
  }

  String source() {
    return "purse me\nimport service %s\natomic as me {\n%sreturn (%s)\n}"
        .formatted(IMPORT, code, String.join(", ", locals.stream().map(Local::name).toList()));
  }

  String output() {
    return Shape.printed(new Tuple(locals.stream().map(Local::value).toList()));
  }

  /** Goes on to use a value as some other type, and says whether it is one. */
  boolean confuse() {
    Local from = pick(random, locals);
    Shape type = withOtherMeanings(from.type());
    let(type, from.name(), from.value());
    return type.admits(from.value(), known.members());
  }

  private Shape withOtherMeanings(Shape type) {
    Shape[] parts = type.parts().stream().map(this::withOtherMeanings).toArray(Shape[]::new);
    return switch (type.kind()) {
      case TEXT, ENUMERATION -> pick(random, Library.ENUMERATIONS);
      case LIST, OPTION -> Shape.of(random.nextBoolean() ? Kind.OPTION : Kind.LIST, parts);
      default -> Shape.of(type.kind(), parts);
    };
  }

  private void statement() {
    Local one = pick(random, locals);
    Shape shared = pick(random, known.types());
    switch (random.nextInt(9)) {
      case 0 -> {
        int i = random.nextInt(Library.LEAVES.size());
        let(Library.LEAVES.get(i), PATH + "C" + i, known.constants().get(i));
      }
      case 1 -> {
        Local other = literal(one.type());
        let(Shape.BOOL, one.name() + " == " + other.name(), one.value().equals(other.value()));
      }
      case 2 -> let(Shape.of(Kind.OPTION, one.type()), some(one), List.of(one.value()));
      case 3, 4 -> takeApart(one);
      case 5 -> put(shared, literal(shared));
      case 6 -> {
        Object value = known.value(random, shared, true);
        put(shared, declare(shared, shared.erased(), Shape.printed(value), value));
        locals.removeLast();
      }
      default -> get(shared);
    }
  }

  private static String some(Local item) {
    return "some(" + item.name() + ")";
  }

  private void takeApart(Local whole) {
    Shape type = whole.type();
    switch (type.kind()) {
      case ENUMERATION -> let(Shape.TEXT, "toString(" + whole.name() + ")", whole.value());
      case TUPLE -> let(type.part(0), whole.name() + ".0", Values.items(whole.value()).getFirst());
      case OPTION, LIST -> {
        Object otherwise = known.value(random, type.part(0), false);
        List<?> items = Values.items(whole.value());
        let(
            type.part(0),
            "%s%s else %s"
                .formatted(
                    whole.name(),
                    type.kind() == Kind.LIST ? "[0]" : "",
                    type.part(0).literal(otherwise, PATH)),
            items.isEmpty() ? otherwise : items.getFirst());
      }
      default -> literal(known.shape(random, 2));
    }
  }

  private void put(Shape type, Local value) {
    code.append("%sput%s(%s)\n".formatted(PATH, type.name(), value.name()));
    cross(type, value.value());
    kept.put(type, value.value());
  }

  private void get(Shape type) {
    Object value = kept.get(type);
    if (value == null) {
      put(type, literal(type));
      return;
    }
    cross(type, value);
    aborts |= !type.admits(value, known.members());
    if (code.indexOf("draw(") >= 0 || random.nextBoolean()) {
      let(type, PATH + "get" + type.name() + "()", value);
    } else {
      code.append("let (got, _) = %spass%s(draw(me, 1))\n".formatted(PATH, type.name()));
      let(type, "got", value);
    }
  }

  private void cross(Shape type, Object value) {
    aborts |= passed.stream().anyMatch(it -> !type.admits(value, it.members()));
  }

  private Local literal(Shape type) {
    Object value = known.value(random, type, false);
    return let(type, type.literal(value, PATH), value);
  }

  private Local let(Shape type, String source, Object value) {
    return declare(type, type.spelled(PATH), source, value);
  }

  private Local declare(Shape type, String spelled, String source, Object value) {
    Local local = new Local("v" + code.length(), type, value);
    code.append("let %s: %s = %s\n".formatted(local.name(), spelled, source));
    locals.add(local);
    return local;
  }
}
