package tollgate.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import tollgate.node.host.UnpackedLibraries;

/** The entry point of the {@code tollgate} command. */
public final class Main {
  private static final String JSON = "--json";
  private static final String ANSWER_LOST =
      "error: what the command did stands, so if it sent a deployment, do not repeat it. Its answer could not be written: ";

  private Main() {}

  public static void main(String[] args) {
    // Picocli would otherwise load java.sql and java.time at every start, to convert options.
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    StandardOutput out = new StandardOutput();
    System.setOut(utf8(out));
    System.setErr(utf8(new FileOutputStream(FileDescriptor.err)));
    int exitCode = run(System.out, System.err, args);
    Optional<String> loss = out.loss();
    loss.ifPresent(why -> System.err.println(ANSWER_LOST + why));
    boolean isLost = loss.isPresent() && exitCode == Action.OK && !mayPay(args);
    System.exit(isLost ? Action.ANSWER_LOST : exitCode);
  }

  /** Such a command that has worked exits with 0 whatever follows, or a script would pay again. */
  private static boolean mayPay(String[] args) {
    String command = Arrays.stream(args).filter(it -> !it.equals(JSON)).findFirst().orElse("");
    return entries().stream()
        .anyMatch(it -> it.name().equals(command) && tollgate.cli.user.Commands.sends(it));
  }

  /** Runs one command and returns its exit code. */
  public static int run(PrintStream out, PrintStream err, String... args) {
    if (args.length > 0 && args[0].equals("help")) {
      String[] asOption = Arrays.copyOfRange(args, 1, args.length + 1);
      asOption[args.length - 1] = "--help";
      return run(out, err, asOption);
    }
    Console console = new Console(out, err, List.of(args).contains(JSON));
    try {
      return dispatch(commandLineFor(args).parseArgs(args), console);
    } catch (ParameterException e) {
      return console.fail(usageFailure(e));
    } catch (IOException | InterruptedException | RuntimeException e) {
      return console.fail(Failure.from(e));
    } catch (ExceptionInInitializerError | UnsatisfiedLinkError e) {
      return console.fail(Failure.from(UnpackedLibraries.explain(e)));
    }
  }

  private static int dispatch(ParseResult parsed, Console console)
      throws IOException, InterruptedException {
    CommandLine called = parsed.asCommandLineList().getLast();
    if (parsed.asCommandLineList().stream().anyMatch(CommandLine::isUsageHelpRequested)) {
      String help = called.getUsageMessage(Ansi.OFF);
      console.result(Map.of("help", help), help);
      return Action.OK;
    }
    if (parsed.isVersionHelpRequested()) {
      String version =
          Objects.toString(Main.class.getPackage().getImplementationVersion(), "unpackaged");
      console.result(Map.of("version", version), "tollgate " + version);
      return Action.OK;
    }
    if (called.getCommand() instanceof Action action) {
      requireWholeText(parsed);
      return action.run(console);
    }
    throw Failure.usage("name a command")
        .explained(called.getUsageMessage(Ansi.OFF).stripTrailing());
  }

  /** Java replaces bytes that are not UTF-8. */
  private static void requireWholeText(ParseResult whole) {
    for (String word : whole.originalArgs()) {
      if (word.contains("\uFFFD")) {
        throw Failure.usage("this is not UTF-8, or has been garbled before: " + word);
      }
    }
  }

  /** Inspects only the command that is called, since picocli's reflection is slow to start. */
  private static CommandLine commandLineFor(String[] args) {
    List<Entry> all = entries();
    List<Entry> called = new ArrayList<>();
    for (Entry entry : all) {
      if (args.length > 0 && entry.name().equals(args[0])) {
        called.add(entry);
      }
    }
    CommandSpec root = CommandSpec.create().name("tollgate");
    root.usageMessage().description("A validator network for programs that are proven payable.");
    root.addOption(shared("Print one JSON object, and progress on standard error.", JSON).build());
    root.addOption(shared("Show this help.", "-h", "--help").usageHelp(true).build());
    root.addOption(
        OptionSpec.builder("--version").description("Show the version.").versionHelp(true).build());
    root.usageMessage().footer("New here? Try: tollgate demo. Then read docs/tutorial.md.");
    CommandLine line = new CommandLine(root);
    for (Entry entry : called.isEmpty() ? all : called) {
      line.addSubcommand(entry.name(), new CommandLine(entry.type()));
    }
    // Rholang arguments may begin with @, which picocli would take for the name of a file.
    return line.setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
  }

  private static List<Entry> entries() {
    List<Entry> entries = new ArrayList<>();
    entries.addAll(tollgate.cli.user.Commands.ALL);
    entries.addAll(tollgate.cli.language.Commands.ALL);
    entries.addAll(tollgate.cli.scenario.Commands.ALL);
    entries.addAll(tollgate.cli.network.Commands.ALL);
    entries.addAll(tollgate.cli.load.Commands.ALL);
    entries.addAll(tollgate.cli.sim.Commands.ALL);
    entries.addAll(tollgate.cli.bench.Commands.ALL);
    return entries;
  }

  private static OptionSpec.Builder shared(String description, String... names) {
    return OptionSpec.builder(names).description(description).scopeType(ScopeType.INHERIT);
  }

  private static Failure usageFailure(ParameterException e) {
    String advice = "See: " + e.getCommandLine().getCommandSpec().qualifiedName() + " --help";
    if (e instanceof UnmatchedArgumentException unknown && !unknown.getSuggestions().isEmpty()) {
      advice = "Did you mean " + unknown.getSuggestions().getFirst() + "? " + advice;
    }
    return Failure.usage(messageOf(e)).explained(advice);
  }

  private static String messageOf(ParameterException e) {
    if (e instanceof UnmatchedArgumentException unknown
        && !unknown.isUnknownOption()
        && !e.getCommandLine().getSubcommands().isEmpty()) {
      return "there is no command " + unknown.getUnmatched().getFirst();
    }
    return String.valueOf(e.getMessage())
        .replaceFirst("is not (a long|an int)$", "is not a whole number in range");
  }

  private static PrintStream utf8(OutputStream out) {
    return new PrintStream(out, true, StandardCharsets.UTF_8);
  }
}
