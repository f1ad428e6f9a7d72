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
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Admitted;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.rules3.machine.Budget;
import tollgate.state.CheckedCut;
import tollgate.state.GatedRules;
import tollgate.state.Rulebook;
import tollgate.state.Rules;

/**
 * Cuts that a release ran, with the hash of the checkpoint that it made of each. The files in
 * {@code vectors} must never be written again.
 *
 * @param switchHeight that of the first cut under the next rules, or 0
 */
record ReleasedHistory(
    Rules rules,
    Genesis genesis,
    List<CheckedCut> cuts,
    List<String> checkpoints,
    long switchHeight) {
  static Stream<String> names() {
    return Stream.of("freight", "crowded", "starved", "language", "lodgings");
  }

  static Path vectors(String name) {
    return Path.of(System.getProperty("tollgate.root"), "vectors", name);
  }

  static ReleasedHistory read(String name) {
    return read(vectors("rules3/" + name + ".txt.gz"));
  }

  static ReleasedHistory read(Path file) {
    List<String[]> lines = text(file).lines().map(line -> line.split(" ", -1)).toList();
    List<Amount> balances = new ArrayList<>();
    List<CheckedCut> cuts = new ArrayList<>();
    List<String> checkpoints = new ArrayList<>();
    Map<Integer, CheckedCut.Lane> lanes = new TreeMap<>();
    long switchHeight = 0;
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
          switchHeight = words[0].equals("switch") ? height : switchHeight;
          lanes.clear();
        }
      }
    }
    return new ReleasedHistory(
        rules(lines.getFirst()), Genesis.of(balances), cuts, checkpoints, switchHeight);
  }

  /** The tapes in a folder, or below it. */
  static List<Path> tapesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(".txt.gz")).sorted().toList();
    }
  }

  /** Its first rules, and for those from rules 4 on all later ones. */
  Rulebook rulebook() {
    return rules instanceof GatedRules first
        ? new Rulebook(
            Stream.of(Edition.values())
                .filter(it -> it.version() >= first.version())
                .<Rules>map(it -> new GatedRules(it, first.budget(), first.tariff()))
                .toList())
        : Rulebook.of(rules);
  }

  private static String text(Path file) {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Rules rules(String[] words) {
    int[] n = Stream.of(words).skip(1).limit(8).mapToInt(Integer::parseInt).toArray();
    int cutCores = words.length > 10 ? Integer.parseInt(words[10]) : 1;
    return !words[0].matches("rules[4-9]")
        ? new Rules3(new Budget(n[0], n[1], n[2], n[3], n[4], n[5], n[6], n[7]), 0)
        : new GatedRules(
            Edition.valueOf(words[0].replace("rules", "RULES_")),
            new tollgate.machine.Budget(n[0], n[1], n[2], n[3], n[4], n[5], n[6]),
            new Tariff(n[7], Long.parseLong(words[9]), cutCores));
  }

  private static CheckedCut.Entry entry(byte[] bytes) {
    Deployment deployment = Deployment.read(bytes).orThrow();
    return new CheckedCut.Entry(
        Authorized.check(deployment, deployment.intent().domain()).orThrow(),
        deployment.programBytes().isPresent() ? Admitted.program(deployment).orThrow() : null);
  }
}
