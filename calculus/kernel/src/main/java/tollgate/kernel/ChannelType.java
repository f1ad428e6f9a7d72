package tollgate.kernel;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * The type that a name carries for life: shapes in ascending order of arity. Every arity that is
 * not listed has the plain shape.
 *
 * <p>Any value that is not an unforgeable name is an <b>open name</b>. It takes its shape for an
 * arity from the first send or receive that uses it, and keeps it while anything of that arity is
 * parked there. That shape may hold no stack, since anyone may listen.
 */
public record ChannelType(List<Shape> shapes) {
  public static final ChannelType PLAIN = new ChannelType(List.of());

  public static ChannelType of(Shape... shapes) {
    return new ChannelType(List.of(shapes));
  }

  public Shape shape(int arity) {
    for (int i = 0; i < shapes.size(); i++) {
      if (shapes.get(i).arity() == arity) {
        return shapes.get(i);
      }
    }
    return Shape.plain(arity);
  }

  /**
   * Whether it has the message by which a publisher replaces a contract's code: the widest, with
   * two names first. The checker does not care, but a signer is told.
   */
  public boolean isUpgradable() {
    return isUpgrade(shape(Limits.ARITY_MAX));
  }

  static boolean isUpgrade(Shape shape) {
    return shape.arity() == Limits.ARITY_MAX
        && shape.fields().subList(0, 2).stream().allMatch(Sort.Chan.class::isInstance);
  }

  public void write(Encoder out) {
    TypeCodec.write(this, out);
  }

  public static ChannelType read(Decoder in) {
    return new TypeCodec(in, ProgramCodec.VERSION_MAX).readType();
  }
}
