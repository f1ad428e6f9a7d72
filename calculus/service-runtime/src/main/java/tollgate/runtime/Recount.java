package tollgate.runtime;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.machine.Census;
import tollgate.runtime.asset.AssetRecount;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Stack;

/** Counts what services hold from their cells, rows and timers, and from no running total. */
final class Recount {
  private final Services services;
  private final SortedMap<Hash, Long> held = new TreeMap<>();
  private final AssetRecount assets;
  private long timers;
  private long published;

  Recount(Services services) {
    this.services = services;
    this.assets = new AssetRecount(services.assets);
  }

  /** A record does not tell its key, but a charter starts with the id that leads back to it. */
  Census addTo(Census machine, Iterable<byte[]> records) {
    held.putAll(machine.heldByPurse());
    for (byte[] record : records) {
      Hash id = record.length < Hash.BYTES ? Hash.ZERO : Hash.read(record, 0);
      if (Arrays.equals(record, services.records.get(Family.CHARTER.key(id)))) {
        count(services.find(id).orElseThrow());
      }
      KeptLabel.in(services.records, record)
          .filter(it -> it.units() > 0)
          .ifPresent(it -> add(it.payer(), 0, it.units()));
      SignerRecords.in(services.records, record)
          .ifPresent(found -> found.deposits().forEach(it -> add(it.depositor(), 0, it.units())));
      assets.countIfAccount(record).ifPresent(it -> add(it.depositor(), 0, Prices.HOME_ROOM));
    }
    assets.check();
    return new Census(
        held,
        machine.messages(),
        machine.continuations(),
        machine.timers() + timers,
        machine.tasks(),
        machine.published() + published,
        machine.registered());
  }

  private void count(Deployed service) {
    OrderedMap state = service.state();
    Service.Ending ending = service.service().ending();
    boolean holdsEnd = state.get(Layout.WINDING_UP_KEY) == null;
    Cost end = ending != null && holdsEnd ? ending.onEnd().cost() : Cost.ZERO;
    published++;
    service.charter().assets().forEach(assets::countIssue);
    Upgrade inForce = service.upgrade();
    if (inForce != null) {
      add(inForce.payer(), 0, inForce.units());
    }
    Upgrade posted = service.posted();
    if (posted != null) {
      add(posted.payer(), Prices.UPGRADE_ENTRY.steps(), posted.roomWhilePosted());
    }
    add(service.charter().payer(), end.steps(), service.charter().units() + end.room());
    for (OrderedMap.Entry entry = state.ceiling(Layout.CONTENTS);
        entry != null;
        entry = state.after(entry)) {
      Layout.Kept kept = Layout.Kept.in(entry, service.service());
      timers += entry.key()[0] == Layout.TIMERS ? 1 : 0;
      add(kept.depositor(), kept.steps(), kept.room());
      kept.value().forEachStack(this::count);
    }
  }

  private void count(Stack stack) {
    if (stack.isTokens()) {
      add(stack.home(), stack.count(), 0);
    } else {
      assets.countHeld(stack.asset(), stack.home(), stack.count());
    }
  }

  private void add(Hash purse, long tokens, long room) {
    if (tokens + room > 0) {
      held.merge(purse, tokens + services.tariff.tokensFor(room), Long::sum);
    }
  }
}
