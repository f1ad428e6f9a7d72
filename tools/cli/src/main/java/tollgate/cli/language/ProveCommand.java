package tollgate.cli.language;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.Pairs;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Notation;
import tollgate.kernel.Program;
import tollgate.kernel.Sort;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.Imports;
import tollgate.prover.Inspection;
import tollgate.prover.Proof;
import tollgate.prover.flow.Lockups.Lockup;
import tollgate.prover.toll.Explanation;
import tollgate.schema.Json;

@Command(name = "prove", description = "Finds and checks the proof that a program can pay its way.")
final class ProveCommand implements Action {
  @Parameters(paramLabel = "FILE", description = "A Rholang program.")
  Path file;

  @Option(names = "--explain", description = "Show where the bound comes from, line by line.")
  boolean explains;

  @Option(
      names = "--arg",
      paramLabel = "NAME=VALUE",
      description = "An argument to state the bound for. The others count as 0 or empty.",
      parameterConsumer = Pairs.class)
  Map<String, String> given = new LinkedHashMap<>();

  @Mixin ProofOptions options;

  @Override
  public int run(Console console) throws IOException {
    SourceFile source = SourceFile.read(file);
    Proof proof = source.prove(options.with(Imports.NONE));
    VerifiedProgram verified = proof.program();
    Program program = verified.program();
    Header header = program.header();
    Instance instance = instantiate(verified);
    long unwrapping =
        instance == null ? Steps.unwrap(verified.bytes().length) : instance.unwrapSteps();
    long bound = instance == null ? program.fuel().constant() + unwrapping : instance.bound();
    List<Lockup> lockups =
        instance == null || given.size() < header.parameters().size()
            ? Inspection.lockups(verified)
            : Inspection.lockups(instance);
    String fuel = Notation.of(program.fuel(), header);
    Map<String, String> parameters = new LinkedHashMap<>();
    header
        .parameters()
        .forEach(it -> parameters.put(it.name(), Arguments.of(program).typeOf(parameters.size())));
    Map<String, String> publishes = new LinkedHashMap<>();
    header
        .publications()
        .forEach(it -> publishes.put(label(it, header), typeOf(it.type(), program)));

    List<String> lines = new ArrayList<>(explains ? explain(source, proof) : List.of());
    boolean isLeast = given.size() < parameters.size() && !program.fuel().terms().isEmpty();
    lines.add("proved: bound " + count(bound) + (isLeast ? ", with empty arguments" : ""));
    lines.add(row("fuel", fuel + ", and " + unwrapping + " to unwrap"));
    lines.add(row("program", verified.hash() + ", " + count(verified.bytes().length) + " bytes"));
    parameters.forEach((name, sort) -> lines.add(row("parameter", name + ": " + sort)));
    lines.add(row("purses", String.join(", ", header.purses())));
    header
        .imports()
        .forEach(it -> lines.add(row("imports", it.name() + " " + typeOf(it.type(), program))));
    publishes.forEach((label, type) -> lines.add(row("publishes", label + " " + type)));
    lines.addAll(Cautions.of(verified, lockups));
    ServiceTerms terms = new ServiceTerms(program, null);
    lines.addAll(terms.rows(name -> name));

    Map<String, @Nullable Object> json =
        Json.object(
            "bound",
            bound,
            "fuel",
            fuel,
            "program",
            verified.hash(),
            "bytes",
            verified.bytes().length,
            "parameters",
            parameters,
            "purses",
            header.purses(),
            "imports",
            proof.imports().stream().map(it -> it.name()).toList(),
            "publishes",
            publishes,
            "canHold",
            lockups,
            "upgradable",
            Inspection.upgradableImports(verified),
            "explanation",
            explains ? proof.explanation() : null);
    json.putAll(terms.toJson());
    console.result(json, String.join("\n", lines));
    return OK;
  }

  private static String typeOf(ChannelType name, Program program) {
    return program.direct() == null ? Notation.of(name) : "service";
  }

  private static String label(Header.Publication publication, Header header) {
    int suffix = publication.suffixParameter();
    return suffix == Header.Publication.NO_SUFFIX
        ? publication.label()
        : publication.label() + "<" + header.parameters().get(suffix).name() + ">";
  }

  /** Null if a formula has no value while arguments are missing, as when it divides by one. */
  private @Nullable Instance instantiate(VerifiedProgram program) throws IOException {
    Header header = program.program().header();
    List<Data> values = new ArrayList<>();
    Map<String, String> unused = new LinkedHashMap<>(given);
    for (Header.Parameter parameter : header.parameters()) {
      String text = unused.remove(parameter.name());
      // Every address weighs the same, and a bound cannot depend on which it is.
      values.add(
          text == null
              ? empty(program.program(), values.size())
              : Arguments.of(program.program()).parse(values.size(), text, _ -> Hash.ZERO));
    }
    if (!unused.isEmpty()) {
      throw Failure.usage(file + " has no parameter named " + unused.keySet());
    }
    return switch (program.instantiate(
        values,
        Collections.nCopies(header.purses().size(), Hash.ZERO),
        System.currentTimeMillis())) {
      case Instance instance -> instance;
      case Refusal _ when !header.formulas().isEmpty() && given.size() < values.size() -> null;
      case Refusal refusal -> throw Failure.of(refusal.code(), refusal.message());
    };
  }

  private static Data empty(Program program, int parameter) {
    if (program.direct() != null) {
      return TypedArguments.blank(program.direct().parameters().get(parameter));
    }
    Sort.Basic sort = program.header().parameters().get(parameter).sort();
    return switch (sort) {
      case NAT, INT -> new Data.Int(0);
      case BOOL -> new Data.Bool(false);
      case TEXT -> new Data.Text("");
      case BYTES -> new Data.Blob(Bytes.EMPTY);
      case ADDRESS -> new Data.Blob(Bytes.wrap(Hash.ZERO.toBytes()));
      case LIST -> new Data.ListOf(List.of());
      case SET -> new Data.SetOf(List.of());
      case MAP -> new Data.MapOf(List.of());
      case ANY, STACK -> Data.NIL;
    };
  }

  private static List<String> explain(SourceFile source, Proof proof) {
    List<String> text = source.lines();
    List<String> lines = new ArrayList<>();
    int shown = 0;
    for (Explanation.Entry entry : proof.explanation()) {
      if (entry.line() > shown && entry.line() <= text.size()) {
        shown = entry.line();
        lines.add(String.format(Locale.ROOT, "%5d | %.120s", shown, text.get(shown - 1)));
      }
      lines.add("      |     = " + entry.what() + " " + entry.tokens());
    }
    if (proof.program().program().direct() != null) {
      lines.add(
          "Steps bound the fuel, room the deposit in units of 256 bytes, and work the ticks.\n");
      return lines;
    }
    lines.add(
        "Steps are spent where they stand; tolls and reserves are spent by what they set off.");
    lines.add("Of branches, the dearest counts. |x| is the value of an Int, or else a length.\n");
    return lines;
  }
}
