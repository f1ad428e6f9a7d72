package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Shape;
import tollgate.kernel.service.Signature;

/**
 * An import: a service, or a plain name, which offers no method.
 *
 * @param assumed the methods that this program calls
 * @param plain null for a service
 * @param sent the shapes that this program sends on a plain name, by arity
 */
record ImportedService(
    int index,
    ServiceImport source,
    ServiceInterface offers,
    List<Signature> assumed,
    ServiceImport.@Nullable PlainName plain,
    SortedMap<Integer, Shape> sent) {
  ImportedService(
      int index,
      ServiceImport source,
      ServiceInterface offers,
      ServiceImport.@Nullable PlainName plain) {
    this(index, source, offers, new ArrayList<>(), plain, new TreeMap<>());
  }

  Header.Import toHeader() {
    return new Header.Import(source.name(), new ChannelType(List.copyOf(sent.values())));
  }

  int assume(Signature method) {
    if (!assumed.contains(method)) {
      assumed.add(method);
    }
    return assumed.indexOf(method);
  }
}
