package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.state.RecordWriter.PortForm;
import tollgate.machine.state.RecordWriter.RopeForm;
import tollgate.machine.state.RecordWriter.WorkForm;
import tollgate.machine.state.Term.Placeholder;
import tollgate.machine.value.Author;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Code;
import tollgate.machine.value.CodeSource;
import tollgate.machine.value.Growth;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Name;
import tollgate.machine.value.Onward;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Shared;
import tollgate.machine.value.Stack;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;
import tollgate.machine.value.WorkingSet;
import tollgate.machine.value.WorkingSet.Unpacked;

/** Reads a record that {@link RecordWriter} wrote, or one of rules 3. */
final class RecordReader {
  private static final Kind[] KINDS = Kind.values();
  private static final PortForm[] PORT_FORMS = PortForm.values();
  private static final RecordType[] TYPES = RecordType.values();
  private static final RopeForm[] ROPE_FORMS = RopeForm.values();

  /** Values that take less of the heap stay with their term. */
  private static final int LIGHT_BYTES = 2048;

  /** A term's values may be let go together, and each of them alone. */
  private static final int LEVELS_LET_GO = 2;

  /** A term of a page, whose large values may be let go, and read from its bytes again. */
  private record Source(Stored.Encoded term, Function<Hash, Shared> resolver, WorkingSet set) {
    Unpacked<Rope> readAgain(int position, int level, int hashesBefore, List<Hash> recalled) {
      RecordReader reader = new RecordReader(this, term.decoderAt(position));
      reader.level = level;
      reader.hashesForgotten = hashesBefore - recalled.size();
      reader.recall(recalled);
      return reader.unpack();
    }
  }

  private final Decoder in;
  private final List<Hash> references;
  private final Function<Hash, Shared> resolver;
  private final int layout;
  private final List<Hash> hashes = new ArrayList<>();
  private final List<Stack.Tokens> tokens = new ArrayList<>(2);

  private @Nullable Source source;
  private int level;
  private int hashesForgotten;
  private long nodes;

  /** What the working set answers for, of all that has been read. */
  private long heapBytesShed;

  /** Rules 3 listed a reference each time that it was used. */
  private int referencesUsed;

  RecordReader(Frame frame, Function<Hash, Shared> resolver) {
    this(frame, resolver, RecordType.VERSION);
  }

  RecordReader(Frame frame, Function<Hash, Shared> resolver, int layout) {
    this(frame.body(), frame.references(), resolver, layout);
  }

  RecordReader(Decoder in, List<Hash> references, Function<Hash, Shared> resolver, int layout) {
    this.in = in;
    this.references = references;
    this.resolver = resolver;
    this.layout = layout;
  }

  private RecordReader(Source source, Decoder in) {
    this(in, source.term().references(), source.resolver(), RecordType.VERSION);
    this.source = source;
  }

  RecordReader(Stored.Encoded term, Function<Hash, Shared> resolver, WorkingSet set) {
    this(new Source(term, resolver, set), term.decoder());
  }

  /** Begins on a term of a page. */
  @Nullable Stack deposit() {
    if (in.bool()) {
      RecordWriter.addHashesOf(next(Author.class), hashes);
    }
    return depositAfterOwner();
  }

  @Nullable Stack depositAfterOwner() {
    return in.bool() ? new Stack(rope()) : null;
  }

  /** Takes these hashes as read. */
  void recall(List<Hash> known) {
    hashes.addAll(known);
  }

  /** The work of making the values that it has read. */
  long ticks() {
    return WorkingSet.NODE_TICKS * nodes;
  }

  /** It follows its {@link #deposit}. */
  Term term() {
    return term(in.tag(TYPES));
  }

  /** The runs of tokens that it has read. */
  List<Stack.Tokens> tokens() {
    return tokens;
  }

  /** Whether the record is one that is being {@linkplain Migration migrated}. */
  boolean isOfRules3() {
    return layout == Migration.RULES_3_LAYOUT;
  }

