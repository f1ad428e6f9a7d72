package tollgate.cli.user;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.cli.language.SourceFile;
import tollgate.codec.MalformedException;
import tollgate.kernel.Header;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.ImportSpec;
import tollgate.prover.Inspection;
import tollgate.prover.Markup;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.Shapes;

/**
 * A proved program, and the labels of its imports, which its bytes do not hold.
 *
 * @param files by an import's name, the source that it names. A built file has none
 * @param markup what a network has just added to its cost. A file has none, since its build agreed
 */
record BuiltProgram(
    VerifiedProgram program,
    List<Label> imports,
    Map<String, String> files,
    @Nullable Markup markup) {
  static final String EXTENSION = ".json";

  private static final String FORMAT = "tollgate-program";
  private static final int VERSION = 1;

  /** Rises when a check is added, so that TypeScript refuses the files that never met it. */
  private static final int CHECKS = 8;

  /**
   * How to find what an import means.
   *
   * @param suffix the parameter whose argument ends the label
   */
  record Label(String name, String label, @Nullable String suffix) {
    static Label of(ImportSpec spec, List<String> parameters) {
      int suffix = spec.suffixParameter();
      boolean isWhole = suffix == Header.Publication.NO_SUFFIX;
      return new Label(spec.name(), spec.label(), isWhole ? null : parameters.get(suffix));
    }

    private static Label fromJson(JsonValue json) {
      return new Label(
          json.get("name").text(),
          json.get("label").text(),
          json.find("suffix").map(JsonValue::text).orElse(null));
    }
  }

  /** Reads a built program, or proves a source file. */
  static BuiltProgram load(Path file, Options options) throws IOException {
    if (file.toString().endsWith(EXTENSION)) {
      return JsonValue.read(file, BuiltProgram::fromJson);
    }
    Proof proof = SourceFile.prove(file, options);
    List<String> parameters =
        proof.program().program().header().parameters().stream().map(each -> each.name()).toList();
    return new BuiltProgram(
        proof.program(),
        proof.imports().stream().map(spec -> Label.of(spec, parameters)).toList(),
        proof.imports().stream()
            .filter(it -> it.file() != null)
            .collect(toMap(ImportSpec::name, ImportSpec::file)),
        proof.markup().orElse(null));
  }

  static boolean isIn(Path file) throws IOException {
    try {
      return JsonValue.read(file, json -> json.get("format").text()).equals(FORMAT);
    } catch (MalformedException _) {
      return false;
    }
  }

  Header header() {
    return program.program().header();
  }

  Map<String, @Nullable Object> toJson() {
    return Json.object(
        "format", FORMAT,
        "version", VERSION,
        "checks", CHECKS,
        "imports", imports,
        "times", timesInJson(),
        "program", Shapes.base64(program.bytes()));
  }

  /** For a client that cannot read a program's body. */
  Object timesInJson() {
    Set<List<String>> sums = new LinkedHashSet<>();
    Set<String> due = new LinkedHashSet<>();
    for (var use : Inspection.times(program)) {
      List<String> names =
          use.parameters().stream().map(i -> header().parameters().get(i).name()).toList();
      sums.add(names);
      due.addAll(use.isDue() ? names : List.of());
    }
    return Json.object("due", List.copyOf(due), "sums", List.copyOf(sums));
  }

  private static BuiltProgram fromJson(JsonValue json) {
    JsonValue bytes = json.checkFormat(FORMAT, VERSION).get("program");
    return switch (Checker.check(bytes.base64())) {
      case VerifiedProgram program ->
          new BuiltProgram(program, json.get("imports").list(Label::fromJson), Map.of(), null);
      case Refusal refusal -> throw bytes.complaint("does not check: " + refusal);
    };
  }
}
