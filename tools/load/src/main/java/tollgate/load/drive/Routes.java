package tollgate.load.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tollgate.load.plan.Skew;

/**
 * Which validators a user tries, in order: its usual one in its own region, a neighbour, and then
 * the regions in turn, so that losing a whole region costs two attempts and not seventy-five.
 */
final class Routes {
  /** The client goes on to the others by itself. */
  private static final int PREFERRED_MAX = 13;

  private final long seed;
  private final List<Skew> popularity = new ArrayList<>();
  private final List<List<List<Integer>>> byRegionAndHome = new ArrayList<>();

  /** Takes the numbers of each region's validators. */
  Routes(List<List<Integer>> regions, long seed) {
    this.seed = seed;
    SplittableRandom random = new SplittableRandom(seed);
    for (int region = 0; region < regions.size(); region++) {
      int own = region;
      int size = regions.get(own).size();
      popularity.add(new Skew(size, 1.0, random));
      byRegionAndHome.add(IntStream.range(0, size).mapToObj(i -> route(regions, own, i)).toList());
    }
  }

  List<Integer> of(int user, int region) {
    int home = popularity.get(region).draw(new SplittableRandom(31 * seed + user));
    return byRegionAndHome.get(region).get(home);
  }

  private static List<Integer> route(List<List<Integer>> regions, int own, int home) {
    List<List<Integer>> queues = new ArrayList<>();
    for (int i = 0; i < regions.size(); i++) {
      List<Integer> queue = new ArrayList<>(regions.get((own + i) % regions.size()));
      Collections.rotate(queue, -home);
      queues.add(queue);
    }
    List<Integer> route = new ArrayList<>(List.of(queues.getFirst().removeFirst()));
    while (queues.stream().anyMatch(queue -> !queue.isEmpty())) {
      queues.stream().filter(q -> !q.isEmpty()).forEach(queue -> route.add(queue.removeFirst()));
    }
    return List.copyOf(route.subList(0, Math.min(route.size(), PREFERRED_MAX)));
  }
}
