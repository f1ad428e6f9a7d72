package tollgate.kernel;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.kernel.service.codec.DirectCodec;

/**
 * The one encoding of a program: a version, the header, the fuel, the body and the source. In
 * version 3, {@link DirectCodec} writes what stands for the fuel and the body.
 *
 * <p>The body is in postfix order, children before their parent, so reading it is a loop over one
 * stack. Nothing is shared or referred to by index, so a program is never larger than its bytes.
 */
public final class ProgramCodec {
  /** Costs and draws are linear in the arguments. Every network takes these programs. */
  public static final int LINEAR_VERSION = 1;

  /** Adds {@link Formula}s and products of measures. A network takes these from its rules 4 on. */
  public static final int NONLINEAR_VERSION = 2;

  /** A service or an {@code atomic} block. A network takes these from its rules 6 on. */
  public static final int SERVICE_VERSION = 3;

  /** Version 2 with {@link Op#VIEW}. A network takes these from its rules 6 on. */
  public static final int VIEWING_VERSION = 4;

  public static final int VERSION_MAX = VIEWING_VERSION;

  private ProgramCodec() {}

  /** Encodes a program. Whether it is within the limits shows when it is decoded. */
  public static byte[] encode(Program program) {
    Encoder out = new Encoder().u8(program.version());
    HeaderCodec.write(program.header(), program.version(), out);
    if (program.direct() != null) {
      DirectCodec.write(program.direct(), out);
      return out.text(program.source()).toArray();
    }
    TypeCodec.write(program.fuel(), out);
    new TermWriter(out, true).write(program.body());
    return out.u8(Tag.END).text(program.source()).toArray();
  }

  /** A process without its source positions, by which two quoted pieces of code compare. */
  public static byte[] code(Proc proc) {
    Encoder out = new Encoder();
    new TermWriter(out, false).write(proc);
    return out.toArray();
  }

  /** Decodes a program, or throws {@link MalformedException}. */
  public static Program decode(byte[] bytes) {
    return decode(bytes, VERSION_MAX);
  }

  /** The same, as a release that knows no version above this one. */
  public static Program decode(byte[] bytes, int versionMax) {
    if (bytes.length > Limits.PROGRAM_BYTES_MAX) {
      throw new MalformedException(
          "the program has "
              + bytes.length
              + " bytes, over the limit of "
              + Limits.PROGRAM_BYTES_MAX);
    }
    int version = bytes.length == 0 ? versionMax : Math.clamp(bytes[0], LINEAR_VERSION, versionMax);
    return Decoder.whole(bytes, in -> read(in, version));
  }

  private static Program read(Decoder in, int version) {
    in.version(version, "the program");
    Header header = HeaderCodec.read(in, version);
    if (version == SERVICE_VERSION) {
      return new Program(header, DirectCodec.read(in), in.text(Limits.PROGRAM_BYTES_MAX));
    }
    TypeCodec types = new TypeCodec(in, version);
    Linear fuel = types.readLinear(header.inputs());
    Proc body = new TermReader(in, types, version).read();
    return new Program(header, fuel, body, in.text(Limits.PROGRAM_BYTES_MAX), version);
  }
}
