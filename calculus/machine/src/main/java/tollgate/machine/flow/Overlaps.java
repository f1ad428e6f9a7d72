package tollgate.machine.flow;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.machine.flow.Wiring.Send;

/**
 * Finds the programs whose look-ups are right only if no two calls overlap. One kind waits with
 * {@code until now()} while it has an entry in hand, or has yet to add one that it found missing.
 * The other sends an empty entry with no state in hand. It takes linear time.
 */
final class Overlaps {
  /** A body's send or receive on a name, with the variable for its first field if it has one. */
  private record Use(Site body, Variable channel, @Nullable Variable key) {}

  private final Wiring wiring;
  private final Map<Site, List<Site>> inside;
  private final Map<Site, List<Send>> sendsBy;
  private final Set<Variable> receivedOn;

  /** The bodies that a call goes on in when it sends on a name. State wakes others' calls. */
  private final Map<Variable, List<Site>> callees = new HashMap<>();

  private Overlaps(Wiring wiring) {
    this.wiring = wiring;
    this.inside = wiring.bodies().stream().collect(groupingBy(Site::outer));
    this.sendsBy = wiring.sends().stream().collect(groupingBy(Send::sender));
    this.receivedOn = channelsOf(wiring.bodies().stream());
    for (Site body : wiring.bodies()) {
      for (Variable name : body.channels) {
        if (body.isContract || name.isLocal()) {
          addCallee(name, body);
        }
      }
      if (body.isQuote || body.channels.stream().anyMatch(Variable::isForAnswers)) {
        addCallee(wiring.unknown(), body);
      }
    }
  }

  static void mark(Wiring wiring, Flow flow) {
    if (wiring.bodies().stream().anyMatch(body -> !body.keyed.isEmpty())) {
      Overlaps overlaps = new Overlaps(wiring);
      boolean hasHolders = overlaps.markHolders(flow);
      flow.needsWholeCalls = overlaps.markEmptyEntries() || hasHolders;
    }
  }

  /** Returns whether there are any. */
  private boolean markHolders(Flow flow) {
    // Another version may test whatever this one looks up.
    Set<Variable> tables =
        channelsOf(
            wiring.bodies().stream()
                .filter(it -> !it.keyed.isEmpty() && (it.testsEntry() || flow.sharesNames())));
    Set<Use> certain = new HashSet<>();
    for (Send send : wiring.sends()) {
      if (send.isCertain()) {
        certain.add(new Use(send.sender(), send.channel(), send.key()));
        certain.add(new Use(send.sender(), send.channel(), null));
      }
    }
    Set<Site> holding =
        reachedFrom(
            body ->
                takesOf(body.elseOf == null ? body : body.elseOf, body)
                    .anyMatch(take -> tables.contains(take.channel) && !certain.contains(take)),
            _ -> true);
    List<Site> tests = wiring.bodies().stream().filter(Site::asksForNow).toList();
    if (holding.stream().flatMap(this::sendsOf).anyMatch(it -> tables.contains(it.channel()))) {
      tests.forEach(test -> test.holdsEntry = holding.contains(test.outer()));
    }
    boolean hasHolders = tests.stream().anyMatch(Site::holdsEntry);
    for (Site test : tests) {
      test.answersAtOnce =
          hasHolders
              && (test.holdsEntry || !test.keyed.isEmpty())
              && test.channels.stream().noneMatch(Variable::isForAnswers);
    }
    return hasHolders;
  }

  /** Likewise. */
  private boolean markEmptyEntries() {
    Set<Site> bare =
        reachedFrom(
            body ->
                body.isPublished()
                    || (body.isContract && body.channels.stream().anyMatch(Variable::isPassedOn)),
            body -> !takesState(body));
    Set<Use> sent = new HashSet<>();
    bare.stream()
        .flatMap(this::sendsOf)
        .filter(send -> send.key() != null && !send.channel().isLocal())
        .forEach(send -> sent.add(new Use(send.sender(), send.channel(), send.key())));
    // Putting an entry back is no such send.
    bare.stream().flatMap(body -> takesOf(body, body)).forEach(sent::remove);
    bare.forEach(
        body -> body.takesEmptyEntry = takesOf(body, body.outer()).anyMatch(sent::contains));
    return bare.stream().anyMatch(body -> body.takesEmptyEntry);
  }

  private static boolean takesState(Site body) {
    return (!body.isContract || body.channels.size() > 1)
        && IntStream.range(0, body.channels.size())
            .filter(bind -> !body.keyed.get(bind) && !body.peeks.get(bind))
            .mapToObj(body.channels::get)
            .anyMatch(name -> !name.isPublished && !name.isLocal());
  }

  /** What a receive takes, as the uses of some body. */
  private static Stream<Use> takesOf(Site receive, Site user) {
    return IntStream.range(0, receive.channels.size())
        .filter(bind -> !receive.peeks.get(bind) || !receive.equals(user))
        .mapToObj(bind -> new Use(user, receive.channels.get(bind), receive.keys.get(bind)));
  }

  /** The bodies that a call may go on in, from some first ones. */
  private Set<Site> reachedFrom(Predicate<Site> isFirst, Predicate<Site> mayEnter) {
    Set<Site> reached = new HashSet<>();
    Set<Variable> called = new HashSet<>();
    Deque<Site> due = new ArrayDeque<>(wiring.bodies().stream().filter(isFirst).toList());
    while (!due.isEmpty()) {
      Site body = due.remove();
      if (mayEnter.test(body) && reached.add(body)) {
        due.addAll(inside.getOrDefault(body, List.of()));
        sendsOf(body)
            .map(send -> receivedOn.contains(send.channel()) ? send.channel() : wiring.unknown())
            .filter(called::add)
            .forEach(name -> due.addAll(callees.getOrDefault(name, List.of())));
      }
    }
    return reached;
  }

  private Stream<Send> sendsOf(Site body) {
    return sendsBy.getOrDefault(body, List.of()).stream();
  }

  private void addCallee(Variable name, Site body) {
    callees.computeIfAbsent(name, _ -> new ArrayList<>()).add(body);
  }

  private static Set<Variable> channelsOf(Stream<Site> bodies) {
    return bodies.flatMap(body -> body.channels.stream()).collect(toSet());
  }
}
