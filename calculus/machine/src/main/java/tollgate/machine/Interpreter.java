package tollgate.machine;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Steps;
import tollgate.machine.primitive.Meter;
import tollgate.machine.primitive.Operands;
import tollgate.machine.primitive.Patterns;
import tollgate.machine.primitive.Sorts;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/** Walks the process of one activation, as {@link Proc} specifies, and gathers its effects. */
final class Interpreter {
  /** Throwing and catching a fault takes as long as dozens of steps. */
  static final int FAULT_TICKS = 256;

  private final Activation activation;
  private final Author author;
  private final CutContext cut;
  private final Patterns patterns;
  private final Evaluator evaluator;
  private int openAttempts;

  Interpreter(Activation activation) {
    this.activation = activation;
    this.author = activation.author();
    this.cut = activation.cut();
    this.patterns = new Patterns(author.code(), activation, cut.meter());
    this.evaluator = new Evaluator(activation, patterns);
  }

  /** Evaluates a start or a firing, and returns its fault if it has one. */
  @Nullable Fault run(Task.Work work) {
    try {
      run(work instanceof Task.Start start ? enter(start) : enter((Task.Firing) work));
      activation.dropFrame();
      return null;
    } catch (Fault fault) {
      cut.meter().count(FAULT_TICKS);
      return fault;
    }
  }

  private Proc enter(Task.Start start) {
    activation.step(Position.NONE, start.entrySteps());
    if (start.isRoot()) {
      activation.requireNoBar();
      claimLabels();
    }
    return author.code().bodyOf(start.site());
  }

  private void claimLabels() {
    Header header = author.code().program().program().header();
    int slot = header.firstDrawSlot() - header.opens().size() - header.publications().size();
    for (String label : author.labels()) {
      if (cut.state().directory().published(author.deployer(), label) != null
          || KeptLabels.has(author.deployer(), label, cut.state())
          || cut.purses().elsewhere().hasLabel(author.deployer(), label)) {
        throw Fault.labelTaken(label);
      }
      activation.add(new Effect.Publish(label, (Name) activation.get(slot++)));
    }
  }

  private Proc enter(Task.Firing firing) {
    Proc.Receive receive = firing.continuation().receive();
    activation.step(receive.at(), Steps.COMMUNICATE);
    for (int i = 0; i < firing.messages().size(); i++) {
      List<Pattern> fields = receive.binds().get(i).patterns();
      for (int field = 0; field < fields.size(); field++) {
        bind(fields.get(field), firing.messages().get(i).values().get(field));
      }
    }
    Proc.Deadline deadline = receive.deadline();
    return deadline != null && firing.messages().isEmpty()
        ? deadline.otherwise()
        : receive.body().proc();
  }

  private void run(Proc proc) {
    activation.enter(proc);
    switch (proc) {
      case Proc.Par par -> {
        cut.meter().charge(par.parts().size());
        for (int i = 0; i < par.parts().size(); i++) {
          run(par.parts().get(i));
        }
      }
      case Proc.Send send -> send(send);
      case Proc.Receive receive -> park(receive);
      case Proc.If branch -> {
        Value condition = evaluator.evaluate(branch.condition());
        activation.step(branch.at(), Steps.BRANCH);
        run(Operands.bool(condition) ? branch.then() : branch.otherwise());
      }
      case Proc.Match match -> run(choose(match));
      case Proc.New fresh -> run(makeNames(fresh));
      case Proc.Split split -> run(split(split));
      case Proc.Fund fund -> run(fund(fund));
      case Proc.Try attempt -> run(attempt(attempt));
      case Proc.Eval eval -> start(eval);
      case Proc.Deposit deposit -> {
        Stack stack = (Stack) evaluator.evaluate(deposit.stack());
        Value address = evaluator.evaluate(deposit.address());
        activation.step(deposit.at(), Steps.EFFECT);
        activation.add(new Effect.Deposit(stack, Operands.address(address)));
      }
      case Proc.Emit emit -> emit(emit);
      case Proc.Retire retire -> {
        activation.step(retire.at(), Steps.EFFECT);
        activation.add(new Effect.Retire());
      }
    }
  }

