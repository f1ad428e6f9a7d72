package tollgate.prover.flow;

import java.util.IdentityHashMap;
import java.util.Map;

/** Disjoint sets of objects, by identity. */
final class Partition {
  private final Map<Object, Object> parents = new IdentityHashMap<>();

  /** The member that stands for an object's set. */
  Object find(Object member) {
    Object parent = parents.get(member);
    if (parent == null) {
      return member;
    }
    Object root = find(parent);
    parents.put(member, root);
    return root;
  }

  @SuppressWarnings("ReferenceEquality")
  void unite(Object one, Object other) {
    Object root = find(one);
    if (root != find(other)) {
      parents.put(find(other), root);
    }
  }
}
