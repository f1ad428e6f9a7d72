package tollgate.kernel;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;

/**
 * The one encoding of a program: a version, the header, the fuel, the body and the source.
 *
 * <p>The body is in postfix order, children before their parent, so reading it is a loop over one
 * stack. Nothing is shared or referred to by index, so a program is never larger than its bytes.
 */
public final class ProgramCodec {
  public static final int VERSION = 1;

  private ProgramCodec() {}

  /** Encodes a program. Whether it is within the limits shows when it is decoded. */
  public static byte[] encode(Program program) {
    Encoder out = new Encoder().u8(VERSION);
    HeaderCodec.write(program.header(), out);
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
    if (bytes.length > Limits.PROGRAM_BYTES_MAX) {
      throw new MalformedException(
          "the program has "
              + bytes.length
              + " bytes, over the limit of "
              + Limits.PROGRAM_BYTES_MAX);
    }
    return Decoder.whole(bytes, ProgramCodec::read);
  }

  private static Program read(Decoder in) {
    in.version(VERSION, "the program");
    Header header = HeaderCodec.read(in);
    Linear fuel = TypeCodec.readLinear(in, header.parameters().size());
    Proc body = new TermReader(in).read();
    return new Program(header, fuel, body, in.text(Limits.PROGRAM_BYTES_MAX));
  }
}
