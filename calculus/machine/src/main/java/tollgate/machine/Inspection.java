package tollgate.machine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Limits;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;
import tollgate.machine.value.Order;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/** Reads one page of {@link Contents}. It delays the next cut, so its work is bounded. */
final class Inspection {
  private static final int VISITS_MAX = 1_000;
  private static final long PAGE_BYTES_MAX = 128 << 10;

  private final State state;
  private final Name published;
  private final Author owner;
  private final Contents.Query query;
  private final Spellings spellings;
  private final @Nullable Value key;

  /** By each name's port of no arity. */
  private final Map<Port.Id, SequencedSet<String>> captured = new LinkedHashMap<>();

  Inspection(State state, Name published, Contents.Query query) {
    this.state = state;
    this.published = published;
    this.owner = published.owner();
    this.query = query;
    this.spellings = new Spellings(owner.code().program().program());
    this.key = query.key().map(Value::of).orElse(null);
  }

  /**
   * The code cannot tell the index of a name that is made late, but a contract that holds it can.
   */
  private void noteCaptures(ReadLimit limit) {
    noteCapturesOn(published);
    for (String label : owner.labels()) {
      Term.Published other =
          limit.allowsMore() ? state.directory().published(owner.deployer(), label) : null;
      if (other != null
          && other.name().run() == published.run()
          && other.name().index() != published.index()) {
        noteCapturesOn(other.name());
      }
    }
  }

  private void noteCapturesOn(Name called) {
    for (Continuation waiting : new Listeners(state).on(called)) {
      Spellings slots = spellings.ofCaptures(waiting.receive());
      for (int slot = 0; slot < waiting.values().size(); slot++) {
        if (waiting.values().get(slot) instanceof Name name
            && name.owner().serial() == owner.serial()) {
          captured
              .computeIfAbsent(Port.Id.of(name, 0), _ -> new LinkedHashSet<>())
              .addAll(slots.of(slot));
        }
      }
    }
  }

  Contents read() {
    ReadLimit limit = new ReadLimit(state);
    noteCaptures(limit);
    LongFunction<@Nullable Term> firstFrom =
        query
            .channel()
            .filter(spellings::tellsEveryNameOf)
            .map(this::messagesOn)
            .orElse(serial -> state.space().firstOwnedBy(owner.serial(), serial));
    List<Contents.Row> rows = new ArrayList<>();
    long bytes = 0;
    Term term = firstFrom.apply(query.fromSerial());
    for (int visits = 0;
        term != null
            && visits < VISITS_MAX
            && rows.size() < query.limit()
            && bytes < PAGE_BYTES_MAX
            && (visits == 0 || limit.allowsMore());
        visits++) {
      if (term instanceof Message message && isListed(message)) {
        rows.add(rowOf(message));
        bytes += message.values().bytes();
      }
      term = firstFrom.apply(term.serial() + 1);
    }
    OptionalLong next = term == null ? OptionalLong.empty() : OptionalLong.of(term.serial());
    return new Contents(owner.id(), rows, next);
  }

  /** Goes by the channel's own index of first fields, so a key passes over no other message. */
  private LongFunction<@Nullable Term> messagesOn(String label) {
    Channel.Key filedUnder = key == null ? Channel.NO_KEY : new Channel.Key(key);
    List<Channel> channels = channelsFor(label);
    return serial ->
        channels.stream()
            .min(
                Comparator.comparingLong(
                    it -> it.firstSerial(filedUnder, serial).orElse(Long.MAX_VALUE)))
            .map(oldest -> oldest.firstMessage(filedUnder, serial, _ -> true))
            .orElse(null);
  }

  private List<Channel> channelsFor(String label) {
    List<Channel> channels = new ArrayList<>();
    for (long index : spellings.indexesOf(label)) {
      Name name =
          new Name(published.origin(), published.run(), index, owner, published.typeIndex(), false);
      IntStream.rangeClosed(0, Limits.ARITY_MAX)
          .mapToObj(arity -> state.space().channel(Port.ofUnforgeable(name, arity)))
          .filter(Channel::hasMessages)
          .forEach(channels::add);
    }
    return channels;
  }

  private boolean isListed(Message message) {
    return !isAStrangersOwn(message)
        && hasKey(message)
        && query.channel().map(label -> isCalled(label, message)).orElse(true);
  }

  /** Anyone can compute a name from a published one, and what they leave there is not its state. */
  private boolean isAStrangersOwn(Message message) {
    return message.port().open() != null
        && anchorOf(message).published()
        && message.sender().author() != owner.serial();
  }

  /** Where the code does not tell a name's word, its oldest message may. */
  private boolean isCalled(String label, Message message) {
    Optional<String> wanted = Optional.of(label);
    return wordsForNameOf(message).contains(label)
        || wordOf(message.sender()).equals(wanted)
        || Optional.ofNullable(state.space().channel(message.port()).oldestSender())
            .flatMap(this::wordOf)
            .equals(wanted);
  }

  private boolean hasKey(Message message) {
    return key == null
        || (!message.values().isEmpty()
            && !(message.values().get(0) instanceof Stack)
            && Order.compare(key, message.values().get(0)) == 0);
  }

  private Contents.Row rowOf(Message message) {
    List<Contents.Field> fields = new ArrayList<>();
    for (Value value : message.values()) {
      fields.add(
          value instanceof Stack
              ? new Contents.Field.Tokens(value.tokens())
              : new Contents.Field.Printed(Printer.escaped(value)));
    }
    return new Contents.Row(message.serial(), labelOf(message), fields);
  }

  private String labelOf(Message message) {
    SequencedSet<String> words = wordsForNameOf(message);
    return wordOf(message.sender())
        .filter(word -> words.isEmpty() || words.contains(word))
        .or(() -> words.stream().findFirst())
        .orElse("#" + anchorOf(message).index());
  }

  private SequencedSet<String> wordsForNameOf(Message message) {
    return message.port().open() == null ? wordsFor(anchorOf(message)) : new LinkedHashSet<>();
  }

  private SequencedSet<String> wordsFor(Name name) {
    SequencedSet<String> words =
        new LinkedHashSet<>(
            spellings.of(name.run() == published.run() ? name.index() : Spellings.UNKNOWN));
    SequencedSet<String> held = captured.get(Port.Id.of(name, 0));
    if (held != null) {
      words.addAll(held);
    }
    return words;
  }

  private Optional<String> wordOf(Message.Sender sender) {
    return sender.program().equals(owner.code().program().hash())
        ? spellings.wordAt(sender.at())
        : Optional.empty();
  }

  private static Name anchorOf(Message message) {
    return Objects.requireNonNull(message.port().anchor(), "it has an owner");
  }
}
