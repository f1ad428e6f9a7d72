package tollgate.cli.user;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tollgate.cli.Failure;
import tollgate.cli.language.ArgumentTexts;
import tollgate.cli.language.Arguments;
import tollgate.client.Draft;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.LedgerParameter;
import tollgate.kernel.Program;
import tollgate.kernel.Sort;

/** The values that a command line gives to a program's parameters. */
final class ArgumentOptions extends ArgumentTexts {
  String text(String name) throws IOException {
    String text = given().get(name);
    if (text == null) {
      throw Failure.usage("the program needs --arg " + name + "=VALUE");
    }
    return text;
  }

  /** For an argument that need not be given. */
  void orElse(String name, String text) throws IOException {
    given().putIfAbsent(name, text);
  }

  void addTo(Draft draft, Arguments taken, Recipients recipients, Target target)
      throws IOException {
    Program program = taken.program();
    Header header = program.header();
    Map<String, String> given = given();
    List<String> declared = header.parameters().stream().map(Header.Parameter::name).toList();
    for (String name : given.keySet()) {
      if (!declared.contains(name)
          && (program.direct() != null || !LedgerParameter.isNamed(name))) {
        throw Failure.usage("there is no parameter " + name + ". " + list(taken));
      }
    }
    List<String> missing =
        header.parameters().stream()
            .filter(it -> !given.containsKey(it.name()))
            .filter(it -> program.direct() != null || !LedgerParameter.is(it))
            .map(it -> "--arg " + it.name() + "=VALUE")
            .toList();
    if (!missing.isEmpty()) {
      throw Failure.usage("give " + String.join(" ", missing) + ". " + list(taken));
    }
    List<Data> values = taken.parse(given, new AssetNames(target, recipients::address));
    for (int i = 0; i < values.size(); i++) {
      draft.argument(declared.get(i), values.get(i));
    }
  }

  /** Those that are given, by name. */
  Map<String, Data> values(Program program, Target target) throws IOException {
    Map<String, Data> values = new LinkedHashMap<>();
    for (int i = 0; i < program.header().parameters().size(); i++) {
      String name = program.header().parameters().get(i).name();
      String text = given().get(name);
      if (text != null) {
        values.put(
            name,
            Arguments.of(program).parse(i, text, new AssetNames(target, References::address)));
      }
    }
    return values;
  }

  /** An Address has been looked at already, as it was read. */
  void showTo(PayableHex hex, Program program, List<Data> values) throws IOException {
    Header header = program.header();
    for (int i = 0; i < header.parameters().size(); i++) {
      Header.Parameter parameter = header.parameters().get(i);
      if (parameter.sort() != Sort.Basic.ADDRESS) {
        hex.lookInArgument(
            Arguments.payable(program, i, values.get(i)),
            given().getOrDefault(parameter.name(), ""));
      }
    }
  }

  static String list(Arguments taken) {
    List<Header.Parameter> parameters = taken.program().header().parameters();
    List<String> each =
        IntStream.range(0, parameters.size())
            .mapToObj(i -> parameters.get(i).name() + ": " + taken.typeOf(i))
            .toList();
    return "The program takes " + (each.isEmpty() ? "no arguments" : String.join(", ", each));
  }
}
