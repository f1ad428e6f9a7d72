package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/**
 * What the steps that a deployment set off had to say, whoever wrote their code.
 *
 * @param stdout the certified text of each value that they sent to {@code rho:io:stdout}
 * @param stderr likewise for {@code rho:io:stderr}
 * @param names the published names that the deployment imported or published, and those of each
 *     program that emitted
 */
public record Effects(
    List<String> stdout,
    List<String> stderr,
    List<Event> events,
    List<Fault> faults,
    List<Name> names,
    Notes notes) {
  public static final Effects NONE =
      new Effects(List.of(), List.of(), List.of(), List.of(), List.of());

  private static final Fault.Kind[] FAULT_KINDS = Fault.Kind.values();

  /**
   * A value announced to whoever follows {@code topic}, which is an address. Any program can
   * announce anything to any topic, so believe it only for its emitter.
   *
   * @param value its certified text. Read it with {@link Effects#dataOf}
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

  /** Effects with no notes, as under rules 3. */
  public Effects(
      List<String> stdout,
      List<String> stderr,
      List<Event> events,
      List<Fault> faults,
      List<Name> names) {
    this(stdout, stderr, events, faults, names, Notes.NONE);
  }

  /** What was printed, as Rholang prints it. That is for people: it escapes nothing. */
  public List<String> output() {
    return printed(stdout);
  }

  public List<String> errorOutput() {
    return printed(stderr);
  }

  /** The value that one of these events announced. Empty if it was emitted under rules 3. */
  public Optional<Data> dataOf(Event event) {
    return dataOf(event.value());
  }

  /**
   * The value behind a line of {@link #stdout} or {@link #stderr}. Empty if it held a name or a
   * process, or was printed under rules 3.
   */
  public Optional<Data> dataOf(String text) {
    return notes.isTyped() ? ValueText.parse(text) : Optional.empty();
  }

  Effects withNames(List<Name> others) {
    return new Effects(stdout, stderr, events, faults, List.copyOf(others), notes);
  }

  private List<String> printed(List<String> lines) {
    return notes.isTyped() ? lines.stream().map(ValueText::unescape).toList() : lines;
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
    List<String> stdout = in.list(in.remaining(), Effects::text);
    List<String> stderr = in.list(in.remaining(), Effects::text);
    List<Event> events = in.list(in.remaining(), next -> decodeEvent(next, withEmitters));
    List<Fault> faults = in.list(in.remaining(), Effects::decodeFault);
    List<Name> names = new ArrayList<>(in.list(in.remaining(), Name::decode));
    Notes notes = Notes.takeFrom(names);
    return new Effects(stdout, stderr, events, faults, List.copyOf(names), notes);
  }

  /** All but the names, which end it. */
  Encoder encodeBeforeNames(Encoder out, boolean withEmitters) {
    encodeLines(stderr, encodeLines(stdout, out)).nat(events.size());
    for (int i = 0; i < events.size(); i++) {
      encodeEvent(events.get(i), out, withEmitters);
    }
    return faults.isEmpty() ? out.nat(0) : out.list(faults, Effects::encodeFault);
  }

  private static Encoder encodeLines(List<String> lines, Encoder out) {
    int count = lines.size();
    out.nat(count);
    for (int i = 0; i < count; i++) {
      out.text(lines.get(i));
    }
    return out;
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
