package tollgate.rules3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import tollgate.codec.Hash;
import tollgate.protocol.Admitted;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.rules3.machine.Budget;
import tollgate.state.CheckedCut;

/**
 * Cuts that release 0.3.0 ran, with the hash of the checkpoint that it made of each. The files in
 * {@code vectors/rules3} must never be written again.
 */
record ReleasedHistory(
    Rules3 rules, Genesis genesis, List<CheckedCut> cuts, List<String> checkpoints) {
  static Stream<String> names() {
    return Stream.of("freight", "crowded", "starved", "language", "lodgings");
  }

  static ReleasedHistory read(String name) {
    List<String[]> lines = text(name).lines().map(line -> line.split(" ", -1)).toList();
    List<Amount> balances = new ArrayList<>();
    List<CheckedCut> cuts = new ArrayList<>();
    List<String> checkpoints = new ArrayList<>();
    Map<Integer, CheckedCut.Lane> lanes = new TreeMap<>();
    for (String[] words : lines.subList(1, lines.size())) {
      switch (words[0]) {
        case "purse" -> balances.add(new Amount(Hash.fromHex(words[1]), Long.parseLong(words[2])));
        case "entry" ->
            lanes
                .computeIfAbsent(
                    Integer.valueOf(words[1]), i -> new CheckedCut.Lane(i, new ArrayList<>()))
                .entries()
                .add(entry(HexFormat.of().parseHex(words[2])));
        default -> {
          long height = cuts.size() + 1L;
          Hash hash = Hash.ofText("cut " + height);
          cuts.add(
              new CheckedCut(height, hash, Long.parseLong(words[1]), List.copyOf(lanes.values())));
          checkpoints.add(words[2]);
          lanes.clear();
        }
      }
    }
    return new ReleasedHistory(
        new Rules3(budget(lines.getFirst()), 0), Genesis.of(balances), cuts, checkpoints);
  }

  private static String text(String name) {
    Path file = Path.of(System.getProperty("tollgate.root"), "vectors", "rules3", name + ".txt.gz");
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Budget budget(String[] words) {
    int[] n = Stream.of(words).skip(1).mapToInt(Integer::parseInt).toArray();
    return new Budget(n[0], n[1], n[2], n[3], n[4], n[5], n[6], n[7]);
  }

  private static CheckedCut.Entry entry(byte[] bytes) {
    Deployment deployment = Deployment.read(bytes).orThrow();
    return new CheckedCut.Entry(
        Authorized.check(deployment, deployment.intent().domain()).orThrow(),
        deployment.programBytes().isPresent() ? Admitted.program(deployment).orThrow() : null);
  }
}
