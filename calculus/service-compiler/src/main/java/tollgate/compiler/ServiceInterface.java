package tollgate.compiler;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tollgate.kernel.Program;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;

/** The methods of a service that other programs may call. */
public final class ServiceInterface {
  final Map<String, MethodType> methods = new LinkedHashMap<>();

  /** What its source declares, for {@link SharedNames}. */
  final Map<String, SourceType> types = new HashMap<>();

  final Map<String, Value> constants = new HashMap<>();

  static ServiceInterface declaredIn(Globals globals) {
    ServiceInterface offers =
        new ServiceInterface(
            globals.methods.compiled.values().stream().map(Methods.Compiled::type).toList());
    offers.types.putAll(globals.types.declared());
    offers.constants.putAll(globals.values);
    return offers;
  }

  ServiceInterface(List<MethodType> all) {
    all.stream()
        .filter(it -> it.signature().isPublic())
        .forEach(it -> methods.put(it.name(), it.exported()));
  }

  /** From a program's bytes. Columns have the names in its source, where that has their types. */
  public static ServiceInterface of(Service service, String source) {
    return of(service, ServiceCompiler.declaredIn(source));
  }

  static ServiceInterface of(Service service, ServiceInterface written) {
    ServiceInterface offers =
        new ServiceInterface(service.published().stream().map(MethodType::of).toList());
    offers.methods.replaceAll(
        (name, method) -> method.namedLike(written.methods.getOrDefault(name, method)));
    offers.types.putAll(written.types);
    offers.constants.putAll(written.constants);
    return offers;
  }

  /** What a built program assumes of an import. Its bytes name parameters, but no columns. */
  public static ServiceInterface assumed(List<Signature> methods) {
    return new ServiceInterface(methods.stream().map(MethodType::of).toList());
  }

  /**
   * The same, with the costs that a built program assumes of the methods that it calls. An upgrade
   * may have added some of those.
   */
  public ServiceInterface pricedAs(List<Signature> assumed) {
    ServiceInterface priced = new ServiceInterface(List.copyOf(methods.values()));
    for (Signature each : assumed) {
      priced.methods.merge(
          each.name(),
          MethodType.of(each),
          (it, _) ->
              new MethodType(it.signature().withCost(each.cost()), it.parameters(), it.result()));
    }
    priced.types.putAll(types);
    priced.constants.putAll(constants);
    return priced;
  }

  /** How its names contradict those of the program that really runs, in words. */
  public Optional<String> contradiction(Program running) {
    Service service = running.service();
    if (service == null) {
      return Optional.empty();
    }
    return of(service, running.source()).methods.values().stream()
        .flatMap(
            real ->
                ColumnNames.contradiction(
                    real.asTuple(), methods.getOrDefault(real.name(), real).asTuple())
                    .map(how -> "in `" + real.name() + "`, " + how)
                    .stream())
        .findFirst();
  }
}
