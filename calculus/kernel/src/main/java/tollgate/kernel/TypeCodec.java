package tollgate.kernel;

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

  private TypeCodec() {}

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
      Measure measure = term.measure();
      out.nat(term.coefficient()).nat(measure.high() + 1L).nat(measure.low() + 1L);
      out.signed(measure.offset()).bool(measure.natural());
    }
  }

  static ChannelType readType(Decoder in) {
    int count = in.count(Limits.ARITY_MAX + 1);
    if (count == 0) {
      return ChannelType.PLAIN;
    }
    Shape[] shapes = new Shape[count];
    for (int i = 0; i < count; i++) {
      shapes[i] = readShape(in);
      if (i > 0 && shapes[i].arity() <= shapes[i - 1].arity()) {
        throw new MalformedException("a type's shapes are not in ascending order of arity");
      }
    }
    return new ChannelType(Frozen.of(shapes));
  }

  static Shape readShape(Decoder in) {
    return readShape(in, true);
  }

  /** Reads a form over variables below a bound. */
  static Linear readLinear(Decoder in, int variables) {
    long constant = in.nat();
    int count = in.count(Limits.TERMS_MAX);
    if (count == 0) {
      return constant == 0 ? Linear.ZERO : Linear.of(constant);
    }
    Linear.Term[] terms = new Linear.Term[count];
    for (int i = 0; i < count; i++) {
      long coefficient = in.nat();
      int high = in.natUpTo(variables) - 1;
      int low = in.natUpTo(variables) - 1;
      if (coefficient == 0 || high == low) {
        throw new MalformedException("a term of a linear form is constant");
      }
      for (int j = 0; j < i; j++) {
        if (terms[j].measure().high() == high && terms[j].measure().low() == low) {
          throw new MalformedException("a linear form has two terms over the same variables");
        }
      }
      terms[i] = new Linear.Term(coefficient, new Measure(high, low, in.signed(), in.bool()));
    }
    return new Linear(constant, Frozen.of(terms));
  }

  private static Shape readShape(Decoder in, boolean mayHoldChan) {
    Sort[] fields = new Sort[in.count(Limits.ARITY_MAX)];
    for (int i = 0; i < fields.length; i++) {
      int tag = in.u8();
      if (tag < BASICS.length) {
        fields[i] = BASICS[tag];
      } else if (tag == CODE) {
        fields[i] = new Sort.Code(in.nat());
      } else if (tag == CHAN && mayHoldChan) {
        fields[i] = new Sort.Chan(readShape(in, false));
      } else {
        throw new MalformedException("a field has an unknown sort, or a Chan inside a Chan");
      }
    }
    return new Shape(Frozen.of(fields), readLinear(in, fields.length));
  }
}
