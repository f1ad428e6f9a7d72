package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Node;
import tollgate.machine.state.References.Rights;
import tollgate.machine.value.Author;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Code;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Shared;
import tollgate.machine.value.Stack;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;

/** Writes the body of one record at a time, for {@link RecordReader} to read. */
final class RecordWriter {
  /**
   * A record before the hashes of what it refers to are known.
   *
   * @param names the fresh names in its own body
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Draft(
      RecordType type, byte[] body, List<Shared> references, Map<References.Key, Rights> names) {}

  /** How a rope's node is written. */
  enum RopeForm {
    LEAF,
    BRANCH,
    REFERENCE
  }

  enum WorkForm {
    START,
    FIRING,
    // Only rules 3 wrote these two.
    ARRIVING_MESSAGE,
    ARRIVING_CONTINUATION,
    DELIVERY,
    PAYMENT,
    CLEANUP
  }

  enum PortForm {
    FRESH,
    SYSTEM,
    OPEN,
    ANCHORED
  }

  private final Encoder out = new Encoder();
  private List<Shared> references = new ArrayList<>();
  private final Map<References.Key, Rights> names = new TreeMap<>();

  Draft write(Shared shared) {
    return switch (shared) {
      case Rope rope -> draft(RecordType.ROPE, node(rope));
      case Value.Text text -> draft(RecordType.TEXT, out.text(text.value()));
      case Value.Blob blob -> draft(RecordType.BLOB, out.bytes(blob.array()));
      case Quoted process -> draft(RecordType.PROCESS, quoted(process));
      case Code code -> draft(RecordType.CODE, out.bytes(code.program().bytes()));
      case Author author -> {
        refer(author.code()).nat(author.serial()).hash(author.id());
        out.list(author.signers(), (signer, _) -> out.hash(signer));
        out.list(author.labels(), (label, _) -> out.text(label));
        author.growth().write(out);
        yield draft(RecordType.AUTHOR, optional(author.company()));
      }
      default -> {
        ChannelType.of(((Port.OpenShape) shared).shape()).write(out);
        yield draft(RecordType.SHAPE, out);
      }
    };
  }

  Draft write(Term term, Stack deposit) {
    rope(deposit.runs());
    return switch (term) {
      case Message message -> draft(RecordType.MESSAGE, message(message));
      case Continuation parked -> draft(RecordType.CONTINUATION, continuation(parked));
      case Term.Timer timer -> draft(RecordType.TIMER, message(timer.message()).nat(timer.dueMs()));
      case Task task -> {
        out.nat(task.serial())
            .nat(task.run())
            .nat(task.author())
            .nat(task.call())
            .bool(task.isUnderWay());
        yield draft(RecordType.TASK, work(task.work()));
      }
      case Run run -> {
        run.write(out);
        yield draft(RecordType.RUN, out);
      }
      case Term.Published published -> {
        out.nat(published.serial()).text(published.label());
        yield draft(RecordType.PUBLISHED, name(published.name(), Rights.SEND));
      }
      case Term.Retired retired -> {
        out.nat(retired.serial()).hash(retired.deployment()).nat(retired.byRun());
        yield draft(RecordType.RETIRED, out.nat(retired.untilMs()));
      }
      case Term.Registered entry -> {
        out.nat(entry.serial()).nat(entry.run()).nat(entry.registrant()).text(entry.uri());
        yield draft(RecordType.REGISTERED, value(entry.value()));
      }
      case Term.Placeholder it -> {
        out.nat(it.serial()).tag(it.subject().kind()).hash(it.subject().id());
        yield draft(RecordType.PLACEHOLDER, out.nat(it.units()));
      }
      case Term.Suspect(long serial, References.Key name) ->
          draft(RecordType.SUSPECT, out.nat(serial).nat(name.run()).nat(name.index()));
      case Term.Exposed exposed -> {
        out.nat(exposed.serial()).nat(exposed.run());
        yield draft(RecordType.EXPOSED, rope(exposed.values()));
      }
    };
  }

  private Draft draft(RecordType type, Encoder body) {
    Draft draft = new Draft(type, body.toArray(), references, Map.copyOf(names));
    names.clear();
    references = new ArrayList<>();
    out.reset();
    return draft;
  }

  private Encoder refer(Shared shared) {
    references.add(shared);
    return out;
  }

  private Encoder optional(@Nullable Hash address) {
    return address == null ? out.bool(false) : out.bool(true).hash(address);
  }

  private Encoder work(Task.Work work) {
    return switch (work) {
      case Task.Start start -> {
        out.tag(WorkForm.START);
        site(start.author(), start.site());
        rope(start.frame());
        yield rope(start.hand().runs()).nat(start.entrySteps());
      }
      case Task.Firing firing -> {
        out.tag(WorkForm.FIRING);
        yield continuation(firing.continuation()).list(firing.messages(), (m, _) -> message(m));
      }
      case Task.Delivery(List<Term> terms, Task.Cursor cursor) -> {
        out.tag(WorkForm.DELIVERY).list(terms, (term, _) -> arriving(term));
        yield out.nat(cursor.from()).nat(cursor.parkedAt()).nat(cursor.firings());
      }
      case Task.Payment payment -> {
        out.tag(WorkForm.PAYMENT);
        rope(payment.stack().runs()).bool(payment.purse() != null);
        yield payment.purse() == null ? out : out.hash(payment.purse());
      }
      case Task.Cleanup cleanup -> {
        out.tag(WorkForm.CLEANUP).nat(cleanup.publicAfter());
        out.nat(cleanup.after().key()).nat(cleanup.after().serial());
        rope(cleanup.escaped());
        yield rope(cleanup.unvisited());
      }
    };
  }

