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

  static void write(Header header, Encoder out) {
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
    out.list(header.draws(), (each, to) -> write(each.amount(), to.nat(each.purse())));
  }

  static Header read(Decoder in) {
    List<Header.Parameter> parameters =
        in.list(HEADER_ENTRIES_MAX, _ -> new Header.Parameter(label(in), in.tag(SORTS)));
    List<String> purses = in.list(HEADER_ENTRIES_MAX, HeaderCodec::label);
    if (purses.isEmpty()) {
      throw new MalformedException("the program names no purse to pay its fuel");
    }
    int count = parameters.size();
    return new Header(
        parameters,
        purses,
        in.list(HEADER_ENTRIES_MAX, _ -> new Header.Import(label(in), ChannelType.read(in))),
        in.list(
            HEADER_ENTRIES_MAX,
            _ -> new Header.Publication(label(in), in.natUpTo(count) - 1, ChannelType.read(in))),
        in.list(HEADER_ENTRIES_MAX, _ -> new Header.Open(Data.read(in), ChannelType.read(in))),
        in.list(DRAWS_MAX, _ -> new Header.Draw(in.natUpTo(purses.size() - 1), amount(in, count))));
  }

  private static void write(Amount amount, Encoder out) {
    switch (amount) {
      case Amount.Money money -> TypeCodec.write(money.form(), out.tag(AmountKind.MONEY));
      case Amount.Fuel fuel -> TypeCodec.write(fuel.form(), out.tag(AmountKind.FUEL));
      case Amount.Sum sum -> out.tag(AmountKind.SUM).nat(sum.parameter()).nat(sum.column() + 1L);
    }
  }

  private static Amount amount(Decoder in, int parameters) {
    return switch (in.tag(AMOUNT_KINDS)) {
      case MONEY -> new Amount.Money(TypeCodec.readLinear(in, parameters));
      case FUEL -> new Amount.Fuel(TypeCodec.readLinear(in, parameters));
      case SUM -> new Amount.Sum(in.natUpTo(parameters - 1), in.natUpTo(Limits.OPERANDS_MAX) - 1);
    };
  }

  private static String label(Decoder in) {
    return in.text(LABEL_BYTES_MAX);
  }
}
