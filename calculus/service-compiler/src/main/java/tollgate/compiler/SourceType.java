package tollgate.compiler;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;

/**
 * A type with the names that only the source has.
 *
 * @param names of a tuple's columns, empty where one has none, or of a stack's asset
 * @param range of a number, which for a computed one may be less than its type holds
 */
record SourceType(
    Type erased, List<String> names, List<SourceType> parts, Range range, Meaning meaning) {
  static final SourceType INT = of(Type.INT);
  static final SourceType NAT = of(Type.NAT);
  static final SourceType WIDE = of(Type.WIDE);
  static final SourceType BOOL = of(Type.BOOL);
  static final SourceType ADDRESS = of(Type.ADDRESS);
  static final SourceType ASSET = of(Type.ASSET);
  static final SourceType UNIT = of(Type.UNIT);
  static final SourceType TOKENS = of(Type.TOKENS);
  static final SourceType ANY_TEXT = of(Type.text(Limits.VALUE_BYTES_MAX));
  static final SourceType ANY_BYTES = of(Type.bytes(Limits.VALUE_BYTES_MAX));

  SourceType(Type erased, List<String> names, List<SourceType> parts) {
    this(erased, names, parts, Range.of(erased.kind()), Meaning.Basic.PLAIN);
  }

  static SourceType of(Type type) {
    return new SourceType(
        type,
        Collections.nCopies(type.kind() == Kind.TUPLE ? type.parts().size() : 0, ""),
        type.parts().stream().map(SourceType::of).toList());
  }

  /** A program's type, with a source's names if that has the same type. */
  static SourceType of(Type type, @Nullable SourceType written) {
    return written != null && written.erased.equals(type) ? written : of(type);
  }

  static SourceType tuple(List<String> names, List<SourceType> columns) {
    return new SourceType(
        Type.tuple(columns.stream().map(SourceType::erased).toList()), names, columns);
  }

  static SourceType list(SourceType item, int itemsMax) {
    return new SourceType(Type.list(item.erased, itemsMax), List.of(), List.of(item));
  }

  static SourceType option(SourceType item) {
    return list(item, 1).meaning(Meaning.Basic.OPTION);
  }

  SourceType meaning(Meaning other) {
    return new SourceType(erased, names, parts, range, other);
  }

  /** With other names and meanings inside. */
  SourceType withParts(List<SourceType> others) {
    return new SourceType(erased, names, others, range, meaning);
  }

  /** Itself, unless it is a tuple of more columns than so many. */
  SourceType firstColumns(int count) {
    return is(Kind.TUPLE) && parts.size() > count
        ? tuple(names.subList(0, count), parts.subList(0, count))
        : this;
  }

  /** With its meanings, but no names of columns or assets. */
  SourceType unnamed() {
    return of(erased).withParts(parts.stream().map(SourceType::unnamed).toList()).meaning(meaning);
  }

  boolean isOption() {
    return meaning == Meaning.Basic.OPTION;
  }

  /** Those that it is or holds. */
  Stream<Meaning.Enumeration> enumerations() {
    return meaning instanceof Meaning.Enumeration it
        ? Stream.of(it)
        : parts.stream().flatMap(SourceType::enumerations);
  }

  boolean hasEnumeration() {
    return enumerations().findAny().isPresent();
  }

  /** With another's meanings, wherever only one of the two has one. */
  SourceType seenAs(SourceType other) {
    if (erased.kind() != other.erased.kind() || parts.size() != other.parts.size()) {
      return this;
    }
    boolean isOnePlain = meaning == Meaning.Basic.PLAIN || other.meaning == Meaning.Basic.PLAIN;
    return withParts(
            IntStream.range(0, parts.size())
                .mapToObj(i -> parts.get(i).seenAs(other.parts.get(i)))
                .toList())
        .meaning(isOnePlain ? other.meaning : meaning);
  }

  SourceType narrowed(Range known) {
    return new SourceType(erased, names, parts, known, meaning);
  }

  /** With every number's whole range, as for a place that only this service fills. */
  SourceType widened() {
    return new SourceType(
        erased,
        names,
        parts.stream().map(SourceType::widened).toList(),
        is(Kind.WIDE) ? Range.of(Kind.WIDE).asTally() : Range.of(erased.kind()),
        meaning);
  }

  /** What an operation on this number and another gives. */
  SourceType apply(Primitive op, SourceType right) {
    return WIDE.narrowed(range.apply(op, right.range));
  }

  boolean is(Kind kind) {
    return erased.kind() == kind;
  }

  boolean isNumber() {
    return erased.family() == Kind.WIDE;
  }

  boolean isUnit() {
    return equals(UNIT);
  }

  boolean hasLength() {
    return is(Kind.TEXT) || is(Kind.BYTES) || is(Kind.LIST);
  }

  boolean has(Kind kind) {
    return is(kind) || parts.stream().anyMatch(it -> it.has(kind));
  }

  int bound() {
    return erased.bound();
  }

  SourceType item() {
    return parts.getFirst();
  }

  /** What reading a row gives. */
  SourceType counted() {
    return withStacks(_ -> NAT);
  }

  /** As another program sees it, which cannot name this one's assets. */
  SourceType exported() {
    return withStacks(it -> it.bound() == Type.TOKEN ? it : of(Type.stack(Type.ANY_ASSET)));
  }

  private SourceType withStacks(Function<SourceType, SourceType> change) {
    if (!erased.hasStack()) {
      return this;
    }
    return is(Kind.STACK)
        ? change.apply(this)
        : tuple(names, parts.stream().map(it -> it.withStacks(change)).toList());
  }

  /** Whether a value of one may stand for the other, if its range and length allow. */
  boolean matches(SourceType other) {
    if (isNumber() || erased.kind() != other.erased.kind()) {
      return isNumber() && other.isNumber();
    }
    if (is(Kind.STACK)) {
      return bound() == other.bound()
          || bound() == Type.ANY_ASSET
          || other.bound() == Type.ANY_ASSET;
    }
    return meaning.isSameAs(other.meaning)
        && parts.size() == other.parts.size()
        && IntStream.range(0, parts.size()).allMatch(i -> parts.get(i).matches(other.parts.get(i)))
        && IntStream.range(0, names.size())
            .noneMatch(i -> ColumnNames.isElsewhere(this, other.names.get(i), i));
  }

  /** Whether no text, bytes or list of a type that matches is too long for this one. */
  boolean hasRoomFor(SourceType other) {
    return (!hasLength() || bound() >= other.bound())
        && IntStream.range(0, parts.size())
            .allMatch(i -> parts.get(i).hasRoomFor(other.parts.get(i)));
  }

  /** Whether every number of a type that matches is sure to fit this one. */
  boolean hasRangeFor(SourceType other) {
    return range.contains(other.range)
        && IntStream.range(0, parts.size())
            .allMatch(i -> parts.get(i).hasRangeFor(other.parts.get(i)));
  }

  /** Whether this place would still hold only tallies after it took a value that matches. */
  boolean staysTameWith(SourceType other) {
    return (!range.isTally() || other.range.isTame())
        && IntStream.range(0, parts.size())
            .allMatch(i -> parts.get(i).staysTameWith(other.parts.get(i)));
  }

  /** The least type that holds the values of two that match. */
  SourceType union(SourceType other) {
    return switch (erased.kind()) {
      case NAT, INT, WIDE ->
          (is(Kind.NAT) || other.is(Kind.WIDE) ? other : this).narrowed(range.union(other.range));
      case TEXT, BYTES -> bound() >= other.bound() ? this : other;
      case LIST ->
          list(item().union(other.item()), Math.max(bound(), other.bound())).meaning(meaning);
      case TUPLE ->
          tuple(
              names.stream().allMatch(String::isEmpty) ? other.names : names,
              IntStream.range(0, parts.size())
                  .mapToObj(i -> parts.get(i).union(other.parts.get(i)))
                  .toList());
      default -> this;
    };
  }

  /** What its blank would hold that makes no sense: the address of all zeros, or no member. */
  Optional<SourceType> partWithNoBlank() {
    return is(Kind.TUPLE)
        ? parts.stream().flatMap(it -> it.partWithNoBlank().stream()).findFirst()
        : Optional.of(this).filter(_ -> is(Kind.ADDRESS) || meaning instanceof Meaning.Enumeration);
  }

  /** Refuses an inferred type that has grown too large. */
  SourceType computed(Position at) {
    if (erased.nodes() > ServiceLimits.TYPE_NODES_MAX) {
      throw Rejected.tooLarge(
          at,
          "this type has over " + ServiceLimits.TYPE_NODES_MAX + " parts",
          "Use fewer columns.");
    }
    return within(ServiceLimits.COMPUTED_BYTES_MAX, "computed value", at);
  }

  SourceType within(int bytesMax, String what, Position at) {
    if (erased.bytesMax() > bytesMax) {
      throw Rejected.tooLarge(
          at,
          "%s can take %s bytes, and a %s may take %s"
              .formatted(erased, erased.bytesMax(), what, bytesMax),
          "Lower its limits, or spread it over a table's rows.");
    }
    return this;
  }

  @Override
  public String toString() {
    if (meaning instanceof Meaning.Enumeration it) {
      return it.path();
    }
    return switch (erased.kind()) {
      case LIST -> isOption() ? "Option<" + item() + ">" : "List<" + item() + ", " + bound() + ">";
      case TUPLE ->
          IntStream.range(0, parts.size())
              .mapToObj(i -> (names.get(i).isEmpty() ? "" : names.get(i) + ": ") + parts.get(i))
              .collect(Collectors.joining(", ", "(", ")"));
      case STACK -> names.isEmpty() ? erased.toString() : "Stack<" + names.getFirst() + ">";
      default -> erased.toString().replace("<" + Limits.VALUE_BYTES_MAX + ">", "");
    };
  }

  /** For a message. Arithmetic gives a Wide, which the author may never have heard of. */
  String described() {
    return is(Kind.WIDE) ? "a number" : isUnit() ? "no value" : toString();
  }
}
