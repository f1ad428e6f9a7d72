package tollgate.compiler;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tollgate.kernel.service.AddedImports;

/** Asks for each import once, though a source's declarations are entered twice. */
final class Resolved implements ServiceImport.Resolver {
  private final ServiceImport.Resolver resolver;
  private final Map<ServiceImport, ServiceInterface> services = new HashMap<>();
  private final Map<ServiceImport, ServiceImport.PlainName> names = new HashMap<>();

  Resolved(ServiceImport.Resolver resolver) {
    this.resolver = resolver;
  }

  @Override
  public ServiceInterface resolve(ServiceImport wanted) throws ServiceImport.NotFoundException {
    ServiceInterface known = services.get(wanted);
    if (known == null) {
      known = resolver.resolve(wanted);
      services.put(wanted, known);
    }
    return known;
  }

  @Override
  public Optional<AddedImports.Pin> pin(ServiceImport wanted) {
    return resolver.pin(wanted);
  }

  @Override
  public ServiceImport.PlainName plain(ServiceImport wanted)
      throws ServiceImport.NotFoundException {
    ServiceImport.PlainName known = names.get(wanted);
    if (known == null) {
      known = resolver.plain(wanted);
      names.put(wanted, known);
    }
    return known;
  }
}
