package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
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

/** Writes one term or shared record, for {@link RecordReader} to read. */
final class RecordWriter {
  /** A stack's node with more runs is a record of its own. All other values are in their terms. */
  static final int INLINE_RUNS_MAX = 32;

  /** A hash that is among the last so many is written as its place. */
  static final int RECALLED_HASHES = 16;

  /** Set in a receive's site. No program has so many. */
  static final int SERVES_ANOTHER = 1 << 20;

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
    RELEASE,
    WINDING_UP,
    /** A delivery that has stopped in a search. */
    SEARCH,
    /** A payment of a deposit. */
    REFUND,
    /** A release that knows the new home. */
    REHOMING,
    /** A payment of what was rehomed. */
    HANDOVER
  }

  enum PortForm {
    FRESH,
    SYSTEM,
    OPEN,
    ANCHORED
  }

  private final Encoder out;
  private final SharedRecords shared;
  private final List<Hash> references = new ArrayList<>(1);
  private final List<Shared> referents = new ArrayList<>(1);
  private final List<Hash> hashes = new ArrayList<>();
  private final List<Stack.Tokens> tokens = new ArrayList<>(2);

  RecordWriter(SharedRecords shared, Encoder scratch) {
    this.shared = shared;
    this.out = scratch.reset();
  }

  /** What the terms of a deployment's table nearly all hold, and so need not spell out. */
  static void addHashesOf(Author author, List<Hash> hashes) {
    hashes.add(author.id());
    hashes.add(author.deployer());
    hashes.add(author.codeSource().programHash());
  }

  /** The keys of what it has referred to, in order. */
  List<Hash> references() {
    return references;
  }

  /** What those keys stand for. */
  List<Shared> referents() {
    return referents;
  }

  /** The runs of tokens that it has written. */
  List<Stack.Tokens> tokens() {
    return tokens;
  }

  /** Gives a term its encoded form. */
  void encode(Stored stored, Records records) {
    Author owner = ownerOf(stored.term());
    out.bool(owner != null);
    if (owner != null) {
      refer(owner);
      addHashesOf(owner, hashes);
    }
    Stack deposit = stored.deposit();
    out.bool(deposit != null);
    if (deposit != null) {
      stack(deposit);
    }
    write(stored.term());
    Supplier<byte[]> bytes = records.keep(out.toArray()).bytes();
    stored.setEncoded(
        new Stored.Encoded(bytes, 0, out.size(), references, stored.weight()), tokens);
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
        if (author.onward() != null) {
          author.onward().write(out);
        }
        yield record(RecordType.AUTHOR);
      }
      default -> {
        ChannelType.of(((Port.OpenShape) value).shape()).write(out);
        yield record(RecordType.SHAPE);
      }
    };
  }

  /** A deployment that the term refers to anyway. */
  private static @Nullable Author ownerOf(Term term) {
    if (term instanceof Continuation parked) {
      return parked.author();
    }
    Name name =
        term instanceof Term.Published published
            ? published.name()
            : term.ports().isEmpty() ? null : term.ports().getFirst().anchor();
    return name == null ? null : name.owner();
  }

  private void write(Term term) {
    switch (term) {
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
    return type.begin(new Encoder(out.size() + 2 * Hash.BYTES), references)
        .raw(out.toArray())
        .toArray();
  }

  private Encoder refer(Shared value) {
    Hash key = shared.keyOf(value);
    int place = references.lastIndexOf(key);
    if (place < 0) {
      place = references.size();
      references.add(key);
      referents.add(value);
    }
    return out.nat(place);
  }

  /** Its place among the hashes so far, and then the hash itself if it is the next. */
  private Encoder hash(Hash hash) {
    int next = hashes.size();
    for (int place = Math.max(0, next - RECALLED_HASHES); place < next; place++) {
      if (hashes.get(place).equals(hash)) {
        return out.nat(place);
      }
    }
    hashes.add(hash);
    return out.nat(next).hash(hash);
  }

  private Encoder optional(@Nullable Hash address) {
    out.bool(address != null);
    return address == null ? out : hash(address);
  }

  private Encoder work(Task.Work work) {
    return switch (work) {
      case Task.Start start -> {
        out.tag(WorkForm.START);
        site(start.author(), start.siteIndex());
        rope(start.frame());
        yield stack(start.hand()).nat(start.entrySteps());
      }
      case Task.Firing firing -> {
        out.tag(WorkForm.FIRING);
        yield continuation(firing.continuation()).list(firing.messages(), (m, _) -> message(m));
      }
      case Task.Delivery(List<Term> terms, Task.Cursor cursor) -> {
        Task.Search search = cursor.search();
        boolean isPlain = search.equals(Task.Search.NONE);
        out.tag(isPlain ? WorkForm.DELIVERY : WorkForm.SEARCH);
        out.list(terms, (term, _) -> arriving(term));
        out.nat(cursor.from()).nat(cursor.parkedAt()).nat(cursor.firings());
        yield isPlain
            ? out
            : out.list(search.fromSerials(), (from, _) -> out.nat(from))
                .nat(search.savedAt())
                .bool(search.wasNotMeant())
                .bool(search.isGivenBack());
      }
      case Task.Payment payment -> {
        Hash home = payment.newHome();
        out.tag(
            home != null
                ? WorkForm.HANDOVER
                : payment.isDeposit() ? WorkForm.REFUND : WorkForm.PAYMENT);
        stack(payment.stack());
        optional(payment.purse());
        yield home == null ? out : hash(home);
      }
      case Task.Release release -> {
        Hash home = release.newHome();
        out.tag(home == null ? WorkForm.RELEASE : WorkForm.REHOMING);
        stack(release.stack());
        yield home == null ? out.bool(release.isSpent()) : optional(home);
      }
      case Task.Cleanup _ -> out.tag(WorkForm.CLEANUP);
      case Task.WindingUp _ -> out.tag(WorkForm.WINDING_UP);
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
    return stack(message.fuel())
        .u8((message.persistent() ? 1 : 0) | (message.servesAnother() ? 2 : 0));
  }

  private Encoder continuation(Continuation parked) {
    out.nat(parked.serial()).nat(parked.run());
    hash(parked.cause());
    site(parked.author(), parked.siteIndex() | (parked.servesAnother() ? SERVES_ANOTHER : 0))
        .list(parked.ports(), (port, _) -> port(port));
    rope(parked.values());
    return stack(parked.fuel()).nat(parked.deadlineMs());
  }

  private Encoder site(Author author, int site) {
    return refer(author).nat(site);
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
    return out.nat(name.typeIndex()).bool(name.published());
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
        tokens.add(run);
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
    site(closure.author(), closure.site());
    return rope(closure.captures());
  }

  private Encoder rope(Rope rope) {
    return node(rope, false);
  }

  private Encoder stack(Stack stack) {
    return stack.runCount() == 1 ? leafOf(stack.run(0)) : side(stack.runs(), true);
  }

  /** As a rope of one would be written. Most stacks have none until it is asked for. */
  private Encoder leafOf(Value only) {
    out.tag(RopeForm.LEAF).nat(1);
    return value(only);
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
