package tollgate.kernel.service.codec;

import static tollgate.kernel.Limits.LABEL_BYTES_MAX;
import static tollgate.kernel.service.ServiceLimits.MEMBERS_MAX;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;

/** The encoding of all that follows the header in a program of version 3, but for its source. */
public final class DirectCodec {
  private DirectCodec() {}

  public static void write(Direct direct, Encoder out) {
    out.list(direct.parameters(), SignatureCodec::write);
    out.list(direct.draws(), SignatureCodec::write);
    out.list(direct.imports(), (assumed, to) -> to.list(assumed, SignatureCodec::write));
    out.bool(direct.service() != null);
    if (direct.service() != null) {
      write(direct.service(), out);
    }
    write(direct.entry(), out);
    out.list(direct.loops(), (it, to) -> SignatureCodec.write(it.cost(), to.nat(it.parameter())));
  }

  public static Direct read(Decoder in) {
    return new Direct(
        in.list(Limits.HEADER_ENTRIES_MAX, SignatureCodec::readType),
        in.list(Limits.DRAWS_MAX, SignatureCodec::readType),
        in.list(ServiceLimits.FOOTPRINT_MAX, _ -> in.list(MEMBERS_MAX, SignatureCodec::read)),
        in.bool() ? readService(in) : null,
        readRoutine(in),
        in.list(Limits.TERMS_MAX, DirectCodec::readLoop));
  }

  private static Direct.PerItem readLoop(Decoder in) {
    return new Direct.PerItem(in.natUpTo(Limits.HEADER_ENTRIES_MAX), SignatureCodec.readCost(in));
  }

  private static void write(Service service, Encoder out) {
    out.list(service.assets(), (it, to) -> to.text(it.name()).bool(it.isFreezable()));
    out.list(service.cells(), SignatureCodec::write);
    out.list(service.tables(), DirectCodec::write);
    out.list(service.methods(), DirectCodec::write);
    TermWriter terms = new TermWriter(out);
    Service.Ending ending = service.ending();
    out.bool(ending != null);
    if (ending != null) {
      terms.write(ending.latestMs(), ending.heir());
      write(ending.onEnd(), out);
    }
    Service.Upgrading upgrading = service.upgrading();
    out.bool(upgrading != null);
    if (upgrading != null) {
      terms.write(upgrading.admin(), upgrading.noticeMs());
    }
  }

  private static Service readService(Decoder in) {
    List<Service.Asset> assets =
        in.list(MEMBERS_MAX, _ -> new Service.Asset(in.text(LABEL_BYTES_MAX), in.bool()));
    TermReader terms = new TermReader(in);
    return new Service(
        assets,
        in.list(MEMBERS_MAX, SignatureCodec::readField),
        in.list(MEMBERS_MAX, DirectCodec::readTable),
        in.list(MEMBERS_MAX, DirectCodec::readRoutine),
        in.bool() ? new Service.Ending(terms.given(), terms.given(), readRoutine(in)) : null,
        in.bool() ? new Service.Upgrading(terms.term(), terms.given()) : null);
  }

  private static void write(Service.Table table, Encoder out) {
    SignatureCodec.write(table.key(), out.text(table.name()));
    SignatureCodec.write(table.value(), out);
  }

  private static Service.Table readTable(Decoder in) {
    return new Service.Table(
        in.text(LABEL_BYTES_MAX), SignatureCodec.readType(in), SignatureCodec.readType(in));
  }

  private static void write(Routine routine, Encoder out) {
    TermWriter terms = new TermWriter(out);
    SignatureCodec.write(routine.signature(), terms.position(routine.at()));
    out.nat(routine.slots());
    terms.write(routine.body());
  }

  private static Routine readRoutine(Decoder in) {
    TermReader terms = new TermReader(in);
    return new Routine(
        terms.at(), SignatureCodec.read(in), in.natUpTo(Limits.SLOTS_MAX), terms.term());
  }
}