  private void send(Proc.Send send) {
    Value channel = evaluator.evaluate(send.channel());
    Value[] fields = evaluator.evaluateAll(send.arguments());
    Value time = send.timeMs() == null ? null : evaluator.evaluate(send.timeMs());
    activation.step(send.at(), Steps.SEND);
    Port port = Ports.forSend(channel, send.shape(), activation);
    String shortfall = Prices.ofSend(send.shape(), port.shape(), fields, cut);
    if (shortfall != null) {
      decline(send, send.at(), shortfall, Rope.of(fields));
      return;
    }
    for (int i = 0; i < fields.length; i++) {
      Sort assumed = send.shape().fields().get(i);
      Sort real = port.shape().fields().get(i);
      Sorts.check(assumed, fields[i], i);
      if (real != Sort.Basic.ANY && !real.equals(assumed)) {
        String mismatch = Sorts.mismatch(real, fields[i], i);
        if (mismatch != null && Ports.isAnyones(port, activation)) {
          decline(send, send.at(), mismatch, Rope.of(fields));
          return;
        }
        Sorts.refuse(mismatch);
      }
      if (fields[i] instanceof Stack payment && goesToAnothersPool(port)) {
        fields[i] = Lots.ownedBy(Caller.of(author).address(), payment, cut.meter());
      }
    }
    long toll = amount(port.shape().toll(), field -> fields[field].size());
    activation.add(new Effect.Send(send, port, Rope.of(fields), toll, timeOf(time)));
  }

  private boolean goesToAnothersPool(Port port) {
    Name name = port.anchor();
    return name != null
        && name.owner().serial() != author.serial()
        && name.owner().code().flow().hasPools();
  }

  private void park(Proc.Receive receive) {
    List<Proc.Bind> binds = receive.binds();
    Value[] channels = new Value[binds.size()];
    for (int i = 0; i < channels.length; i++) {
      channels[i] = evaluator.evaluate(binds.get(i).channel());
    }
    Value time =
        receive.deadline() == null ? null : evaluator.evaluate(receive.deadline().timeMs());
    activation.step(receive.at(), Steps.PARK);
    Port[] ports = new Port[channels.length];
    for (int i = 0; i < channels.length; i++) {
      ports[i] = Ports.forReceive(channels[i], binds.get(i).shape(), activation);
    }
    Rope captures = activation.withServed(activation.capture(receive.body().captures()));
    for (int i = 0; i < ports.length; i++) {
      Shape assumed = binds.get(i).shape();
      String shortfall =
          ports[i].open() != null && Ports.bringsOtherFields(ports[i], assumed)
              ? Ports.OTHER_FIELDS
              : Prices.ofReceive(assumed, ports[i].shape());
      if (shortfall != null) {
        decline(receive, receive.at(), shortfall, captures);
        return;
      }
    }
    long reserve = amount(receive.reserve(), capture -> captures.get(capture).size());
    activation.add(new Effect.Park(receive, List.of(ports), captures, reserve, timeOf(time)));
  }

  /**
   * Leaves out a term whose price or sorts are not met. Under {@code try} the author has said what
   * to do.
   */
  private void decline(Proc term, int at, String shortfall, Rope values) {
    Fault why = new Fault(Fault.Reason.WRONG_TYPE, shortfall);
    if (openAttempts > 0) {
      throw why;
    }
    Stack.among(values).forEach(activation::drop);
    activation.add(new Effect.Decline(term, at, why));
  }

  /** A time in the past becomes the run's present, so that no timer can jump the queue. */
  private long timeOf(@Nullable Value time) {
    return time == null ? 0 : Math.max(Operands.integer(time), activation.run().timeMs());
  }

  private Proc choose(Proc.Match match) {
    Value target = evaluator.evaluate(match.target());
    activation.step(match.at(), Steps.BRANCH);
    for (Proc.Case option : match.cases()) {
      if (bind(option.pattern(), target)) {
        return option.body();
      }
    }
    activation.drop(target);
    return Proc.NIL;
  }

  /** A stack under a wildcard goes home. */
  private boolean bind(Pattern pattern, Value value) {
    if (pattern instanceof Pattern.Wildcard) {
      activation.drop(value);
    }
    return patterns.bind(pattern, value);
  }

  private Proc makeNames(Proc.New fresh) {
    activation.step(activation.at(), (long) Steps.NEW_NAME * fresh.types().size());
    if (fresh.types().isEmpty()) {
      Extras.charge(Extras.EMPTY_NEW_TICKS, cut);
      return fresh.body();
    }
    Run run = activation.run();
    Hash origin = run.origin();
    for (int i = 0; i < fresh.types().size(); i++) {
      long index = activation.takeNameIndex();
      Name name = new Name(origin, run.serial(), index, author, fresh.types().get(i), false);
      activation.bind(fresh.slot() + i, name);
    }
    return fresh.body();
  }

