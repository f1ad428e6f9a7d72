package tollgate.prover.draft;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Disjoint sets of objects, by identity. */
public final class Partition {
  private final IdentityHashMap<Object, Object> parents = new IdentityHashMap<>();

  /** The member that stands for an object's set. */
  public Object find(Object member) {
    Object parent = parents.get(member);
    if (parent == null) {
      return member;
    }
    Object root = find(parent);
    parents.put(member, root);
    return root;
  }

  /** Some members, set by set, in the order that they are given. */
  public <T> List<List<T>> groups(List<T> members) {
    List<List<T>> groups = new ArrayList<>();
    IdentityHashMap<Object, List<T>> byRoot = new IdentityHashMap<>();
    for (T member : members) {
      List<T> group = byRoot.computeIfAbsent(find(member), _ -> new ArrayList<>());
      if (group.isEmpty()) {
        groups.add(group);
      }
      group.add(member);
    }
    return groups;
  }

  @SuppressWarnings("ReferenceEquality")
  public void unite(Object one, Object other) {
    Object root = find(one);
    if (root != find(other)) {
      parents.put(find(other), root);
    }
  }
}
