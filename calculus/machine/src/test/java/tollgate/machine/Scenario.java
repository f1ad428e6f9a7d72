package tollgate.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import tollgate.codec.Hash;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

/**
 * Plays a story written as text, and writes it out again with what happened.
 *
 * <p>A line that starts with {@code ===} opens a section:
 *
 * <ul>
 *   <li>{@code deploy NAME}, then a program that NAME signs, for the next cut. {@code $x} in it is
 *       the address of x, and its purse {@code p} is {@code NAME.p}.
 *   <li>{@code deploy NAME FILE} alone, for a program in {@code built/}, which release 0.3.0 proved
 *       from the source beside it.
 *   <li>{@code run [at TIME]}, then what happens in cuts from then until nothing is carried.
 *   <li>{@code purses}, then how each purse but the fuel payers' has changed.
 *   <li>{@code switch}, from rules 4 to rules 5.
 *   <li>{@code left}, then what is still parked.
 * </ul>
 *
 * Fuel is left out, so that a story does not change when the prover gets better.
 */
final class Scenario {
  private static final Pattern ADDRESS = Pattern.compile("\\$([a-z]+)");
  private static final Pattern PURSES = Pattern.compile("(?m)^purse (.*)$");
  private static final Pattern FRESH = Pattern.compile("(0x|rho:id:)[0-9a-f]{8,}(/\\d+/\\d+)?");

  private final World world;
  private final Map<Hash, String> names = new HashMap<>();
  private final TreeSet<String> shownPurses = new TreeSet<>();

  Scenario(World world) {
    this.world = world;
  }

  String play(String story) {
    StringBuilder told = new StringBuilder();
    for (String section : story.split("(?m)^(?====)", -1)) {
      String heading = section.lines().findFirst().orElse("");
      List<String> words = List.of(heading.split(" "));
      if (!heading.startsWith("===")) {
        told.append(section);
      } else if (words.get(1).equals("deploy") && words.size() > 3) {
        names.put(World.address(words.get(2)), "$" + words.get(2));
        names.put(world.deploy(words.get(2), built(words.get(3))), words.get(2));
        told.append(section);
      } else if (words.get(1).equals("deploy")) {
        deploy(words.get(2), section.substring(heading.length() + 1));
        told.append(section);
      } else {
        told.append(heading).append('\n');
        report(words).forEach(line -> told.append(readable(line)).append('\n'));
        told.append('\n');
      }
    }
    return told.toString().stripTrailing() + "\n";
  }

  private void deploy(String signer, String source) {
    names.put(World.address(signer), "$" + signer);
    for (var declared : PURSES.matcher(source).results().toList()) {
      List.of(declared.group(1).split(", ")).forEach(purse -> show(signer + "." + purse));
    }
    String program =
        ADDRESS.matcher(source).replaceAll(found -> '"' + show(found.group(1)) + "\".hexToBytes()");
    names.put(world.deploy(signer, program), signer);
  }

  static VerifiedProgram built(String name) {
    try {
      Path file = ScenarioTest.RESOURCES.resolve("built").resolve(name + ".hex");
      return (VerifiedProgram)
          Checker.check(HexFormat.of().parseHex(Files.readString(file).strip()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String show(String purse) {
    if (names.putIfAbsent(World.address(purse), "$" + purse) == null) {
      shownPurses.add(purse);
    }
    return World.address(purse).toString();
  }

  private List<String> report(List<String> words) {
    return switch (words.get(1)) {
      case "run" -> run(words.size() > 2 ? Long.parseLong(words.get(3)) : world.timeMs + 1);
      case "purses" -> shownPurses.stream().map(this::describePurse).toList();
      case "switch" -> {
        world.switchToRules5();
        yield List.of();
      }
      case "left" -> List.of(describe(world.machine.census()));
      default -> throw new IllegalArgumentException("unknown section " + words);
    };
  }

  private List<String> run(long timeMs) {
    int from = world.history.size();
    world.cutAt(timeMs);
    while (world.machine.carried() > 0) {
      world.cutAt(timeMs);
    }
    List<String> lines = new ArrayList<>();
    for (Progress progress : world.history.subList(from, world.history.size())) {
      String who = names.get(progress.deployment());
      progress.output().forEach(line -> lines.add(who + ": " + line));
      progress.errorOutput().forEach(line -> lines.add(who + " on stderr: " + line));
      for (Progress.Event event : progress.events()) {
        String topic = names.getOrDefault(event.topic(), "a published name");
        lines.add(who + " tells " + topic + ": " + event.text());
      }
      for (Notice notice : progress.notices()) {
        String what = (notice.kind() + " " + notice.reason()).toLowerCase(Locale.ROOT);
        lines.add(who + ": " + what + " in line " + notice.line() + ": " + notice.detail());
      }
    }
    return lines;
  }

  private String describePurse(String purse) {
    long held = world.machine.held(World.address(purse));
    return purse + " " + world.balance(purse) + (held == 0 ? "" : ", " + held + " held");
  }

  private static String describe(Census left) {
    return left.isEmpty()
        ? "nothing"
        : String.format(
            Locale.ROOT,
            "messages %d, continuations %d, timers %d, published %d",
            left.messages(),
            left.continuations(),
            left.timers(),
            left.published());
  }

  private String readable(String line) {
    String text = line;
    for (Map.Entry<Hash, String> known : names.entrySet()) {
      text = text.replace(known.getKey().toString(), known.getValue());
    }
    return FRESH.matcher(text).replaceAll("$1…");
  }
}