  private Encoder arriving(Term term) {
    out.bool(term instanceof Message);
    return term instanceof Message message ? message(message) : continuation((Continuation) term);
  }

  private Encoder message(Message message) {
    Message.Sender sender = message.sender();
    out.nat(message.serial()).nat(message.run()).hash(message.cause());
    out.nat(sender.author()).hash(sender.deployer()).hash(sender.program()).nat(sender.at());
    optional(sender.company()).bool(sender.isMeant());
    port(message.port());
    node(message.values());
    return rope(message.fuel().runs()).bool(message.persistent());
  }

  private Encoder continuation(Continuation parked) {
    out.nat(parked.serial()).nat(parked.run()).hash(parked.cause());
    site(parked.author(), parked.receive()).list(parked.ports(), (port, _) -> port(port));
    node(parked.values());
    return rope(parked.fuel().runs()).nat(parked.deadlineMs());
  }

  private Encoder site(Author author, Node site) {
    return refer(author).nat(author.code().program().indexOf(site));
  }

  private void port(Port port) {
    Name anchor = port.anchor();
    out.nat(port.id().arity());
    if (port.open() != null) {
      refer(port.open()).tag(anchor == null ? PortForm.OPEN : PortForm.ANCHORED);
      out.hash(port.id().name());
    } else if (anchor == null) {
      out.tag(PortForm.SYSTEM).hash(port.id().name());
    } else {
      out.tag(PortForm.FRESH);
    }
    if (anchor != null) {
      name(anchor, Rights.BOTH);
    }
  }

  private Encoder inside(Bundle bundle) {
    if (bundle.inside() instanceof Name name) {
      out.tag(name.kind());
      return name(name, Rights.of(bundle));
    }
    return value(bundle.inside());
  }

  private Encoder name(Name name, Rights rights) {
    names.merge(References.Key.of(name), rights, Rights::and);
    refer(name.owner()).hash(name.origin()).nat(name.run()).nat(name.index());
    return out.nat(name.owner().code().indexOfType(name.type())).bool(name.published());
  }

  private Encoder value(Value value) {
    out.tag(value.kind());
    return switch (value) {
      case Value.Nil _ -> out;
      case Value.Bool bool -> out.bool(bool.value());
      case Value.Int number -> out.signed(number.value());
      case Value.Text text -> text(text);
      case Value.Uri uri -> text(uri.text());
      case Value.Blob blob -> isLarge(blob) ? refer(blob) : out.bytes(blob.array());
      case Value.Items list -> rope(list.items());
      case Value.MapOf map -> {
        rope(map.keys());
        yield rope(map.values());
      }
      case Name name -> name(name, Rights.BOTH);
      case SystemName name -> out.hash(name.id());
      case Bundle bundle -> inside(bundle).bool(bundle.maySend()).bool(bundle.mayReceive());
      case Quoted process -> refer(process);
      case Quoted.Opaque code -> {
        out.hash(code.program()).nat(code.quote()).nat(code.ordinal());
        yield rope(code.captures());
      }
      case Stack stack -> rope(stack.runs());
      case Stack.Tokens run -> {
        out.hash(run.source()).hash(run.home());
        yield optional(run.owner().equals(run.home()) ? null : run.owner()).nat(run.count());
      }
    };
  }

  /** A closure's parts are read off its code again, so they are not stored. */
  private Encoder quoted(Quoted process) {
    Quoted.Closure closure = process.closure();
    out.bool(closure != null);
    if (closure == null) {
      return rope(process.parts());
    }
    site(closure.author(), closure.quote());
    return rope(closure.captures());
  }

  private Encoder text(Value.Text text) {
    return isLarge(text) ? refer(text) : out.text(text.value());
  }

  /** Whether a text or blob gets a record of its own. It writes the answer too. */
  private boolean isLarge(Value value) {
    boolean isLarge = value.bytes() > Shared.INLINE_BYTES_MAX;
    out.bool(isLarge);
    return isLarge;
  }

  private Encoder rope(Rope rope) {
    return rope.bytes() > Shared.INLINE_BYTES_MAX
        ? refer(rope).tag(RopeForm.REFERENCE)
        : node(rope);
  }

  /** The top node of a rope, whatever it weighs. */
  private Encoder node(Rope rope) {
    if (rope instanceof Rope.Branch branch) {
      out.tag(RopeForm.BRANCH);
      rope(branch.left());
      return rope(branch.right());
    }
    out.tag(RopeForm.LEAF).nat(rope.size());
    rope.forEach(this::value);
    return out;
  }
}
