package tollgate.load.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** A map from deployments' ids, in which one of the record takes no more than a reference. */
final class ByDeployment<T> {
  private final Subject subject;
  private final List<@Nullable T> recorded;
  private final Map<Hash, T> others = new HashMap<>();

  ByDeployment(Subject subject) {
    this.subject = subject;
    recorded = new ArrayList<>(Collections.nCopies(subject.run().sent().size(), null));
  }

  @Nullable T get(Hash id) {
    int place = subject.placeOf(id);
    return place < 0 ? others.get(id) : recorded.get(place);
  }

  boolean has(Hash id) {
    return get(id) != null;
  }

  /** Whether it has the deployment at this place of the record. */
  boolean hasPlace(int place) {
    return recorded.get(place) != null;
  }

  void put(Hash id, T value) {
    int place = subject.placeOf(id);
    if (place < 0) {
      others.put(id, value);
    } else {
      recorded.set(place, value);
    }
  }
}
