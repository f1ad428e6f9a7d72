package tollgate.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * What the steps that a deployment set off had to say, whoever wrote their code.
 *
 * @param output what they sent to {@code rho:io:stdout}, as Rholang prints it
 * @param errorOutput likewise for {@code rho:io:stderr}
 * @param names the published names that the deployment imported or published
 */
public record Effects(
    List<String> output,
    List<String> errorOutput,
    List<Event> events,
    List<Fault> faults,
    List<Name> names) {
  public static final Effects NONE =
      new Effects(List.of(), List.of(), List.of(), List.of(), List.of());

  private static final Fault.Kind[] FAULT_KINDS = Fault.Kind.values();

  /**
   * A value announced to whoever follows {@code topic}, which is an address. Any program can
   * announce anything to any topic, so believe it only for its emitter.
   *
   * @param emitter absent in cuts that ran under the rules of 0.1.0
   */
  public record Event(Hash topic, String value, @Nullable Emitter emitter) {
    /** Whether the code of this deployment announced it, such as the one that an import pins. */
    public boolean isFrom(Hash deployment) {
      return emitter != null && emitter.deployment().equals(deployment);
    }
  }

  /** The deployment that wrote the code of an {@code emit}, and its first signer's address. */
  public record Emitter(Hash deployment, Hash signer) {}

  /**
   * Something that went wrong, with its place in a program's source.
   *
   * @param code a name that stays the same across releases
   */
  public record Fault(Kind kind, String code, String message, Hash program, int line, int column) {
    public enum Kind {
      /** An activation published nothing. */
      FAULT,
      /** A message was turned away, and its tokens went home. */
      BOUNCE,
      /** A receive was turned away, and its tokens went home. */
      DROP
    }
  }

  boolean nameEmitters() {
    for (int i = 0; i < events.size(); i++) {
      if (events.get(i).emitter() != null) {
        return true;
      }
    }
    return false;
  }

  static Effects decode(Decoder in, boolean withEmitters) {
    return new Effects(
        in.list(in.remaining(), Effects::text),
        in.list(in.remaining(), Effects::text),
        in.list(in.remaining(), next -> decodeEvent(next, withEmitters)),
        in.list(in.remaining(), Effects::decodeFault),
        in.list(in.remaining(), Name::decode));
  }

  Encoder encode(Encoder out, boolean withEmitters) {
    return out.list(output, (line, next) -> next.text(line))
        .list(errorOutput, (line, next) -> next.text(line))
        .list(events, (event, next) -> encodeEvent(event, next, withEmitters))
        .list(faults, Effects::encodeFault)
        .list(names, Name::encode);
  }

  private static Event decodeEvent(Decoder in, boolean withEmitter) {
    return new Event(
        in.hash(), text(in), withEmitter && in.bool() ? new Emitter(in.hash(), in.hash()) : null);
  }

  private static void encodeEvent(Event event, Encoder out, boolean withEmitter) {
    out.hash(event.topic()).text(event.value());
    Emitter emitter = event.emitter();
    if (emitter != null) {
      out.bool(true).hash(emitter.deployment()).hash(emitter.signer());
    } else if (withEmitter) {
      out.bool(false);
    }
  }

  private static Fault decodeFault(Decoder in) {
    return new Fault(
        in.tag(FAULT_KINDS),
        text(in),
        text(in),
        in.hash(),
        in.natUpTo(Integer.MAX_VALUE),
        in.natUpTo(Integer.MAX_VALUE));
  }

  private static void encodeFault(Fault fault, Encoder out) {
    out.tag(fault.kind()).text(fault.code()).text(fault.message());
    out.hash(fault.program()).nat(fault.line()).nat(fault.column());
  }

  private static String text(Decoder in) {
    return in.text(in.remaining());
  }
}