  Shared shared(RecordType type) {
    return switch (type) {
      case ROPE -> rope();
      case TEXT -> new Value.Text(in.text(in.remaining()));
      case BLOB -> new Value.Blob(in.bytes(in.remaining()));
      case SHAPE -> new Port.OpenShape(ChannelType.read(in).shapes().getFirst());
      case PROCESS -> quoted();
      case CODE -> {
        if (!(Checker.check(in.bytes(in.remaining())) instanceof VerifiedProgram program)) {
          throw new MalformedException("a stored program's proof does not hold");
        }
        yield new Code(program);
      }
      default -> author();
    };
  }

  /** Reads a deployment's record only as far as its id. */
  Hash authorId() {
    in.nat();
    return hash();
  }

  private Author author() {
    long serial = in.nat();
    Hash id = hash();
    CodeSource code = next(CodeSource.class);
    List<Hash> signers = in.list(in.remaining(), _ -> hash());
    List<String> labels = in.list(in.remaining(), _ -> in.text(Limits.LABEL_BYTES_MAX));
    Growth growth = isOfRules3() ? code.code().profile().growth() : Growth.read(in);
    Hash company = optional();
    Onward onward = in.remaining() == 0 ? null : Onward.read(in);
    return new Author(serial, id, code, signers, company, labels, growth, onward);
  }

  Term term(RecordType type) {
    return switch (type) {
      case MESSAGE -> message();
      case CONTINUATION -> continuation();
      case TIMER -> {
        Message message = message();
        yield new Term.Timer(in.nat(), message);
      }
      case TASK -> task();
      case RUN -> Run.read(in, isOfRules3());
      case PUBLISHED -> new Term.Published(in.nat(), in.text(Limits.LABEL_BYTES_MAX), name());
      case RETIRED -> {
        long serial = in.nat();
        // Rules 3 did not say whose it was, so the migration finds out.
        yield new Term.Retired(
            serial, hash(), isOfRules3() ? serial : in.nat(), in.nat(), in.nat());
      }
      case REGISTERED ->
          new Term.Registered(in.nat(), in.nat(), registrant(), in.text(in.remaining()), value());
      case SUSPECT -> new Term.Suspect(in.nat(), new References.Key(in.nat(), in.nat(), in.nat()));
      case PLACEHOLDER ->
          new Placeholder(
              in.nat(),
              new Placeholder.Subject(in.tag(Placeholder.Kind.values()), hash()),
              in.nat());
      default -> new Term.Exposed(in.nat(), run(), values());
    };
  }

  /** Rules 3 put after a run whom its term counted against. */
  private long run() {
    long run = in.nat();
    if (isOfRules3()) {
      skipKeeper();
    }
    return run;
  }

  /** Rules 3 put its signer after it. */
  private long registrant() {
    long author = in.nat();
    if (isOfRules3()) {
      hash();
    }
    return author;
  }

  /** An address that may be absent, as it always is under rules 3. */
  private @Nullable Hash optional() {
    return !isOfRules3() && in.bool() ? hash() : null;
  }

  private void skipKeeper() {
    in.nat();
    hash();
  }

  /** Of what rules 3 booked for a deployment, only the deposit is left. It follows the serial. */
  Stack reservedDeposit() {
    skipKeeper();
    hash();
    hash();
    in.nat();
    in.list(in.remaining(), _ -> hash());
    return new Stack(rope());
  }

  <T> T next(Class<T> type) {
    Shared reference = resolver.apply(reference());
    if (!type.isInstance(reference)) {
      throw new MalformedException("a record lacks a reference to " + type.getSimpleName());
    }
    return type.cast(reference);
  }

  private Hash reference() {
    int place = isOfRules3() ? referencesUsed++ : index();
    if (place >= references.size()) {
      throw new MalformedException("a record lacks a reference");
    }
    return references.get(place);
  }

  Hash hash() {
    int place =
        isOfRules3()
            ? hashes.size()
            : in.natUpTo(hashesForgotten + hashes.size()) - hashesForgotten;
    if (place == hashes.size()) {
      hashes.add(in.hash());
    }
    return hashes.get(place);
  }

