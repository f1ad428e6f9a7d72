package tollgate.kernel.service.codec;

import static tollgate.kernel.service.ServiceLimits.NESTING_MAX;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Frozen;
import tollgate.kernel.Limits;
import tollgate.kernel.Position;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** Reads what {@link TermWriter} wrote. Whether an index refers to anything is for the checker. */
final class TermReader {
  private static final Primitive[] PRIMITIVES = Primitive.values();
  private static final Term.Lookup.Mode[] LOOKUPS = Term.Lookup.Mode.values();
  private static final Term.Scan.Mode[] SCANS = Term.Scan.Mode.values();
  private static final List<Term> NO_TERMS = Frozen.of(new Term[0]);

  private final Decoder in;
  private int depth;

  TermReader(Decoder in) {
    this.in = in;
  }

  Term term() {
    return term(in.u8());
  }

  private Term term(int tag) {
    descend();
    Term term =
        switch (tag) {
          case Tag.LITERAL -> new Term.Literal(Data.read(in));
          case Tag.WIDE_LITERAL -> new Term.WideLiteral(wide());
          case Tag.INPUT -> new Term.Input(index());
          case Tag.PURSE -> new Term.Purse(index());
          case Tag.LOCAL -> new Term.Local(index());
          case Tag.CELL -> new Term.Cell(index());
          case Tag.BLOCK -> new Term.Block(terms());
          case Tag.LET -> new Term.Let(binder(), term());
          case Tag.BLANK -> new Term.Blank(SignatureCodec.readType(in));
          case Tag.SELECT -> new Term.Select(term(), index());
          default -> placed(tag, at());
        };
    depth--;
    return term;
  }

  Term.Given given() {
    if (term() instanceof Term.Given given) {
      return given;
    }
    throw new MalformedException("a term of ending or upgrading is no literal, input or purse");
  }

  int at() {
    return Position.read(in);
  }

  private Term placed(int tag, int at) {
    return switch (tag) {
      case Tag.ASSIGN -> new Term.Assign(at, place(term()), term());
      case Tag.FIT -> new Term.Fit(at, SignatureCodec.readType(in), term(), optional());
      case Tag.IF -> new Term.If(at, term(), term(), term());
      case Tag.EACH -> new Term.Each(at, term(), index(), binder(), term(), in.bool());
      case Tag.RETURN -> new Term.Return(at, term());
      case Tag.ABORT -> new Term.Abort(at, term());
      case Tag.APPLY -> new Term.Apply(at, in.tag(PRIMITIVES), terms(), optional());
      case Tag.PUT -> new Term.Put(at, index(), term(), term());
      case Tag.LOOKUP -> new Term.Lookup(at, in.tag(LOOKUPS), index(), term(), optional());
      case Tag.SCAN ->
          new Term.Scan(at, in.tag(SCANS), index(), index(), terms(), optional(), optional());
      case Tag.CALL -> new Term.Call(at, index(), terms());
      case Tag.INVOKE -> new Term.Invoke(at, index(), index(), index() - 1, terms(), optional());
      case Tag.SEND -> new Term.Send(at, index(), terms(), optional());
      case Tag.ADDRESS_OF -> new Term.AddressOf(at, index());
      case Tag.SCHEDULE -> new Term.Schedule(at, index(), terms(), term(), fuel(), optional());
      default -> throw new MalformedException("a term has the unknown tag " + tag);
    };
  }

  private @Nullable Term optional() {
    int tag = in.u8();
    return tag == Tag.ABSENT ? null : term(tag);
  }

  private Term.@Nullable Place fuel() {
    Term term = optional();
    return term == null ? null : place(term);
  }

  private static Term.Place place(Term term) {
    if (term instanceof Term.Place place) {
      return place;
    }
    throw new MalformedException("a place is neither a local nor a cell");
  }

  private List<Term> terms() {
    int count = in.count(Limits.OPERANDS_MAX);
    if (count == 0) {
      return NO_TERMS;
    }
    Term[] terms = new Term[count];
    for (int i = 0; i < count; i++) {
      terms[i] = term();
    }
    return Frozen.of(terms);
  }

  private Binder binder() {
    return switch (in.u8()) {
      case Tag.SKIP -> Binder.SKIP;
      case Tag.BIND -> new Binder.Bind(index());
      case Tag.FIELDS -> {
        descend();
        Binder[] fields = new Binder[in.count(ServiceLimits.TYPE_NODES_MAX)];
        for (int i = 0; i < fields.length; i++) {
          fields[i] = binder();
        }
        depth--;
        yield new Binder.Fields(Frozen.of(fields));
      }
      default -> throw new MalformedException("a binder has an unknown tag");
    };
  }

  private BigInteger wide() {
    byte[] bytes = in.bytes(Type.WIDE_BYTES);
    BigInteger value = bytes.length == 0 ? BigInteger.ZERO : new BigInteger(bytes);
    if (value.bitLength() / Byte.SIZE + 1 != bytes.length) {
      throw new MalformedException("a number is not in its shortest form");
    }
    return value;
  }

  private int index() {
    return in.natUpTo(Limits.ITEMS_MAX);
  }

  private void descend() {
    if (++depth > NESTING_MAX) {
      throw new MalformedException("terms are nested over " + NESTING_MAX + " deep");
    }
  }
}
