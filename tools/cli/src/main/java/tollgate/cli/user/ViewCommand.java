package tollgate.cli.user;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.Pairs;
import tollgate.cli.language.Arguments;
import tollgate.cli.language.TypedArguments;
import tollgate.compiler.Outline;
import tollgate.kernel.Data;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Signature;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;

@Command(
    name = "view",
    description = "Runs a service's view, free and unsigned.",
    footer = "Exits with 1 if it aborts.")
final class ViewCommand implements Action {
  @Mixin PublishedName published;

  @Parameters(index = "2", paramLabel = "VIEW", description = "As `tollgate name` lists it.")
  String view;

  @Option(
      names = "--arg",
      paramLabel = "NAME=VALUE",
      description = Arguments.HELP,
      parameterConsumer = Pairs.class)
  Map<String, String> given = new LinkedHashMap<>();

  @Option(names = "--min-height", paramLabel = "H", description = "Accept nothing older.")
  long minHeight;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    try (var _ = target) {
      LiveService service = LiveService.find(published, minHeight, target.session());
      List<Signature> views =
          service.declared().published().stream().filter(Signature::isView).toList();
      Signature wanted = LiveService.member("view", view, views, Signature::name);
      ServiceAnswer answer =
          service.ask(new ServiceQuery.View(view, argumentsFor(wanted, service)));
      console.result(answer.toJson(), Shown.of(answer.value(), wanted.result()));
    }
    return OK;
  }

  private List<Data> argumentsFor(Signature wanted, LiveService service) throws IOException {
    Supplier<Outline.Method> declared = () -> LiveService.outline(service.found()).method(view);
    if (!given
        .keySet()
        .equals(wanted.parameters().stream().map(Field::name).collect(Collectors.toSet()))) {
      throw Failure.usage(
          "give one --arg for each parameter of " + LiveService.describe(declared.get()));
    }
    List<Data> values = new ArrayList<>();
    for (Field it : wanted.parameters()) {
      String text = Objects.requireNonNull(given.get(it.name()));
      values.add(
          TypedArguments.parse(
              it.name(),
              it.type(),
              () -> declared.get().parameters().get(values.size()),
              text,
              new AssetNames(target, References::address)));
    }
    return values;
  }
}