  private int index() {
    return in.natUpTo(Integer.MAX_VALUE);
  }

  private Task task() {
    long serial = in.nat();
    long run = in.nat();
    long author = in.nat();
    long call = in.nat();
    return new Task(serial, run, author, call, isOfRules3() ? call != serial : in.bool(), work());
  }

  private Task.Work work() {
    return switch (in.tag(WorkForm.values())) {
      case START -> {
        Author author = next(Author.class);
        yield new Task.Start(author, index(), values(), new Stack(rope()), in.nat());
      }
      case FIRING -> new Task.Firing(continuation(), in.list(Limits.JOIN_MAX, _ -> message()));
      case ARRIVING_MESSAGE -> Task.Delivery.of(message());
      case ARRIVING_CONTINUATION -> Task.Delivery.of(continuation());
      case DELIVERY -> delivery(false);
      case SEARCH -> delivery(true);
      case PAYMENT -> new Task.Payment(new Stack(rope()), optional(), false);
      case REFUND -> new Task.Payment(new Stack(rope()), optional(), true);
      case HANDOVER -> new Task.Payment(new Stack(rope()), optional(), false, hash());
      case RELEASE -> new Task.Release(new Stack(rope()), in.bool(), null);
      case REHOMING -> new Task.Release(new Stack(rope()), false, optional());
      case CLEANUP -> new Task.Cleanup();
      case WINDING_UP -> new Task.WindingUp();
    };
  }

  private Task.Delivery delivery(boolean hasSearch) {
    return new Task.Delivery(
        in.list(in.remaining(), _ -> in.bool() ? message() : continuation()),
        new Task.Cursor(in.nat(), in.nat(), in.nat(), hasSearch ? search() : Task.Search.NONE));
  }

  private Task.Search search() {
    return new Task.Search(in.list(Limits.JOIN_MAX, Decoder::nat), in.nat(), in.bool(), in.bool());
  }

  private Message message() {
    long serial = in.nat();
    long run = in.nat();
    Hash cause = hash();
    Message.Sender sender = sender();
    Port port = port();
    Rope values = values();
    Stack fuel = new Stack(rope());
    int flags = in.natUpTo(3);
    return new Message(
        serial, run, cause, sender, port, values, fuel, (flags & 1) != 0, (flags & 2) != 0);
  }

  Message.Sender sender() {
    return new Message.Sender(
        in.nat(), hash(), hash(), index(), optional(), isOfRules3() || in.bool());
  }

  private Continuation continuation() {
    long serial = in.nat();
    long run = in.nat();
    Hash cause = hash();
    Author author = next(Author.class);
    int site = index();
    List<Port> ports = in.list(Limits.JOIN_MAX, _ -> port());
    return new Continuation(
        serial,
        run,
        cause,
        author,
        site & ~RecordWriter.SERVES_ANOTHER,
        ports,
        values(),
        new Stack(rope()),
        in.nat(),
        site >= RecordWriter.SERVES_ANOTHER);
  }

  private Port port() {
    int arity = in.natUpTo(Limits.ARITY_MAX);
    PortForm form = in.tag(PORT_FORMS);
    if (form == PortForm.FRESH) {
      return Port.ofUnforgeable(name(), arity);
    }
    Port.Id id = new Port.Id(hash(), arity);
    Port.OpenShape open = form == PortForm.SYSTEM ? null : next(Port.OpenShape.class);
    return new Port(id, form == PortForm.ANCHORED ? name() : null, open);
  }

  private Name name() {
    Author owner = next(Author.class);
    return new Name(hash(), in.nat(), in.nat(), owner, index(), in.bool());
  }

