package tollgate.machine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.Space;
import tollgate.machine.state.Term;
import tollgate.machine.value.Name;
import tollgate.machine.value.Order;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/** Reads one page of {@link Contents}. It delays the next cut, so its work is bounded. */
final class Inspection {
  private static final int VISITS_MAX = 1_000;
  private static final int NAMES_MAX = 64;
  private static final int PORTS_MAX = 2 * NAMES_MAX;
  private static final long PAGE_BYTES_MAX = 128 << 10;
  private static final int WORD_CHARS_MAX = 64;
  private static final Pattern IDENTIFIER = Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_']*");

  private final Space space;
  private final Name published;
  private final Contents.Query query;
  private final VerifiedProgram program;
  private final List<String> source;
  private final @Nullable Value key;

  Inspection(Space space, Name published, Contents.Query query) {
    this.space = space;
    this.published = published;
    this.query = query;
    this.program = published.owner().code().program();
    this.source = program.program().source().lines().toList();
    this.key = query.key().map(Value::of).orElse(null);
  }

  Contents read() {
    LongFunction<@Nullable Term> firstFrom =
        query
            .channel()
            .map(this::messagesOn)
            .orElse(serial -> space.firstOwnedBy(published.owner().serial(), serial));
    List<Contents.Row> rows = new ArrayList<>();
    long bytes = 0;
    Term term = firstFrom.apply(query.fromSerial());
    for (int visits = 0;
        term != null
            && visits < VISITS_MAX
            && rows.size() < query.limit()
            && bytes < PAGE_BYTES_MAX;
        visits++) {
      if (term instanceof Message message && hasKey(message)) {
        rows.add(rowOf(message));
        bytes += message.values().bytes();
      }
      term = firstFrom.apply(term.serial() + 1);
    }
    OptionalLong next = term == null ? OptionalLong.empty() : OptionalLong.of(term.serial());
    return new Contents(published.owner().id(), rows, next);
  }

  /** Goes by the channel's own index of first fields, so a key passes over no other message. */
  private LongFunction<@Nullable Term> messagesOn(String label) {
    Channel.Key filedUnder = key == null ? Channel.NO_KEY : new Channel.Key(key);
    List<Channel> channels = channelsCalled(label);
    return serial ->
        channels.stream()
            .flatMap(
                channel -> Stream.ofNullable(channel.firstMessage(filedUnder, serial, _ -> true)))
            .min(Comparator.comparingLong(Message::serial))
            .orElse(null);
  }

  /**
   * Compiled code has no names, so this tries the first that the deployment's run made, at the
   * arities with which the source sends on one so spelt.
   */
  private List<Channel> channelsCalled(String label) {
    Set<Integer> arities = new TreeSet<>();
    List<ChannelType> types = new ArrayList<>();
    published
        .owner()
        .code()
        .forEachProc(
            proc -> {
              if (proc instanceof Proc.New fresh) {
                types.addAll(fresh.types());
              } else if (proc instanceof Proc.Send send
                  && wordAt(send.at()).equals(Optional.of(label))) {
                arities.add(send.arguments().size());
              }
            });
    int names = program.program().header().publications().size() + types.size();
    return IntStream.range(0, Math.min(names, NAMES_MAX))
        .mapToObj(
            index ->
                new Name(
                    published.origin(),
                    published.run(),
                    index,
                    published.owner(),
                    ChannelType.PLAIN,
                    false))
        .flatMap(name -> arities.stream().map(arity -> Port.ofUnforgeable(name, arity)))
        .limit(PORTS_MAX)
        .map(space::channel)
        .filter(channel -> isCalled(label, channel))
        .toList();
  }

  private boolean isCalled(String label, Channel channel) {
    Message oldest = channel.firstMessage(Channel.NO_KEY, 0, _ -> true);
    return oldest != null && label.equals(labelOf(oldest));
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
    return Optional.of(message.sender())
        .filter(sender -> sender.program().equals(program.hash()))
        .flatMap(sender -> wordAt(sender.at()))
        .orElse("#" + Objects.requireNonNull(message.port().anchor(), "it has an owner").index());
  }

  private Optional<String> wordAt(int at) {
    int line = Position.line(at) - 1;
    String text = line >= 0 && line < source.size() ? source.get(line) : "";
    int from = Math.clamp(Position.column(at) - 1, 0, text.length());
    Matcher word =
        IDENTIFIER.matcher(text).region(from, Math.min(text.length(), from + WORD_CHARS_MAX));
    return word.lookingAt() ? Optional.of(word.group()) : Optional.empty();
  }
}
