package tollgate.validator.history;

import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.protocol.Receipt;
import tollgate.protocol.Topics;

/**
 * What a history is about: a deployment by its id, or a topic. Anyone can emit to any topic, and so
 * choose its hash code. Hash tables bound such collisions only for keys that have an order.
 */
public record Subject(Hash key, boolean isDeployment) implements Comparable<Subject> {
  public static Subject topic(Hash topic) {
    return new Subject(topic, false);
  }

  public static Subject deployment(Hash id) {
    return new Subject(id, true);
  }

  /** All whose histories have a receipt, each once. */
  public static List<Subject> of(Receipt receipt) {
    Stream<Subject> topics = Topics.of(receipt).stream().distinct().map(Subject::topic);
    return Stream.concat(Stream.of(deployment(receipt.id())), topics).toList();
  }

  @Override
  public int compareTo(Subject other) {
    int byKey = key.compareTo(other.key);
    return byKey != 0 ? byKey : Boolean.compare(isDeployment, other.isDeployment);
  }

  boolean isIn(Receipt receipt) {
    return isDeployment ? receipt.id().equals(key) : Topics.of(receipt).contains(key);
  }
}
