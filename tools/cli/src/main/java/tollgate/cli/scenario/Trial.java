package tollgate.cli.scenario;

import java.io.UncheckedIOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import tollgate.cli.Failure;
import tollgate.cli.language.Sandbox;
import tollgate.codec.MalformedException;
import tollgate.compiler.Outline;
import tollgate.kernel.Data;
import tollgate.kernel.service.Type;

/** One run of a test. A line that does not hold throws {@link Unmet}. */
final class Trial {
  private static final String COMPARISON = "((?:(?!\\b(?:and|or|not|if|else)\\b)[^=!<>])+)";

  private final Stage stage;
  private final Path scenario;
  private final List<Line> invariants = new ArrayList<>();
  private Outcome last = new Outcome(List.of());

  Trial(Stage stage, Path scenario) {
    this.stage = stage;
    this.scenario = scenario;
  }

  void run(Line line) {
    at(line, () -> run(Step.parse(line.phrase()), line.number()));
    checkInvariants();
  }

  /** For a random step, which may fail. Says whether it went through. */
  boolean attempt(Line line) {
    boolean isDone = true;
    try {
      at(line, () -> run(Step.parse(line.phrase()), line.number()));
    } catch (Unmet unmet) {
      if (!unmet.isOutcome()) {
        throw unmet;
      }
      isDone = false;
    }
    checkInvariants();
    return isDone;
  }

  private void run(Step step, int number) {
    switch (step) {
      case Step.Let it -> stage.bind(it.name(), Expression.valueOf(stage, it.value(), null));
      case Step.Expect it -> expect(it.test());
      case Step.ExpectEvent it -> expectEvent(it.parts());
      case Step.Invariant it -> {
        expect(it.test());
        invariants.add(new Line(number, it.test()));
      }
      case Step.Act it -> act(it);
    }
  }

  private void checkInvariants() {
    for (Line invariant : invariants) {
      at(
          invariant,
          () -> {
            try {
              expect(invariant.phrase());
            } catch (Expression.Ended _) {
              // It held for as long as its service lived.
            }
          });
    }
  }

  private void act(Step.Act act) {
    int published = stage.sandbox.published().size();
    Actor actor = new Actor(stage, scenario);
    last = actor.perform(act.action());
    Outline.Named result = actor.result();
    Phrase detail = act.detail();
    boolean isMet =
        last.ending() == act.ending()
            && (detail.isEmpty()
                || switch (act.ending()) {
                  case RETURNS -> resultIn(detail, result).data().equals(last.result());
                  case ABORTS, FAULTS -> dataOf(detail).equals(new Data.Text(last.reason()));
                  case REFUSED -> detail.text().equals(last.reason());
                });
    if (!isMet) {
      throw Unmet.of(expected(act, result), last.describe(stage, result.type()));
    }
    if (act.name().isEmpty()) {
      return;
    }
    List<Sandbox.Published> all = stage.sandbox.published();
    if (all.size() > published) {
      stage.bind(act.name(), all.get(all.size() - published - 1));
    } else if (result.type().admits(last.result())) {
      stage.bind(act.name(), new Value(last.result(), actor.result()));
    } else {
      throw new Unmet("there is no typed result to keep as " + act.name());
    }
  }

  private String expected(Step.Act act, Outline.Named result) {
    Phrase detail = act.detail();
    return switch (act.ending()) {
      case RETURNS ->
          detail.isEmpty() ? "success" : "returns " + stage.show(resultIn(detail, result));
      case ABORTS -> detail.isEmpty() ? "an abort" : "aborts " + stage.show(dataOf(detail));
      case FAULTS -> detail.isEmpty() ? "a later fault" : "faults " + stage.show(dataOf(detail));
      case REFUSED -> ("refused " + detail).strip();
    };
  }

  private void expect(Phrase test) {
    Expression expression = new Expression(stage, test);
    if (expression.evaluate(Outline.Named.of(Type.BOOL)).data().equals(new Data.Bool(true))) {
      return;
    }
    Optional<List<Phrase>> sides = test.match(COMPARISON + "([=!<>]=|<|>)" + COMPARISON);
    if (sides.isEmpty()) {
      throw Unmet.of("true", "false" + expression.readings());
    }
    String operator = sides.get().get(1).text();
    Value left = Expression.valueOf(stage, sides.get().getFirst(), null);
    Value right = Expression.valueOf(stage, sides.get().getLast(), null);
    throw Unmet.of(
        (operator.equals("==") ? "" : operator + " ") + stage.show(right),
        stage.show(left) + expression.readings());
  }

  private void expectEvent(List<Phrase> parts) {
    if (parts.isEmpty() || parts.size() > 2) {
      throw new Unmet("write emit(value) or emit(address, value), with several values in a tuple");
    }
    if (Phrase.unquoted(parts.getLast().text()).contains(":")) {
      throw new Unmet("an event's columns have no names to compare. Give them in order, with none");
    }
    Data value = dataOf(parts.getLast());
    Optional<Data> topic =
        parts.size() == 1 ? Optional.empty() : Optional.of(dataOf(parts.getFirst()));
    List<Outcome.Event> events = last.events();
    if (events.stream()
        .noneMatch(it -> it.value().equals(value) && topic.orElse(it.topic()).equals(it.topic()))) {
      throw Unmet.of(
          spell(topic, value),
          events.isEmpty()
              ? "no event"
              : events.stream()
                  .map(it -> spell(Optional.of(it.topic()), it.value()))
                  .collect(Collectors.joining("\n     and ")));
    }
  }

  private String spell(Optional<Data> topic, Data value) {
    return "emit(" + topic.map(it -> stage.show(it) + ", ").orElse("") + stage.show(value) + ")";
  }

  /** The result's type gives one to {@code []}. A value of another type is only unequal. */
  private Value resultIn(Phrase phrase, Outline.Named type) {
    if (phrase.text().equals("()")) {
      return new Value(new Data.Tuple(List.of()), Type.UNIT);
    }
    try {
      return Expression.valueAs(stage, phrase, type);
    } catch (Unmet misnamed) {
      Value other = Expression.valueOf(stage, phrase, null);
      if (!type.parts().isEmpty() && other.fits(type.type())) {
        throw misnamed;
      }
      return other;
    }
  }

  private Data dataOf(Phrase phrase) {
    return Expression.valueOf(stage, phrase, null).data();
  }

  private static void at(Line line, Runnable work) {
    try {
      work.run();
    } catch (Unmet unmet) {
      throw unmet.at(line.number());
    } catch (Expression.Ended ended) {
      throw Unmet.of("a value", "none: " + ended.getMessage()).at(line.number());
    } catch (MalformedException malformed) {
      throw new Unmet(String.valueOf(malformed.getMessage())).at(line.number());
    } catch (Failure | UncheckedIOException | InvalidPathException badProgram) {
      throw new Unmet(Failure.from(badProgram).text()).at(line.number());
    }
  }
}