  private Value value() {
    Kind kind = in.tag(KINDS);
    nodes++;
    return switch (kind) {
      case NIL -> Value.Nil.VALUE;
      case BOOL -> Value.of(in.bool());
      case INT -> new Value.Int(in.signed());
      case TEXT -> text();
      case URI -> new Value.Uri(text());
      case BLOB ->
          isOfRules3() && in.bool()
              ? next(Value.Blob.class)
              : new Value.Blob(in.bytes(in.remaining()));
      case LIST, TUPLE, SET, SEND, PERSISTENT_SEND -> new Value.Items(kind, values());
      case MAP -> new Value.MapOf(values(), values());
      case NAME -> name();
      case SYSTEM_NAME -> new SystemName(hash());
      case BUNDLE -> new Bundle(value(), in.bool(), in.bool());
      case PROCESS -> isOfRules3() ? next(Quoted.class) : quoted();
      case OPAQUE -> new Quoted.Opaque(hash(), index(), index(), values());
      case STACK -> {
        Stack stack = new Stack(rope());
        yield isOfRules3() && stack.runCount() > Stack.UNORDERED_RUNS_MAX ? stack.byOwner() : stack;
      }
      case TOKENS -> {
        Hash source = hash();
        Hash home = hash();
        tokens.add(
            new Stack.Tokens(source, home, Objects.requireNonNullElse(optional(), home), in.nat()));
        yield tokens.getLast();
      }
    };
  }

  private Quoted quoted() {
    return (Quoted) (in.bool() ? closure() : Quoted.of(values(), null));
  }

  private Value closure() {
    Author author = next(Author.class);
    Quoted.Closure closure = new Quoted.Closure(author, index(), values());
    nodes += 2 + closure.captures().size();
    return source == null ? Quoted.of(closure, _ -> {}) : new Quoted(closure, source.set());
  }

  private Value.Text text() {
    return isOfRules3() && in.bool()
        ? next(Value.Text.class)
        : new Value.Text(in.text(in.remaining()));
  }

  /** A rope that is not a stack's. */
  private Rope values() {
    Source from = source;
    if (from == null || level == LEVELS_LET_GO) {
      return rope();
    }
    int position = in.position();
    int atLevel = level;
    int held = hashes.size();
    Unpacked<Rope> read = unpack();
    if (read.heapBytes() <= LIGHT_BYTES) {
      return read.value();
    }
    heapBytesShed += read.heapBytes();
    int before = hashesForgotten + held;
    List<Hash> recalled =
        List.copyOf(hashes.subList(Math.max(0, held - RecordWriter.RECALLED_HASHES), held));
    return read.value()
        .standIn(from.set().keep(read, () -> from.readAgain(position, atLevel, before, recalled)));
  }

  private Unpacked<Rope> unpack() {
    int position = in.position();
    long nodesBefore = nodes;
    long shedBefore = heapBytesShed;
    level++;
    Rope rope = rope();
    level--;
    long made = nodes - nodesBefore;
    int length = in.position() - position;
    return new Unpacked<>(
        rope,
        WorkingSet.NODE_BYTES * made + 2L * length - (heapBytesShed - shedBefore),
        WorkingSet.NODE_TICKS * made + Cost.ofBytes(length));
  }

  private Rope rope() {
    nodes++;
    return switch (in.tag(ROPE_FORMS)) {
      case LEAF -> leaf();
      case BRANCH -> new Rope.Branch(rope(), rope());
      case REFERENCE -> isOfRules3() ? next(Rope.class) : storedNode(reference(), resolver);
    };
  }

  private Rope leaf() {
    Value[] items = new Value[in.count(Rope.LEAF_ITEMS_MAX)];
    for (int i = 0; i < items.length; i++) {
      items[i] = value();
    }
    return items.length == 0 ? Rope.EMPTY : Rope.of(items);
  }

  /** It keeps hold of the resolver alone, and not of this reader's bytes. */
  private Rope storedNode(Hash key, Function<Hash, Shared> records) {
    var outline = new Rope.Branch.Outline(index(), index(), in.nat(), in.nat(), in.nat());
    Rope node = new Rope.Branch(outline, () -> (Rope.Branch) records.apply(key));
    node.rememberRecordHash(key);
    return node;
  }
}
