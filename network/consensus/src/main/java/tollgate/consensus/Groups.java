package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tollgate.crypto.Committee;

/** The committee by region, with large regions split so that no relay serves too many. */
final class Groups {
  private static final int SIZE_MAX = 84;

  private final List<BitSet> groups = new ArrayList<>();
  private final int[] groupOf;
  private final int[] regionOf;
  private final int[] rankOf;
  private int regions;

  Groups(Committee committee) {
    groupOf = new int[committee.size()];
    regionOf = groupOf.clone();
    rankOf = groupOf.clone();
    for (List<Integer> region : byRegion(committee)) {
      int first = groups.size();
      int parts = Math.ceilDiv(region.size(), SIZE_MAX);
      for (int part = 0; part < parts; part++) {
        groups.add(new BitSet());
      }
      for (int i = 0; i < region.size(); i++) {
        groupOf[region.get(i)] = first + i % parts;
        groups.get(first + i % parts).set(region.get(i));
        regionOf[region.get(i)] = regions;
        rankOf[region.get(i)] = i;
      }
      regions++;
    }
  }

  /** Each region's members, with the regions in order of first mention. */
  static List<List<Integer>> byRegion(Committee committee) {
    Map<String, List<Integer>> regions = new LinkedHashMap<>();
    for (int i = 0; i < committee.size(); i++) {
      regions.computeIfAbsent(committee.members().get(i).region(), _ -> new ArrayList<>()).add(i);
    }
    return List.copyOf(regions.values());
  }

  int count() {
    return groups.size();
  }

  int of(int member) {
    return groupOf[member];
  }

  int regions() {
    return regions;
  }

  int regionOf(int member) {
    return regionOf[member];
  }

  /** A member's number within its region. */
  int rankOf(int member) {
    return rankOf[member];
  }

  /** A group's members. No one changes the set. */
  BitSet members(int group) {
    return groups.get(group);
  }

  /** Those of a set who are in a group. */
  BitSet within(int group, BitSet members) {
    BitSet both = (BitSet) members.clone();
    both.and(groups.get(group));
    return both;
  }
}
