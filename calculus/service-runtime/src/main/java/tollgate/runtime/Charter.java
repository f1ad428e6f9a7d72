package tollgate.runtime;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.state.Directory;
import tollgate.machine.value.Fault;
import tollgate.runtime.value.Functions;

/**
 * The part of a service that only an upgrade changes.
 *
 * @param program its first, which stays so that its terms can be read
 * @param upgrade the one in force, if any
 * @param heir zero if it never ends
 * @param latestMs {@link #NEVER} if it never ends
 * @param units the deposit of its payer for this, its cells and its program
 * @param importAddresses kept, since an import may go first. Zero for a plain name
 * @param footprint the ids of its imports, and of theirs
 * @param assets the ids of those that it issues
 */
record Charter(
    Bindings bindings,
    Hash program,
    Hash address,
    Hash heir,
    long latestMs,
    long units,
    List<Hash> importAddresses,
    List<Hash> footprint,
    List<Hash> assets,
    Bytes intent,
    long height,
    @Nullable Upgrade upgrade) {
  static final long NEVER = Long.MAX_VALUE;

  private static final int ADDRESS_TAG = 'S';

  static Charter of(
      DirectCall call, Bindings bindings, long height, Function<Hash, Deployed> living) {
    VerifiedProgram program = call.instance().program();
    Direct direct = Scope.directOf(program);
    Service service = Objects.requireNonNull(direct.service());
    Service.Ending ending = service.ending();
    List<Hash> addresses = new ArrayList<>();
    Set<Hash> footprint = new LinkedHashSet<>();
    for (Hash id : call.imports()) {
      boolean isPlain = program.program().header().imports().get(addresses.size()).isSentOn();
      Deployed imported = isPlain ? null : living.apply(id);
      if (imported != null) {
        requireLasting(service, imported);
      }
      addresses.add(imported == null ? Hash.ZERO : imported.address());
      footprint.add(id);
      footprint.addAll(imported == null ? List.of() : imported.charter().footprint());
    }
    if (footprint.size() >= ServiceLimits.FOOTPRINT_MAX) {
      throw Transaction.tooManyServices();
    }
    Hash heir =
        ending == null
            ? Hash.ZERO
            : Objects.requireNonNull(Scope.addressOf(bindings.valueOf(ending.heir())));

    return new Charter(
        bindings,
        program.hash(),
        addressOf(call.id(), height, heir),
        heir,
        ending == null ? NEVER : Functions.clamp(bindings.valueOf(ending.latestMs()), 0, NEVER),
        Prices.serviceRoom(direct.parameters(), service)
            + DirectCall.storageUnits(call.instance(), call.intent()),
        addresses,
        List.copyOf(footprint),
        service.assets().isEmpty()
            ? List.of()
            : service.assets().stream().map(it -> it.idIn(call.id())).toList(),
        call.intent(),
        height,
        null);
  }

  /** Once an import had gone, a method that calls it could never again pay out what is held. */
  static void requireLasting(Service importer, Deployed imported) {
    if (importer.ending() == null && imported.service().ending() != null) {
      throw new Fault(
          Fault.Reason.WRONG_TYPE, "a service that never ends cannot import one that ends");
    }
  }

  Charter upgraded(Upgrade next, Partners partners) {
    return new Charter(
        bindings.importing(partners.ids()),
        program,
        address,
        heir,
        latestMs,
        units,
        Stream.concat(importAddresses.stream(), partners.added().stream().map(Deployed::address))
            .toList(),
        partners.footprint(),
        assets,
        intent,
        height,
        next);
  }

  Hash runningProgram() {
    return upgrade == null ? program : upgrade.program();
  }

  static Hash addressOf(Hash id, long height, Hash heir) {
    return new Encoder().u8(ADDRESS_TAG).hash(id).nat(height).hash(heir).digest();
  }

  static Charter decode(Decoder in) {
    return new Charter(
        Bindings.decode(in),
        in.hash(),
        in.hash(),
        in.hash(),
        in.nat(),
        in.nat(),
        in.list(ServiceLimits.FOOTPRINT_MAX, Decoder::hash),
        in.list(ServiceLimits.FOOTPRINT_MAX, Decoder::hash),
        in.list(ServiceLimits.MEMBERS_MAX, Decoder::hash),
        Bytes.wrap(in.bytes(in.remaining())),
        in.nat(),
        in.bool() ? Upgrade.decode(in) : null);
  }

  byte[] toBytes() {
    return Encoder.bytesOf(this::encode);
  }

  private void encode(Encoder out) {
    bindings.encode(out);
    out.hash(program).hash(address).hash(heir).nat(latestMs).nat(units);
    out.list(importAddresses, (each, next) -> next.hash(each));
    out.list(footprint, (id, next) -> next.hash(id));
    out.list(assets, (id, next) -> next.hash(id)).bytes(intent.array()).nat(height);
    out.bool(upgrade != null);
    if (upgrade != null) {
      upgrade.encode(out);
    }
  }

  Hash labelKey() {
    return Directory.labelKey(bindings.signer(), bindings.labels().getFirst());
  }

  Hash payer() {
    return bindings.purses().getFirst();
  }
}
