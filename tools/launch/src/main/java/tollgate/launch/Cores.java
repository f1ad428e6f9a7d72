package tollgate.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.node.host.SetupException;

/** Some of this machine's cores, by their numbers. */
public record Cores(List<Integer> numbers) {
  public static final Cores NONE = new Cores(List.of());

  /** Those that this process may use, lowest first. */
  public static Cores allowed() throws IOException {
    String label = "Cpus_allowed_list:";
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(label))
        .map(line -> parse(line.substring(label.length())))
        .findFirst()
        .orElseThrow();
  }

  /** Takes a list such as {@code 0-3,8}. */
  static Cores parse(String list) {
    return new Cores(
        Stream.of(list.strip().split(","))
            .map(range -> Stream.of(range.split("-", 2)).map(Integer::valueOf).toList())
            .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
            .toList());
  }

  public int count() {
    return numbers.size();
  }

  public Cores without(Cores taken) {
    return new Cores(numbers.stream().filter(core -> !taken.numbers.contains(core)).toList());
  }

  /** Shares out the first of them among validators. Throws if there are too few. */
  public List<Cores> share(int validators, int each) {
    if (count() < (long) validators * each) {
      throw new SetupException(
          "too-few-cores",
          "%d validators of %d cores each need %d, but only %d are free for this command to use"
              .formatted(validators, each, (long) validators * each, count()));
    }
    return IntStream.range(0, validators)
        .mapToObj(i -> new Cores(numbers.subList(i * each, (i + 1) * each)))
        .toList();
  }

  /** As {@code taskset -c} takes them. */
  @Override
  public String toString() {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
