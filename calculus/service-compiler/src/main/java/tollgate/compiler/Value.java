package tollgate.compiler;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Formula;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.syntax.Position;

/**
 * Checked code.
 *
 * @param formula the same number from the deployment's arguments alone, if it has such a form
 * @param exits whether every path returns or aborts, so that it gives no value
 */
record Value(Term term, SourceType type, @Nullable Formula formula, boolean exits) {
  static final Value UNIT = statement(Term.UNIT);
  static final Value TOKEN = bytes(Hash.ZERO.toBytes(), SourceType.ASSET);

  Value(Term term, SourceType type) {
    this(term, type, null, false);
  }

  static Value statement(Term term) {
    return new Value(term, SourceType.UNIT);
  }

  static Value exit(Term term) {
    return new Value(term, SourceType.UNIT, null, true);
  }

  static Value of(boolean truth) {
    return new Value(new Term.Literal(new Data.Bool(truth)), SourceType.BOOL);
  }

  static Value of(String text) {
    int bytes = text.getBytes(StandardCharsets.UTF_8).length;
    return new Value(new Term.Literal(new Data.Text(text)), SourceType.of(Type.text(bytes)));
  }

  static Value of(long number) {
    return new Value(
            new Term.Literal(new Data.Int(number)),
            (number < 0 ? SourceType.INT : SourceType.NAT).narrowed(Range.of(number, number)))
        .withFormula(new Formula.Literal(number));
  }

  static Value of(BigInteger number, Position at) {
    if (number.bitLength() >= ServiceLimits.NUMBER_BITS) {
      throw Rejected.tooLarge(at, "this number has more than 256 bits", "Write a smaller one.");
    }
    return number.bitLength() < Long.SIZE
        ? of(number.longValue())
        : new Value(new Term.WideLiteral(number), SourceType.WIDE.narrowed(Range.of(number)));
  }

  static Value bytes(byte[] bytes, SourceType type) {
    return new Value(new Term.Literal(new Data.Blob(Bytes.wrap(bytes))), type);
  }

  Value withFormula(@Nullable Formula other) {
    return new Value(term, type, other, exits);
  }

  /** Its value, if it is a number that is known now. */
  @Nullable BigInteger number() {
    return switch (term) {
      case Term.Literal(Data.Int(long number)) -> BigInteger.valueOf(number);
      case Term.WideLiteral(BigInteger number) -> number;
      default -> null;
    };
  }
}
