package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Program;
import tollgate.kernel.service.AddedImports;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.state.Directory;
import tollgate.runtime.storage.OrderedMap;

/**
 * The imports that an upgrade adds.
 *
 * <p>No call comes back into a service, since imports form no circle. A new service has no importer
 * yet. An upgrade adds imports only if none of them leads back to it at that moment, and upgrades
 * are applied one at a time.
 *
 * @param footprint all that the service then reaches
 */
record Partners(List<Deployed> added, List<Hash> footprint) {
  List<Hash> ids() {
    return added.stream().map(Deployed::id).toList();
  }

  /** Notes those of an upgrade that is posted, since a call that waits may come to reach them. */
  static void announce(Deployed service, Program next) {
    List<AddedImports.Pin> pins =
        AddedImports.after(service.charter().bindings().imports().size(), next);
    if (!pins.isEmpty()) {
      Encoder ids = new Encoder().list(pins, (pin, out) -> out.hash(pin.id()));
      service.state().put(Layout.PARTNERS_KEY, ids.toArray());
    }
  }

  static List<Hash> announcedIn(OrderedMap state) {
    byte[] ids = state.get(Layout.PARTNERS_KEY);
    return ids == null ? List.of() : new Decoder(ids).list(ids.length, Decoder::hash);
  }

  /** It aborts the call unless each is fit to be imported now. */
  static Partners of(Deployed service, Program next, ServiceCut cut) {
    List<Hash> imports = service.charter().bindings().imports();
    List<Deployed> added = new ArrayList<>();
    for (AddedImports.Pin pin : AddedImports.after(imports.size(), next)) {
      Deployed partner = cut.services.catalog.find(pin.id());
      if (partner == null
          || !partner.id().equals(pin.id())
          || !partner
              .charter()
              .labelKey()
              .equals(Directory.labelKey(pin.publisher(), pin.label()))) {
        throw Upgrades.unfit("a new import's pin is no service of that name");
      }
      cut.countLoad(partner);
      Charter.requireLasting(service.service(), partner);
      added.add(partner);
    }
    if (added.isEmpty()) {
      return new Partners(added, service.charter().footprint());
    }
    List<Hash> all = new ArrayList<>(imports);
    added.forEach(it -> all.add(it.id()));
    List<Hash> reached = cut.services.catalog.reachedFrom(all);
    if (reached.contains(service.id())) {
      throw Upgrades.unfit("a new import leads back to this service");
    }
    if (reached.size() >= ServiceLimits.FOOTPRINT_MAX) {
      throw Transaction.tooManyServices();
    }
    return new Partners(added, reached);
  }
}
