package tollgate.compiler;

import java.util.List;
import tollgate.kernel.service.Signature;

/**
 * An import.
 *
 * @param assumed the methods that this program calls
 */
record ImportedService(
    int index, ServiceImport source, ServiceInterface offers, List<Signature> assumed) {
  int assume(Signature method) {
    if (!assumed.contains(method)) {
      assumed.add(method);
    }
    return assumed.indexOf(method);
  }
}
