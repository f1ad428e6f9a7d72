package tollgate.crypto;

import java.util.stream.Stream;

/** Montgomery's trick: one inversion serves many elements. It serves one thread. */
final class Inverter {
  private final FieldVector[] inverses;
  private final FieldVector running = new FieldVector();
  private final FieldVector product = new FieldVector();
  private final FieldVector scratch = new FieldVector();

  Inverter(int countMax) {
    inverses = Stream.generate(FieldVector::new).limit(countMax).toArray(FieldVector[]::new);
  }

  /**
   * The inverses of the first few, until the next call. A zero would spoil those of its whole lane,
   * but no z on the curve is one.
   */
  FieldVector[] invert(FieldVector[] elements, int count) {
    product.set(FieldVector.ONE);
    for (int i = 0; i < count; i++) {
      inverses[i].set(product);
      product.setProduct(inverses[i], elements[i]);
    }
    running.setInverse(product, scratch);
    for (int i = count - 1; i >= 0; i--) {
      inverses[i].setProduct(inverses[i], running);
      running.setProduct(running, elements[i]);
    }
    return inverses;
  }
}
