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

  /** From a program's bytes, where columns have no names. */
  public static ServiceInterface of(Service service) {
    return new ServiceInterface(service.published().stream().map(MethodType::of).toList());
  }
}
