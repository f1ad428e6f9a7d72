package tollgate.soundness.services;

import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import tollgate.soundness.services.Shape.Kind;
import tollgate.soundness.services.Values.Tuple;

/**
 * The random enumerations, types and constants of a service, which keeps one value of each type.
 *
 * @param members by each enumeration's name. The two have some in common
 * @param types with the names {@code T0} and so on
 * @param constants one for each of {@link #LEAVES}, with the names {@code C0} and so on
 */
record Library(Map<String, List<String>> members, List<Shape> types, List<Object> constants) {
  static final List<String> WORDS = List.of("Ay", "Be", "Ce", "De", "TheLongestNameThatMayBe_");
  static final List<Shape> ENUMERATIONS =
      Stream.of("E0", "E1").map(Shape.of(Kind.ENUMERATION)::named).toList();
  static final List<Shape> LEAVES =
      Stream.concat(ENUMERATIONS.stream(), Stream.of(Shape.NUMBER, Shape.BOOL, Shape.TEXT))
          .toList();

  static Library of(Random random) {
    Library empty = new Library(Map.of(), new ArrayList<>(), List.of());
    for (int i = 0; i < 3; i++) {
      empty.types.add(empty.compound(random, 2).named("T" + i));
    }
    return empty.next(random);
  }

  /** An upgrade: more members, in another order, and other constants. */
  Library next(Random random) {
    Library next = new Library(new TreeMap<>(), types, new ArrayList<>());
    for (Shape it : ENUMERATIONS) {
      Stream<String> kept = members.getOrDefault(it.name(), List.of()).stream();
      Stream<String> added = Stream.generate(() -> pick(random, WORDS)).limit(2);
      List<String> all = new ArrayList<>(Stream.concat(kept, added).distinct().toList());
      Collections.shuffle(all, random);
      next.members.put(it.name(), all);
    }
    LEAVES.forEach(it -> next.constants.add(next.value(random, it, false)));
    return next;
  }

  Shape shape(Random random, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return compound(random, depth);
    }
    return pick(random, depth > 0 && !types.isEmpty() && random.nextBoolean() ? types : LEAVES);
  }

  private Shape compound(Random random, int depth) {
    Shape first = shape(random, depth - 1);
    return switch (random.nextInt(4)) {
      case 0 -> Shape.of(Kind.LIST, first);
      case 1 -> Shape.of(Kind.TUPLE, first, pick(random, ENUMERATIONS));
      default -> Shape.of(Kind.OPTION, first);
    };
  }

  /** A reckless one has any words for members. */
  Object value(Random random, Shape type, boolean isReckless) {
    return switch (type.kind()) {
      case NUMBER -> BigInteger.valueOf(random.nextInt(3));
      case BOOL -> random.nextBoolean();
      case TEXT -> pick(random, WORDS);
      case ENUMERATION -> pick(random, isReckless ? WORDS : members.get(type.name()));
      case TUPLE ->
          new Tuple(type.parts().stream().map(it -> value(random, it, isReckless)).toList());
      case OPTION, LIST ->
          Stream.generate(() -> value(random, type.part(0), isReckless))
              .limit(Math.min(random.nextInt(3), type.kind() == Kind.LIST ? Shape.ITEMS_MAX : 1))
              .toList();
    };
  }

  String source() {
    StringBuilder text = new StringBuilder("purse admin\nconst ITEMS = " + Shape.ITEMS_MAX + "\n");
    members.forEach(
        (name, all) -> text.append("enum %s { %s }\n".formatted(name, String.join(", ", all))));
    types.forEach(it -> text.append("type %s = %s\n".formatted(it.name(), it.definition(""))));
    for (int i = 0; i < LEAVES.size(); i++) {
      text.append("const C%d = %s\n".formatted(i, LEAVES.get(i).literal(constants.get(i), "")));
    }
    return text
        + "service \"lib\" ends never to admin upgradable<4> by admin after 0 {\n"
        + forEachType(
            """
            table kept%1$s: Nat -> %1$s
            method put%1$s(value: %1$s) { kept%1$s.put(0, value) }
            view get%1$s(): %1$s { return kept%1$s.get(0) else abort "empty" }
            method pass%1$s(pay: Stack): (%1$s, Stack) { return (get%1$s(), pay) }
            """)
        + "}";
  }

  /** A service that has all the same names, and passes each call on. */
  String mirror() {
    StringBuilder text = new StringBuilder("purse admin\nimport service lib\n");
    Stream.concat(ENUMERATIONS.stream(), types.stream())
        .forEach(it -> text.append("type %s = lib.%1$s\n".formatted(it.name())));
    for (int i = 0; i < LEAVES.size(); i++) {
      text.append("const C%d = lib.C%1$d\n".formatted(i));
    }
    return text
        + "const ITEMS = lib.ITEMS\nservice \"mirror\" ends by 1_000_000 to admin {\n"
        + forEachType(
            """
            method put%1$s(value: %1$s) { lib.put%1$s(value) }
            view get%1$s(): %1$s { return lib.get%1$s() }
            method pass%1$s(pay: Stack): (%1$s, Stack) { return lib.pass%1$s(pay) }
            """)
        + "}";
  }

  private String forEachType(String template) {
    return types.stream().map(it -> template.formatted(it.name())).collect(joining());
  }

  static <T> T pick(Random random, List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
