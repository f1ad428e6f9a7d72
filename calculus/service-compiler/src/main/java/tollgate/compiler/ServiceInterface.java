package tollgate.compiler;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tollgate.kernel.service.Service;

/** The methods of a service that other programs may call. */
public final class ServiceInterface {
  final Map<String, MethodType> methods = new LinkedHashMap<>();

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
    return offers;
  }
}
