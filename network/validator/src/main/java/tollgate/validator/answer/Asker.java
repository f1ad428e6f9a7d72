package tollgate.validator.answer;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Takes an answer, and may give up before it comes. Any thread may ask {@code hasLeft}. */
public record Asker<T>(Consumer<Answer<T>> answer, BooleanSupplier hasLeft)
    implements Consumer<Answer<T>> {
  @Override
  public void accept(Answer<T> value) {
    answer.accept(value);
  }
}
