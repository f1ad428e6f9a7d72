package tollgate.kernel.service.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.kernel.Position;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Term;

/** Writes a term as its tag, and then its record's components in their order. */
final class TermWriter {
  private final Encoder out;

  TermWriter(Encoder out) {
    this.out = out;
  }

  void write(@Nullable Term term) {
    switch (term) {
      case null -> out.u8(Tag.ABSENT);
      case Term.Literal it -> it.value().write(out.u8(Tag.LITERAL));
      case Term.WideLiteral it -> out.u8(Tag.WIDE_LITERAL).bytes(it.value().toByteArray());
      case Term.Input it -> out.u8(Tag.INPUT).nat(it.index());
      case Term.Purse it -> out.u8(Tag.PURSE).nat(it.index());
      case Term.Local it -> out.u8(Tag.LOCAL).nat(it.slot());
      case Term.Cell it -> out.u8(Tag.CELL).nat(it.index());
      case Term.Block it -> all(it.terms(), out.u8(Tag.BLOCK));
      case Term.Let it -> {
        binder(it.binder(), out.u8(Tag.LET));
        write(it.value());
      }
      case Term.Assign it -> {
        begin(Tag.ASSIGN, it.at());
        write(it.place(), it.value());
      }
      case Term.Fit it -> {
        SignatureCodec.write(it.type(), begin(Tag.FIT, it.at()));
        write(it.value(), it.otherwise());
      }
      case Term.Blank it -> SignatureCodec.write(it.type(), out.u8(Tag.BLANK));
      case Term.Select it -> {
        out.u8(Tag.SELECT);
        write(it.tuple());
        out.nat(it.index());
      }
      case Term.If it -> {
        begin(Tag.IF, it.at());
        write(it.condition());
        write(it.then(), it.otherwise());
      }
      case Term.Each it -> {
        begin(Tag.EACH, it.at());
        write(it.list());
        binder(it.binder(), out.nat(it.limit()));
        write(it.body());
        out.bool(it.collects());
      }
      case Term.Return it -> {
        begin(Tag.RETURN, it.at());
        write(it.value());
      }
      case Term.Abort it -> {
        begin(Tag.ABORT, it.at());
        write(it.text());
      }
      case Term.Apply it -> {
        all(it.operands(), begin(Tag.APPLY, it.at()).tag(it.op()));
        write(it.otherwise());
      }
      case Term.Put it -> {
        begin(Tag.PUT, it.at()).nat(it.table());
        write(it.key(), it.value());
      }
      case Term.Lookup it -> {
        begin(Tag.LOOKUP, it.at()).tag(it.mode()).nat(it.table());
        write(it.key(), it.otherwise());
      }
      case Term.Scan it -> {
        all(it.under(), begin(Tag.SCAN, it.at()).tag(it.mode()).nat(it.table()).nat(it.limit()));
        write(it.after(), it.otherwise());
      }
      case Term.Call it -> all(it.arguments(), begin(Tag.CALL, it.at()).nat(it.method()));
      case Term.Invoke it -> {
        begin(Tag.INVOKE, it.at()).nat(it.service()).nat(it.method());
        all(it.arguments(), out.nat(it.purse() + 1L));
        write(it.estate());
      }
      case Term.Send it -> {
        all(it.fields(), begin(Tag.SEND, it.at()).nat(it.name()));
        write(it.otherwise());
      }
      case Term.AddressOf it -> begin(Tag.ADDRESS_OF, it.at()).nat(it.service());
      case Term.Schedule it -> {
        all(it.arguments(), begin(Tag.SCHEDULE, it.at()).nat(it.method()));
        write(it.timeMs());
        write(it.fuel(), it.otherwise());
      }
    }
  }

  void write(@Nullable Term first, @Nullable Term second) {
    write(first);
    write(second);
  }

  Encoder position(int at) {
    return out.nat(Position.line(at)).nat(Position.column(at));
  }

  private Encoder begin(int tag, int at) {
    out.u8(tag);
    return position(at);
  }

  private void all(List<Term> terms, Encoder to) {
    to.list(terms, (term, _) -> write(term));
  }

  private static void binder(Binder binder, Encoder to) {
    switch (binder) {
      case Binder.Skip _ -> to.u8(Tag.SKIP);
      case Binder.Bind it -> to.u8(Tag.BIND).nat(it.slot());
      case Binder.Fields it -> to.u8(Tag.FIELDS).list(it.fields(), TermWriter::binder);
    }
  }
}
