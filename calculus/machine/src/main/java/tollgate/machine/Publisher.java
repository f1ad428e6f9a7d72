package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Stack;

/** Ends an activation: burns its steps, and publishes all of its effects or none. */
final class Publisher {
  private final CutContext cut;
  private final State state;
  private final Books books;
  private final Rendezvous rendezvous;
  private final Leftovers leftovers;

  Publisher(CutContext cut, Rendezvous rendezvous, Leftovers leftovers) {
    this.cut = cut;
    this.state = cut.state();
    this.books = cut.books();
    this.rendezvous = rendezvous;
    this.leftovers = leftovers;
  }

  /**
   * Shares out the hand from its front: the steps, what is left over, and then the effects, the
   * dearest last. So a bidder's own tokens pay for its bid and come back to it, and the tolls that
   * earlier bidders left with the auction's state stay there.
   */
  void publish(Activation activation) {
    activation.run().addNames(activation.namesMade());
    Stack hand = books.burn(activation.hand(), activation.steps());
    Stack.Halves spare = hand.split(hand.tokens() - activation.promised());
    books.sendHome(spare.first());

    List<Effect> effects = activation.effects();
    int dearest = 0;
    for (int i = 1; i < effects.size(); i++) {
      dearest = effects.get(i).fuel() > effects.get(dearest).fuel() ? i : dearest;
    }
    long dearestFuel = effects.isEmpty() ? 0 : effects.get(dearest).fuel();
    Stack.Halves shares = spare.rest().split(activation.promised() - dearestFuel);
    Stack front = shares.first();
    for (int i = 0; i < effects.size(); i++) {
      Stack.Halves share = front.split(i == dearest ? 0 : effects.get(i).fuel());
      front = share.rest();
      apply(effects.get(i), i == dearest ? shares.rest() : share.first(), activation);
    }
  }

  /** After a fault: pays for the steps taken, and sends back or sends home all else. */
  void unwind(Activation activation, Task.Work work, Fault fault) {
    Author author = activation.author();
    books.fault(fault, author, activation.at());
    if (work instanceof Task.Start start) {
      books.sendHome(books.burn(start.hand(), activation.steps()));
      Stack.among(start.frame()).forEach(books::sendHome);
      return;
    }
    Task.Firing firing = (Task.Firing) work;
    Continuation continuation = firing.continuation();
    Stack.among(continuation.values()).forEach(books::sendHome);
    Taken taken = Taken.by(firing, cut);
    List<Message> kept = new ArrayList<>(taken.state());
    List<Message> bounced = new ArrayList<>(taken.calls());
    // A one-shot's reserve covers its steps. A contract has none, so the messages that bounce pay.
    Stack payer = continuation.fuel();
    for (Message message : bounced) {
      payer = payer.join(message.fuel());
    }
    boolean wouldRepeat = continuation.receive().persistent() && bounced.isEmpty();
    if (wouldRepeat || payer.tokens() < activation.steps()) {
      payer = activation.hand();
      bounced.addAll(kept);
      kept.clear();
    }
    books.sendHome(books.burn(payer, activation.steps()));
    for (Message message : bounced) {
      books.bounced(message, fault, author.code().program().hash(), activation.at());
      Stack.among(message.values()).forEach(books::sendHome);
    }
    // At the back, since one that caused the fault would otherwise block all that wait behind it.
    for (Message message : kept) {
      rendezvous.arrive(message.arriving(state.takeSerial(), message.run()), activation.run());
    }
  }

  private void apply(Effect effect, Stack fuel, Activation activation) {
    Run run = activation.run();
    Author author = activation.author();
    switch (effect) {
      case Effect.Send send -> send(send, fuel, activation);
      case Effect.Park park ->
          rendezvous.arrive(receiveOf(park, fuel, activation, state.takeSerial()), run);
      case Effect.Start start -> {
        Task.Turn turn = Strangers.turnOf(start.author(), activation);
        cut.queues().add(run, start.author().serial(), workOf(start, fuel), turn);
      }
      case Effect.Decline left -> {
        books.declined(left, author);
        leftovers.noteDeclined(left.term(), author, run);
      }
      case Effect.Deposit deposit -> books.deposit(deposit.stack(), deposit.purse());
      case Effect.Drop drop -> books.sendHome(drop.stack());
      case Effect.Rehome rehome -> books.rehome(rehome.stack(), rehome.home());
      case Effect.Emit emit -> books.emit(emit.topic(), emit.text(), author);
      case Effect.Publish name ->
          state.add(new Term.Published(state.takeSerial(), name.label(), name.name()));
      case Effect.Register entry ->
          state.add(
              new Term.Registered(
                  state.takeSerial(), run.serial(), author.serial(), entry.uri(), entry.value()));
      case Effect.Retire _ -> leftovers.retire(author, run);
    }
  }

  private void send(Effect.Send send, Stack toll, Activation activation) {
    Message message = messageOf(send, toll, activation, state.takeSerial());
    if (send.term().timeMs() == null) {
      rendezvous.arrive(message, activation.run());
    } else {
      state.add(new Term.Timer(send.timeMs(), message));
    }
  }

  static Message messageOf(Effect.Send send, Stack toll, Activation activation, long serial) {
    return new Message(
        serial,
        activation.run().serial(),
        activation.run().deployment(),
        Callers.sender(send, activation),
        send.port(),
        send.fields(),
        toll,
        send.term().persistent(),
        activation.servesAnother());
  }

  static Continuation receiveOf(
      Effect.Park park, Stack reserve, Activation activation, long serial) {
    return new Continuation(
        serial,
        activation.run().serial(),
        activation.run().deployment(),
        activation.author(),
        activation.author().code().program().indexOf(park.term()),
        park.ports(),
        park.captures(),
        reserve,
        park.deadlineMs(),
        activation.servesAnother());
  }

  static Task.Start workOf(Effect.Start start, Stack fuel) {
    return new Task.Start(
        start.author(), start.site(), start.captures(), fuel.join(start.funds()), 0);
  }
}
