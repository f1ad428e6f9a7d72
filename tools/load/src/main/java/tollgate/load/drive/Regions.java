package tollgate.load.drive;

import java.util.List;
import java.util.stream.IntStream;
import tollgate.crypto.Member;
import tollgate.schema.NetworkFile;

/** A network's regions, in the order in which its file first names them, and their validators. */
public record Regions(List<String> names, List<List<Integer>> validators) {
  public static Regions of(NetworkFile network) {
    List<String> regionOf = network.members().stream().map(Member::region).toList();
    List<String> names = regionOf.stream().distinct().toList();
    return new Regions(
        names,
        names.stream()
            .map(
                name ->
                    IntStream.range(0, regionOf.size())
                        .filter(validator -> regionOf.get(validator).equals(name))
                        .boxed()
                        .toList())
            .toList());
  }
}