  private Proc split(Proc.Split split) {
    Stack stack = (Stack) evaluator.evaluate(split.stack());
    Value wanted = evaluator.evaluate(split.amount());
    activation.step(split.at(), Steps.BRANCH);
    long amount = Operands.integer(wanted);
    if (amount < 0) {
      throw new Fault(Fault.Reason.OUT_OF_RANGE, "cannot split off " + amount + " tokens");
    }
    if (amount > stack.tokens()) {
      activation.bind(split.slot(), stack);
      return split.tooFew();
    }
    Stack.Halves halves = halves(stack, amount, split);
    activation.bind(split.slot(), halves.first());
    activation.bind(split.slot() + 1, halves.rest());
    return split.enough();
  }

  private Stack.Halves halves(Stack stack, long amount, Proc.Split split) {
    if (stack.runCount() <= 1) {
      return stack.split(amount);
    }
    if (!author.code().flow().givesRest(split)) {
      return activation.takeShare(stack, amount);
    }
    Stack.Halves given = activation.takeShare(stack, stack.tokens() - amount);
    return new Stack.Halves(/* first= */ given.rest(), /* rest= */ given.first());
  }

  private Proc fund(Proc.Fund fund) {
    activation.step(fund.at(), Steps.BRANCH);
    List<Integer> slots = fund.body().captures();
    long need = amount(fund.need(), capture -> activation.get(slots.get(capture)).size());
    if (activation.get(fund.stack()).tokens() < need) {
      return fund.otherwise();
    }
    Stack funds = (Stack) activation.take(fund.stack());
    Rope captures = activation.withServed(activation.capture(slots));
    int site = author.code().program().indexOf(fund);
    activation.add(new Effect.Start(author, site, captures, 0, funds));
    return Proc.NIL;
  }

  private Proc attempt(Proc.Try attempt) {
    activation.step(attempt.at(), Steps.BRANCH);
    Activation.Mark mark = activation.mark();
    openAttempts++;
    try {
      run(attempt.attempt());
      return Proc.NIL;
    } catch (Fault fault) {
      if (!fault.isCatchable()) {
        throw fault;
      }
      cut.meter().charge(FAULT_TICKS);
      activation.reset(mark);
      return attempt.otherwise();
    } finally {
      openAttempts--;
    }
  }

  private void start(Proc.Eval eval) {
    Value code = evaluator.evaluate(eval.code());
    activation.step(eval.at(), Steps.EVAL);
    if (!(code instanceof Quoted process)) {
      return;
    }
    Quoted.Closure closure = process.closure();
    if (closure == null) {
      throw new Fault(Fault.Reason.WRONG_TYPE, "a piece taken from a process cannot be run");
    }
    String shortfall = Prices.ofCode(code, eval.cost());
    if (shortfall != null) {
      decline(eval, eval.at(), shortfall, Rope.EMPTY);
      return;
    }
    boolean isOwn = closure.author().serial() == author.serial();
    Rope captures = isOwn ? activation.withServed(closure.captures()) : closure.captures();
    long cost = closure.quote().cost();
    activation.add(new Effect.Start(closure.author(), closure.site(), captures, cost, Stack.EMPTY));
  }

  private void emit(Proc.Emit emit) {
    Value audience = evaluator.evaluate(emit.audience());
    Value value = evaluator.evaluate(emit.value());
    activation.step(emit.at(), Steps.EFFECT);
    String text = cut.primitives().escaped(value);
    if (!Sorts.isGround(value)) {
      throw new Fault(Fault.Reason.WRONG_TYPE, "an event may hold no name and no process");
    }
    Hash topic = audience instanceof Value.Nil ? author.ownTopic() : Operands.address(audience);
    cut.meter().charge(Meter.STEP_TICKS * (1L + author.labels().size()));
    activation.add(new Effect.Emit(topic, text));
  }

  private long amount(Linear form, IntToLongFunction sizeOf) {
    Extras.charge(Extras.ticksOf(form), cut);
    long amount = form.at(sizeOf);
    if (amount == Linear.NOT_NATURAL) {
      throw new Fault(Fault.Reason.OUT_OF_RANGE, "a counter that a cost depends on is negative");
    }
    return amount;
  }
}
