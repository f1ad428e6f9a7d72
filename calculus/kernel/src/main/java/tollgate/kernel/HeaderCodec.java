package tollgate.kernel;

import static tollgate.kernel.Limits.DRAWS_MAX;
import static tollgate.kernel.Limits.HEADER_ENTRIES_MAX;
import static tollgate.kernel.Limits.LABEL_BYTES_MAX;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.kernel.Header.Amount;

/** The encoding of a program's header. A decoded header refers only to entries that it has. */
final class HeaderCodec {
  private enum AmountKind {
    MONEY,
    FUEL,
    SUM
  }

  private static final Sort.Basic[] SORTS = Sort.Basic.values();
  private static final AmountKind[] AMOUNT_KINDS = AmountKind.values();

  private HeaderCodec() {}

  static void write(Header header, int version, Encoder out) {
    out.list(header.parameters(), (each, to) -> to.text(each.name()).tag(each.sort()));

    out.list(header.purses(), (name, to) -> to.text(name));
    out.list(header.imports(), (each, to) -> each.type().write(to.text(each.name())));
    out.list(
        header.publications(),
        (each, to) -> each.type().write(to.text(each.label()).nat(each.suffixParameter() + 1L)));
    out.list(
        header.opens(),
        (each, to) -> {
          each.name().write(to);
          each.type().write(to);
        });
    if (version >= ProgramCodec.NONLINEAR_VERSION) {
      out.list(header.formulas(), FormulaCodec::write);
    }
    out.list(header.draws(), (each, to) -> write(each.amount(), to.nat(each.purse())));
  }

  static Header read(Decoder in, int version) {
    List<Header.Parameter> parameters =
        in.list(HEADER_ENTRIES_MAX, _ -> new Header.Parameter(label(in), in.tag(SORTS)));
    int count = parameters.size();
    List<String> purses = in.list(HEADER_ENTRIES_MAX, HeaderCodec::label);
    if (purses.isEmpty()) {
      throw new MalformedException("the program names no purse to pay its fuel");
    }
    TypeCodec types = new TypeCodec(in, version);
    List<Header.Import> imports =
        in.list(HEADER_ENTRIES_MAX, _ -> new Header.Import(label(in), types.readType()));
    List<Header.Publication> publications =
        in.list(
            HEADER_ENTRIES_MAX,
            _ -> new Header.Publication(label(in), in.natUpTo(count) - 1, types.readType()));
    List<Header.Open> opens =
        in.list(HEADER_ENTRIES_MAX, _ -> new Header.Open(Data.read(in), types.readType()));
    List<Formula> formulas =
        version >= ProgramCodec.NONLINEAR_VERSION ? FormulaCodec.read(in, count) : List.of();
    int inputs = count + formulas.size();
    List<Header.Draw> draws =
        in.list(
            DRAWS_MAX,
            _ -> new Header.Draw(in.natUpTo(purses.size() - 1), amount(in, types, count, inputs)));
    return new Header(parameters, formulas, purses, imports, publications, opens, draws);
  }

  private static void write(Amount amount, Encoder out) {
    switch (amount) {
      case Amount.Money money -> TypeCodec.write(money.form(), out.tag(AmountKind.MONEY));
      case Amount.Fuel fuel -> TypeCodec.write(fuel.form(), out.tag(AmountKind.FUEL));
      case Amount.Sum sum -> FormulaCodec.write(sum, out.tag(AmountKind.SUM));
    }
  }

  private static Amount amount(Decoder in, TypeCodec types, int parameters, int inputs) {
    return switch (in.tag(AMOUNT_KINDS)) {
      case MONEY -> new Amount.Money(types.readLinear(inputs));
      case FUEL -> new Amount.Fuel(types.readLinear(inputs));
      case SUM -> FormulaCodec.readSum(in, parameters);
    };
  }

  private static String label(Decoder in) {
    return in.text(LABEL_BYTES_MAX);
  }
}
