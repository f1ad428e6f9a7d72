package tollgate.kernel;

import java.util.Objects;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;

/**
 * The encoding of linear forms, sorts, shapes and channel types. They are written out in full at
 * each use, so the work of comparing two is paid for in bytes.
 */
final class TypeCodec {
  private static final Sort.Basic[] BASICS = Sort.Basic.values();
  private static final int CODE = 0x20;
  private static final int CHAN = 0x21;

  /** The bits of a measure's last byte. */
  private static final int NATURAL = 1;

  private static final int HAS_FACTOR = 2;

  private final Decoder in;
  private final boolean readsProducts;

  /** A reader of the types in a program of this version. */
  TypeCodec(Decoder in, int version) {
    this.in = in;
    this.readsProducts = version >= ProgramCodec.NONLINEAR_VERSION;
  }

  static void write(ChannelType type, Encoder out) {
    out.list(type.shapes(), TypeCodec::write);
  }

  static void write(Shape shape, Encoder out) {
    write(shape.toll(), out.list(shape.fields(), TypeCodec::write));
  }

  static void write(Sort sort, Encoder out) {
    switch (sort) {
      case Sort.Basic basic -> out.tag(basic);
      case Sort.Code code -> out.u8(CODE).nat(code.cost());
      case Sort.Chan chan -> write(chan.shape(), out.u8(CHAN));
    }
  }

  static void write(Linear form, Encoder out) {
    out.nat(form.constant()).nat(form.terms().size());
    for (Linear.Term term : form.terms()) {
      write(term.measure(), out.nat(term.coefficient()));
    }
  }

  private static void write(Measure measure, Encoder out) {
    Measure times = measure.times();
    out.nat(measure.high() + 1L).nat(measure.low() + 1L).signed(measure.offset());
    out.u8((measure.natural() ? NATURAL : 0) | (times == null ? 0 : HAS_FACTOR));
    if (times != null) {
      write(times, out);
    }
  }

  ChannelType readType() {
    int count = in.count(Limits.ARITY_MAX + 1);
    if (count == 0) {
      return ChannelType.PLAIN;
    }
    Shape[] shapes = new Shape[count];
    for (int i = 0; i < count; i++) {
      shapes[i] = readShape();
      if (i > 0 && shapes[i].arity() <= shapes[i - 1].arity()) {
        throw new MalformedException("a type's shapes are not in ascending order of arity");
      }
    }
    return new ChannelType(Frozen.of(shapes));
  }

  Shape readShape() {
    return readShape(true);
  }

  /** Reads a form over variables below a bound. */
  Linear readLinear(int variables) {
    long constant = in.nat();
    int count = in.count(Limits.TERMS_MAX);
    if (count == 0) {
      return constant == 0 ? Linear.ZERO : Linear.of(constant);
    }
    Linear.Term[] terms = new Linear.Term[count];
    for (int i = 0; i < count; i++) {
      long coefficient = in.nat();
      Measure measure = readMeasure(variables, false);
      if (coefficient == 0) {
        throw constantTerm();
      }
      for (int j = 0; j < i; j++) {
        Measure other = terms[j].measure();
        if (other.high() == measure.high()
            && other.low() == measure.low()
            && Objects.equals(other.times(), measure.times())) {
          throw new MalformedException("a linear form has two terms over the same variables");
        }
      }
      terms[i] = new Linear.Term(coefficient, measure);
    }
    return new Linear(constant, Frozen.of(terms));
  }

  private Measure readMeasure(int variables, boolean isFactor) {
    int high = in.natUpTo(variables) - 1;
    int low = in.natUpTo(variables) - 1;
    if (high == low) {
      throw constantTerm();
    }
    long offset = in.signed();
    if (!readsProducts) {
      return new Measure(high, low, offset, in.bool());
    }
    int bits = in.natUpTo(isFactor ? 0 : NATURAL | HAS_FACTOR);
    Measure times = (bits & HAS_FACTOR) == 0 ? null : readMeasure(variables, true);
    return new Measure(high, low, offset, (bits & NATURAL) != 0, times);
  }

  private static MalformedException constantTerm() {
    return new MalformedException("a term of a linear form is constant");
  }

  private Shape readShape(boolean mayHoldChan) {
    Sort[] fields = new Sort[in.count(Limits.ARITY_MAX)];
    for (int i = 0; i < fields.length; i++) {
      int tag = in.u8();
      if (tag < BASICS.length) {
        fields[i] = BASICS[tag];
      } else if (tag == CODE) {
        fields[i] = new Sort.Code(in.nat());
      } else if (tag == CHAN && mayHoldChan) {
        fields[i] = new Sort.Chan(readShape(false));
      } else {
        throw new MalformedException("a field has an unknown sort, or a Chan inside a Chan");
      }
    }
    return new Shape(Frozen.of(fields), readLinear(fields.length));
  }
}
