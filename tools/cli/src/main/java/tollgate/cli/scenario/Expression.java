package tollgate.cli.scenario;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.compiler.Meaning;
import tollgate.compiler.Outline;
import tollgate.kernel.Data;
import tollgate.kernel.service.Type;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.prover.Inspection;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;
import tollgate.state.PublishedName;

/** An expression as an {@code atomic} block, whose parameters are the names and readings in it. */
final class Expression {
  private static final Pattern WORD =
      Pattern.compile("(?<![\\p{L}\\p{N}_.])" + Step.NAME + "(?:\\." + Step.NAME + ")?(\\s*\\()?");
  private static final Pattern SMALL_NUMBER = Pattern.compile("0|-?[1-9]\\d{0,17}");

  /** A service that it reads has ended. */
  static final class Ended extends RuntimeException {
    private static final long serialVersionUID = 1;

    Ended(String service) {
      super(service + " has ended", null, false, false);
    }
  }

  private record Block(Proof proof, Outline.Named result) {}

  private final Stage stage;
  private final Map<String, Value> parameters = new LinkedHashMap<>();
  private final Map<String, Value> asWritten = new LinkedHashMap<>();
  private final Set<String> imports = new LinkedHashSet<>();
  private final StringBuilder code = new StringBuilder();

  Expression(Stage stage, Phrase phrase) {
    this.stage = stage;
    String text = phrase.text();
    String plain = Phrase.unquoted(text);
    Matcher word = WORD.matcher(plain);
    int copied = 0;
    for (int from = 0; word.find(from); from = Math.max(copied, word.end(1))) {
      String name = word.group(1);
      boolean hasMember = word.start(2) >= 0;
      boolean isCall = word.start(3) >= 0;
      Value reading = null;
      int end = word.end();
      if (stage.services.containsKey(name)) {
        requireAlive(name);
        if (hasMember && !isCall && !stage.outline(name).shares(word.group(2))) {
          reading = Readings.ofService(stage, name, word.group(2));
        } else {
          imports.add(name);
        }
      } else if (isCall && !hasMember && Readings.isFunction(name)) {
        end = endOfBrackets(plain, end);
        reading =
            Readings.of(stage, name, new Phrase(text.substring(word.end(), end - 1)).split(','));
      } else {
        Optional.ofNullable(stage.values.get(name)).ifPresent(it -> parameters.put(name, it));
      }
      if (reading != null) {
        String parameter = "reading_" + parameters.size();
        while (text.contains(parameter)) {
          parameter += "_";
        }
        parameters.put(parameter, reading);
        if (!name.equals(Readings.ADDRESS)) {
          asWritten.put(text.substring(word.start(), end), reading);
        }
        code.append(text, copied, word.start()).append(parameter);
        copied = end;
      }
    }
    code.append(text, copied, text.length());
  }

  /** With the type that is wanted, if one is. */
  static Value valueOf(Stage stage, Phrase phrase, @Nullable Type type) {
    return valueAs(stage, phrase, type == null ? null : Outline.Named.of(type));
  }

  /** The same for a type whose columns have names, which the compiler then compares. */
  static Value valueAs(Stage stage, Phrase phrase, Outline.@Nullable Named type) {
    Value known =
        SMALL_NUMBER.matcher(phrase.text()).matches()
            ? Value.of(Long.parseLong(phrase.text()))
            : stage.values.get(phrase.text());
    if (known == null
        || (type != null
            && !(type.parts().isEmpty() && type.members().isEmpty() && known.fits(type.type())))) {
      return new Expression(stage, phrase).evaluate(type);
    }
    return type == null ? known : new Value(known.data(), type);
  }

  /** The balances, cells and tables that it has read, a line each. */
  String readings() {
    return asWritten.entrySet().stream()
        .map(it -> "\n    with " + it.getKey() + " = " + stage.show(it.getValue()))
        .collect(Collectors.joining());
  }

  Value evaluate(Outline.@Nullable Named type) {
    StringBuilder source = new StringBuilder();
    Stream.concat(parameters.values().stream().map(Value::named), Stream.ofNullable(type))
        .flatMap(Outline.Named::declarations)
        .distinct()
        .forEach(source::append);
    parameters.forEach(
        (name, it) -> source.append("param %s: %s\n".formatted(name, it.named().spelling())));
    imports.forEach(name -> source.append("import service %s\n".formatted(name)));
    source.append(
        "atomic {\nlet value_0%s = %s\nreturn value_0\n}"
            .formatted(type == null ? "" : ": " + type.spelling(), code));
    List<Object> key = new ArrayList<>(List.of(source.toString()));
    imports.forEach(name -> key.add(stage.service(name).program().hash()));
    Block block = stage.once(key, Block.class, () -> prove(source.toString()));
    Proof proof = block.proof();

    List<Data> arguments = parameters.values().stream().map(Value::data).toList();
    Intent.Builder intent = stage.sandbox.intent(proof.program()).arguments(arguments);
    intent.signer(Stage.SPONSOR.publicKey()).purse(Purse.of(Stage.SPONSOR.publicKey()));
    proof.imports().forEach(it -> intent.importing(stage.service(it.name()).pinned()));
    Call call = Call.of(intent.build(), proof.program()).orThrow();
    Outcome outcome = new Outcome(List.of(stage.sandbox.ledger().dryRun(call)));
    if (outcome.ending() != Step.Ending.RETURNS) {
      throw Unmet.of("a value", outcome.describe(stage, Type.UNIT));
    }
    return new Value(outcome.result(), block.result());
  }

  private Block prove(String source) {
    Options options =
        Options.DEFAULT
            .withoutSource()
            .withImports(stage.sandbox.imports(it -> Optional.of(stage.service(it.name()))));
    return switch (Prover.prove(source, options)) {
      case Proof proof ->
          new Block(
              proof,
              Inspection.result(
                  proof.program().program(), source, it -> stage.service(it).program().program()));
      case Unproved why ->
          throw new Unmet(
              Meaning.Enumeration.byNames(
                  why.message() + (why.advice().isEmpty() ? "" : ". " + why.advice())));
    };
  }

  private void requireAlive(String service) {
    boolean isThere =
        stage
            .sandbox
            .ledger()
            .published(stage.service(service).pinned().name())
            .filter(it -> it.deployment().equals(stage.service(service).pinned().pin()))
            .filter(
                it ->
                    it.service().flatMap(PublishedName.Standing::endsAtMs).orElse(Long.MAX_VALUE)
                        > stage.sandbox.timeMs())
            .isPresent();
    if (!isThere) {
      throw new Ended(service);
    }
  }

  private static int endOfBrackets(String text, int inside) {
    int end = inside;
    for (int depth = 1; depth > 0; depth += Phrase.nesting(text.charAt(end++))) {
      if (end == text.length()) {
        throw new Unmet("a bracket is never closed");
      }
    }
    return end;
  }
}
