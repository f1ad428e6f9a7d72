package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tollgate.state.ServiceStory.Published;

/** Services that are dear to load, and hubs that import many of them. */
final class Footprints {
  /** So many views take over 40 KiB. */
  static final int LARGE = 48;

  private Footprints() {}

  static String joined(int count, String between, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(between));
  }

  static String numbers(int count) {
    return "[" + joined(count, ", ", Integer::toString) + "]";
  }

  /** Views that only take room. */
  static String padding(int views) {
    String list = joined(200, ",", _ -> "x");
    return joined(
        views,
        "\n",
        i -> "view pad%d(x: Nat): Nat { return length([%s]) + length([%2$s]) }".formatted(i, list));
  }

  static String leaf(int views) {
    return "ends never upgradable by owner after 0 { view v(): Nat { return 1 }\n%s }"
        .formatted(padding(views));
  }

  static List<Published> leaves(ServiceStory story, String prefix, int count, String rest) {
    List<Published> leaves = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      leaves.add(story.deploy(prefix + i, rest));
    }
    return leaves;
  }

  /** Its view {@code v} adds up those of the leaves. */
  static Published hub(ServiceStory story, String label, List<Published> leaves) {
    String sum = joined(leaves.size(), " + ", i -> leaves.get(i).label() + ".v()");
    return story.deploy(
        label,
        "ends never { view v(): Nat { return %s } }".formatted(sum),
        leaves.toArray(Published[]::new));
  }
}
