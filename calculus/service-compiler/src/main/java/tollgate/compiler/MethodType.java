package tollgate.compiler;

import java.util.List;
import java.util.function.UnaryOperator;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Signature;

/** What a caller's source may rely on: a method's signature, with its columns' names. */
record MethodType(Signature signature, List<SourceType> parameters, SourceType result) {
  static MethodType of(Signature signature) {
    return new MethodType(
        signature,
        signature.parameters().stream().map(it -> SourceType.of(it.type())).toList(),
        SourceType.of(signature.result()));
  }

  String name() {
    return signature.name();
  }

  MethodType namedLike(MethodType other) {
    return other.signature.withCost(signature.cost()).equals(signature)
        ? new MethodType(signature, other.parameters, other.result)
        : this;
  }

  MethodType with(UnaryOperator<SourceType> change) {
    return new MethodType(
        signature, parameters.stream().map(change).toList(), change.apply(result));
  }

  /** As another program assumes it. */
  MethodType exported() {
    return new MethodType(
        signature.exported(),
        parameters.stream().map(SourceType::exported).toList(),
        result.exported());
  }

  /** Its parameters and its result, with all their names. */
  SourceType asTuple() {
    return SourceType.tuple(List.of("", ""), List.of(arguments(), result));
  }

  @Override
  public String toString() {
    return name() + arguments();
  }

  private SourceType arguments() {
    return SourceType.tuple(signature.parameters().stream().map(Field::name).toList(), parameters);
  }
}
