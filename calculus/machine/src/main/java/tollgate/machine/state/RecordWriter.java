package tollgate.machine.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Node;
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

/**
 * Writes one record, for {@link RecordReader} to read. A hash that recurs in it is written once.
 */
final class RecordWriter {
  /** A stack's node with more runs is a record of its own. All other values are in their terms. */
  static final int INLINE_RUNS_MAX = 32;

  /** What a page's entry holds. */
  enum EntryForm {
    NUMBER,
    TERM,
    HELD
  }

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
    CLEANUP,
    RELEASE
  }

  enum PortForm {
    FRESH,
    SYSTEM,
    OPEN,
    ANCHORED
  }

  private final Encoder out = new Encoder(1024);
  private final SharedRecords shared;
  private final Map<Hash, Shared> references = new LinkedHashMap<>(4);
  private final Map<Hash, Integer> referencePlaces = new HashMap<>(4);
  private final Map<Hash, Integer> hashPlaces = new LinkedHashMap<>();

  RecordWriter(SharedRecords shared) {
    this.shared = shared;
  }

  /** What the record refers to, by key and in order. */
  Map<Hash, Shared> references() {
    return references;
  }

  /** The addresses and ids in the record. */
  Collection<Hash> hashes() {
    return hashPlaces.keySet();
  }

  byte[] write(Page page) {
    out.bool(page.isLeaf).nat(page.size());
    TableKey before = TableKey.FIRST;
    for (int at = 0; at < page.size(); at++) {
      page.keys.get(at).write(out, before);
      before = page.keys.get(at);
      switch (page.values.get(at)) {
        case Stored stored -> write(stored);
        case Held.Entry held -> held.write(out.tag(EntryForm.HELD));
        case Object number -> out.tag(EntryForm.NUMBER).signed((Long) number);
      }
    }
    return record(RecordType.PAGE);
  }

  byte[] write(Shared value) {
    return switch (value) {
      case Rope runs -> {
        node(runs, true);
        yield record(RecordType.ROPE);
      }
      case Code code -> {
        out.bytes(code.program().bytes());
        yield record(RecordType.CODE);
      }
      case Author author -> {
        out.nat(author.serial());
        hash(author.id());
        refer(author.code()).list(author.signers(), (signer, _) -> hash(signer));
        out.list(author.labels(), (label, _) -> out.text(label));
        author.growth().write(out);
        optional(author.company());
        yield record(RecordType.AUTHOR);
      }
      default -> {
        ChannelType.of(((Port.OpenShape) value).shape()).write(out);
        yield record(RecordType.SHAPE);
      }
    };
  }

  private void write(Stored stored) {
    out.tag(EntryForm.TERM).bool(stored.deposit != null);
    if (stored.deposit != null) {
      stack(stored.deposit);
    }
    switch (stored.term) {
      case Message message -> {
        out.tag(RecordType.MESSAGE);
        message(message);
      }
      case Continuation parked -> {
        out.tag(RecordType.CONTINUATION);
        continuation(parked);
      }
      case Term.Timer timer -> {
        out.tag(RecordType.TIMER);
        message(timer.message()).nat(timer.dueMs());
      }
      case Task task -> {
        out.tag(RecordType.TASK).nat(task.serial()).nat(task.run()).nat(task.author());
        out.nat(task.call()).bool(task.isUnderWay());
        work(task.work());
      }
      case Run run -> run.write(out.tag(RecordType.RUN));
      case Term.Published published -> {
        out.tag(RecordType.PUBLISHED).nat(published.serial()).text(published.label());
        name(published.name());
      }
      case Term.Retired retired -> {
        out.tag(RecordType.RETIRED).nat(retired.serial());
        hash(retired.deployment())
            .nat(retired.author())
            .nat(retired.byRun())
            .nat(retired.untilMs());
      }
      case Term.Registered entry -> {
        out.tag(RecordType.REGISTERED).nat(entry.serial()).nat(entry.run());
        out.nat(entry.registrant()).text(entry.uri());
        value(entry.value());
      }
      case Term.Placeholder it -> {
        out.tag(RecordType.PLACEHOLDER).nat(it.serial()).tag(it.subject().kind());
        hash(it.subject().id()).nat(it.units());
      }
      case Term.Suspect(long serial, References.Key name) ->
          out.tag(RecordType.SUSPECT)
              .nat(serial)
              .nat(name.owner())
              .nat(name.run())
              .nat(name.index());
      case Term.Exposed exposed -> {
        out.tag(RecordType.EXPOSED).nat(exposed.serial()).nat(exposed.run());
        rope(exposed.values());
      }
    }
  }

  private byte[] record(RecordType type) {
    return type.frame(List.copyOf(references.keySet()), out.toArray());
  }

  private Encoder refer(Shared value) {
    Hash key = shared.keyOf(value);
    references.putIfAbsent(key, value);
    return out.nat(referencePlaces.computeIfAbsent(key, _ -> references.size() - 1));
  }

  /** Its place among the hashes so far, and then the hash itself if it is the next. */
  private Encoder hash(Hash hash) {
    int next = hashPlaces.size();
    Integer known = hashPlaces.putIfAbsent(hash, next);
    return known != null ? out.nat(known) : out.nat(next).hash(hash);
  }

  private Encoder optional(@Nullable Hash address) {
    out.bool(address != null);
    return address == null ? out : hash(address);
  }

  private Encoder work(Task.Work work) {
    return switch (work) {
      case Task.Start start -> {
        out.tag(WorkForm.START);
        site(start.author(), start.site());
        rope(start.frame());
        yield stack(start.hand()).nat(start.entrySteps());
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
        stack(payment.stack());
        yield optional(payment.purse());
      }
      case Task.Release release -> {
        out.tag(WorkForm.RELEASE);
        yield stack(release.stack()).bool(release.isSpent());
      }
      case Task.Cleanup _ -> out.tag(WorkForm.CLEANUP);
    };
  }

  private Encoder arriving(Term term) {
    out.bool(term instanceof Message);
    return term instanceof Message message ? message(message) : continuation((Continuation) term);
  }

  private Encoder message(Message message) {
    Message.Sender sender = message.sender();
    out.nat(message.serial()).nat(message.run());
    hash(message.cause()).nat(sender.author());
    hash(sender.deployer());
    hash(sender.program()).nat(sender.at());
    optional(sender.company()).bool(sender.isMeant());
    port(message.port());
    rope(message.values());
    return stack(message.fuel()).bool(message.persistent());
  }

  private Encoder continuation(Continuation parked) {
    out.nat(parked.serial()).nat(parked.run());
    hash(parked.cause());
    site(parked.author(), parked.receive()).list(parked.ports(), (port, _) -> port(port));
    rope(parked.values());
    return stack(parked.fuel()).nat(parked.deadlineMs());
  }

  private Encoder site(Author author, Node site) {
    return refer(author).nat(author.code().program().indexOf(site));
  }

  private void port(Port port) {
    Name anchor = port.anchor();
    out.nat(port.id().arity());
    if (port.open() != null) {
      out.tag(anchor == null ? PortForm.OPEN : PortForm.ANCHORED);
      hash(port.id().name());
      refer(port.open());
    } else if (anchor == null) {
      out.tag(PortForm.SYSTEM);
      hash(port.id().name());
    } else {
      out.tag(PortForm.FRESH);
    }
    if (anchor != null) {
      name(anchor);
    }
  }

  private Encoder name(Name name) {
    refer(name.owner());
    hash(name.origin()).nat(name.run()).nat(name.index());
    return out.nat(name.owner().code().indexOfType(name.type())).bool(name.published());
  }

  private Encoder value(Value value) {
    out.tag(value.kind());
    return switch (value) {
      case Value.Nil _ -> out;
      case Value.Bool bool -> out.bool(bool.value());
      case Value.Int number -> out.signed(number.value());
      case Value.Text text -> out.text(text.value());
      case Value.Uri uri -> out.text(uri.text().value());
      case Value.Blob blob -> out.bytes(blob.array());
      case Value.Items list -> rope(list.items());
      case Value.MapOf map -> {
        rope(map.keys());
        yield rope(map.values());
      }
      case Name name -> name(name);
      case SystemName name -> hash(name.id());
      case Bundle bundle -> value(bundle.inside()).bool(bundle.maySend()).bool(bundle.mayReceive());
      case Quoted process -> quoted(process);
      case Quoted.Opaque code -> {
        hash(code.program()).nat(code.quote()).nat(code.ordinal());
        yield rope(code.captures());
      }
      case Stack stack -> stack(stack);
      case Stack.Tokens run -> {
        hash(run.source());
        hash(run.home());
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

  private Encoder rope(Rope rope) {
    return node(rope, false);
  }

  private Encoder stack(Stack stack) {
    return side(stack.runs(), true);
  }

  private Encoder side(Rope rope, boolean isStack) {
    if (!isStack || rope.size() <= INLINE_RUNS_MAX) {
      return node(rope, isStack);
    }
    out.tag(RopeForm.REFERENCE);
    refer(rope).nat(rope.size()).nat(rope.height());
    return out.nat(rope.bytes()).nat(rope.footprint()).nat(rope.tokens());
  }

  private Encoder node(Rope rope, boolean isStack) {
    if (rope instanceof Rope.Branch branch) {
      out.tag(RopeForm.BRANCH);
      side(branch.left(), isStack);
      return side(branch.right(), isStack);
    }
    out.tag(RopeForm.LEAF).nat(rope.size());
    for (int i = 0; i < rope.size(); i++) {
      value(rope.get(i));
    }
    return out;
  }
}
