package tollgate.soundness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.Shape;
import tollgate.soundness.Values.Name;
import tollgate.soundness.Values.Tokens;

/**
 * A reference interpreter that shares only the terms and the table of steps with the product. At
 * each turn it makes any enabled move at random: an activation, a pairing or a deadline. It counts
 * tokens without their homes, and throws {@link Unsound} if a hand runs dry or the supply changes.
 */
final class Reference {
  private static final int TURNS_MAX = 400;

  /** One arity of one name. It is compared by identity. */
  static final class Place {
    final Shape shape;
    final List<Message> messages = new ArrayList<>();
    int sends;
    int receives;

    Place(Shape shape) {
      this.shape = shape;
    }
  }

  record Message(Place place, List<Object> fields, long toll, boolean persistent) {}

  record Parked(Proc.Receive code, List<Place> places, List<Object> captures, long reserve) {}

  record Start(Proc proc, List<Object> frame, long hand) {}

  private record Key(Object name, int arity) {}

  final List<Parked> parked = new ArrayList<>();
  final List<Start> ready = new ArrayList<>();
  final List<Object> output = new ArrayList<>();
  long spent;
  long home;

  /** Whether every schedule must give this result: nothing raced, faulted or timed out. */
  boolean isDeterminate = true;

  private final Map<Key, Place> placeOf = new HashMap<>();
  private final List<Place> places = new ArrayList<>();
  private final Random random;
  private long debited;

  private Reference(long schedule) {
    random = new Random(schedule);
  }

  static Reference run(Scenario scenario, long schedule) {
    Reference reference = new Reference(schedule);
    List<Name> published = new ArrayList<>();
    for (Program program : scenario.programs()) {
      reference.deploy(program, scenario.arguments(), published);
    }
    for (int turn = 0; turn < TURNS_MAX; turn++) {
      if (!reference.move()) {
        return reference;
      }
      reference.checkSupply();
    }
    reference.isDeterminate = false;
    return reference;
  }

  /** The place of a name. An open name takes its shape from its first use. */
  Place place(Object name, Shape assumed) {
    Values.require(name instanceof Name || !assumed.hasStack());
    Shape shape = name instanceof Name own ? own.type.shape(assumed.arity()) : assumed;
    Place place =
        placeOf.computeIfAbsent(
            new Key(name, assumed.arity()),
            _ -> {
              places.add(new Place(shape));
              return places.getLast();
            });
    isDeterminate &= place.shape.equals(shape);
    return place;
  }

  private void deploy(Program program, List<Data> arguments, List<Name> published) {
    Header header = program.header();
    List<Object> frame = new ArrayList<>(arguments.stream().map(Values::of).toList());
    // The generator's one formula.
    header.formulas().forEach(_ -> frame.add((Long) frame.getFirst() / 2));
    header.purses().forEach(_ -> frame.add(Values.ADDRESS));
    header.imports().forEach(_ -> frame.add(new Values.SendOnly(published.getFirst())));
    for (Header.Publication publication : header.publications()) {
      published.add(new Name(publication.type()));
      frame.add(published.getLast());
    }
    for (Header.Draw draw : header.draws()) {
      frame.add(new Tokens(((Header.Amount.Money) draw.amount()).form().constant()));
    }
    long fuel = Values.evaluate(program.fuel(), frame);
    debited += fuel + Values.tokensIn(frame);
    ready.add(new Start(program.body(), frame, fuel));
  }

  private boolean move() {
    List<Runnable> moves = new ArrayList<>();
    for (Start start : ready) {
      moves.add(() -> start(start));
    }
    for (Parked waiting : parked) {
      List<Object> frame = new ArrayList<>(waiting.captures());
      List<Message> taken = pair(waiting, frame);
      if (taken.size() == waiting.places().size()) {
        moves.add(() -> fire(waiting, taken, frame));
      }
      if (waiting.code().deadline() != null) {
        moves.add(() -> expire(waiting));
      }
    }
    if (!moves.isEmpty()) {
      moves.get(random.nextInt(moves.size())).run();
    }
    return !moves.isEmpty();
  }

  /** A matching message for as many channels as have one, each from a random point in its queue. */
  private List<Message> pair(Parked waiting, List<Object> frame) {
    List<Message> taken = new ArrayList<>();
    for (int i = 0; i < waiting.places().size() && taken.size() == i; i++) {
      List<Message> queue = waiting.places().get(i).messages;
      int first = queue.isEmpty() ? 0 : random.nextInt(queue.size());
      for (int n = 0; n < queue.size() && taken.size() == i; n++) {
        Message message = queue.get((first + n) % queue.size());
        if (taken.stream().noneMatch(other -> isSame(other, message))
            && Run.matchAll(waiting.code().binds().get(i).patterns(), message.fields(), frame)) {
          taken.add(message);
        }
      }
    }
    return taken;
  }

  private void start(Start start) {
    ready.remove(start);
    Run run = new Run(this, start.frame(), start.hand(), start.frame());
    if (!run.publish(start.proc(), false)) {
      home += start.hand() + Values.tokensIn(start.frame()) - run.burnt();
    }
  }

  private void expire(Parked waiting) {
    parked.remove(waiting);
    Run run = new Run(this, waiting.captures(), waiting.reserve(), waiting.captures());
    if (!run.publish(waiting.code().deadline().otherwise(), true)) {
      home += waiting.reserve() + Values.tokensIn(waiting.captures()) - run.burnt();
    }
  }

  private void fire(Parked waiting, List<Message> taken, List<Object> frame) {
    boolean once = !waiting.code().persistent();
    if (once) {
      parked.remove(waiting);
    }
    long hand = waiting.reserve();
    List<Object> brought = new ArrayList<>(waiting.captures());
    List<Message> consumed = new ArrayList<>();
    for (int i = 0; i < taken.size(); i++) {
      Message message = taken.get(i);
      boolean isPeek = waiting.code().binds().get(i).peek();
      hand += isPeek ? 0 : message.toll();
      brought.addAll(message.fields());
      if (!isPeek && !message.persistent()) {
        message.place().messages.remove(message);
        consumed.add(message);
      }
    }
    Run run = new Run(this, frame, hand, brought);
    if (run.publish(waiting.code().body().proc(), true)) {
      return;
    }
    if (!once) {
      home += hand + Values.tokensIn(brought) - run.burnt();
    } else if (run.burnt() <= waiting.reserve()) {
      consumed.forEach(message -> message.place().messages.add(message));
      home += waiting.reserve() + Values.tokensIn(waiting.captures()) - run.burnt();
    } else {
      throw new Unsound("a fault spent the tolls of messages that must go back");
    }
  }

  private void checkSupply() {
    long held = 0;
    for (Place place : places) {
      for (Message message : place.messages) {
        held += message.toll() + Values.tokensIn(message.fields());
      }
    }
    for (Parked waiting : parked) {
      held += waiting.reserve() + Values.tokensIn(waiting.captures());
    }
    for (Start start : ready) {
      held += start.hand() + Values.tokensIn(start.frame());
    }
    if (debited != spent + home + held) {
      throw new Unsound("the supply changed by " + (spent + home + held - debited));
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal messages are still two messages.
  private static boolean isSame(Message a, Message b) {
    return a == b;
  }
}
