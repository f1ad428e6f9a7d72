package tollgate.validator.answer;

import java.util.function.Function;

/** The result of a read. */
public sealed interface Answer<T> {
  record Given<T>(T value) implements Answer<T> {}

  record Withheld<T>(Unavailable why) implements Answer<T> {}

  default <U> Answer<U> map(Function<T, U> change) {
    return switch (this) {
      case Given<T>(T value) -> new Given<>(change.apply(value));
      case Withheld<T>(Unavailable why) -> new Withheld<>(why);
    };
  }
}
