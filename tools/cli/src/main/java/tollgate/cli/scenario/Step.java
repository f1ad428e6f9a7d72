package tollgate.cli.scenario;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a line does. Its phrases are expressions of the services' language. */
sealed interface Step {
  String NAME = "([\\p{L}_][\\p{L}\\p{N}_]*)";

  record Let(String name, Phrase value) implements Step {}

  record Expect(Phrase test) implements Step {}

  /** With an address and a value, or with a value alone. */
  record ExpectEvent(List<Phrase> parts) implements Step {}

  record Invariant(Phrase test) implements Step {}

  /** The name is empty if the result is not kept. */
  record Act(String name, Action action, Ending ending, Phrase detail) implements Step {}

  enum Ending {
    RETURNS,
    ABORTS,
    REFUSED,
    /** It went through, but a message that it sent or a timer did not. */
    FAULTS
  }

  /** A step that changes the ledger. */
  sealed interface Action {}

  record Call(String party, String service, String method, List<Phrase> arguments)
      implements Action {}

  record Deploy(String party, String file, Map<String, Phrase> given) implements Action {}

  record Upgrade(String party, String service, String file) implements Action {}

  record Wait(Phrase ms, boolean isUntil) implements Action {}

  /** An action of a party's, signed by these others in the place of its owners. */
  record SignedBy(String party, List<Phrase> keys, Action action) implements Action {}

  /** A change of a party's keys. */
  sealed interface KeyChange extends Action {
    String party();
  }

  /** {@code needing} is empty for 1. */
  record NewOwners(String party, List<Phrase> owners, Phrase needing) implements KeyChange {}

  record Allow(String party, String key, List<Phrase> allowances, List<Phrase> uses)
      implements KeyChange {}

  record Appoint(String party, List<Phrase> guardians, Phrase needing, Phrase delayMs)
      implements KeyChange {}

  /** Signed by the guardians, or if it {@code finishes} by the new owners. */
  record Recover(String party, List<Phrase> owners, boolean finishes) implements KeyChange {}

  record Revoke(String party, String key) implements KeyChange {}

  static Step parse(Phrase line) {
    return line.match("expect\\s+emit\\s*\\((.+)\\)")
        .<Step>map(it -> new ExpectEvent(it.getFirst().split(',')))
        .or(() -> line.match("expect\\b(.+)").map(it -> new Expect(it.getFirst())))
        .or(() -> line.match("invariant\\b(.+)").map(it -> new Invariant(it.getFirst())))
        .or(
            () ->
                line.match("let\\s+" + NAME + "\\s*=(.+)")
                    .map(it -> let(it.getFirst().text(), it.getLast())))
        .or(() -> act("", line))
        .orElseThrow(
            () ->
                new Unmet(
                    "a line begins with party, test, let, expect, invariant, wait, maybe or random,"
                        + " or is `party: service.method(...)` or `party: deploy \"file\"`"));
  }

  private static Step let(String name, Phrase value) {
    return act(name, value).orElseGet(() -> new Let(name, value));
  }

  private static Optional<Step> act(String name, Phrase line) {
    for (Ending ending : Ending.values()) {
      Optional<List<Phrase>> parts = line.match("(.+\\s)(?iu:" + ending + ")\\b(.*)");
      if (parts.isPresent()) {
        if (ending == Ending.RETURNS
            && parts.get().getLast().isEmpty()
            && action(parts.get().getFirst()).isPresent()) {
          throw new Unmet("`returns` needs a value. For none, write `returns ()`");
        }
        return action(parts.get().getFirst())
            .map(it -> new Act(name, it, ending, parts.get().getLast()));
      }
    }
    return action(line).map(it -> new Act(name, it, Ending.RETURNS, new Phrase("")));
  }

  private static Optional<Action> action(Phrase line) {
    return line.match("wait\\s+(until\\b)?(.+)")
        .<Action>map(it -> new Wait(it.getLast(), !it.getFirst().isEmpty()))
        .or(() -> onKeys(line))
        .or(
            () ->
                line.match(NAME + "\\s*:\\s*deploy\\s+\"(\0+)\"(?:\\s+with\\b(.+))?")
                    .map(it -> new Deploy(it.get(0).text(), it.get(1).text(), named(it.get(2)))))
        .or(
            () ->
                line.match(NAME + "\\s*:\\s*upgrade\\s+" + NAME + "\\s+\"(\0+)\"")
                    .map(it -> new Upgrade(it.get(0).text(), it.get(1).text(), it.get(2).text())))
        .or(
            () ->
                line.match(NAME + "\\s*:\\s*" + NAME + "\\." + NAME + "\\s*\\((\0*)\\)")
                    .map(
                        it ->
                            new Call(
                                it.get(0).text(),
                                it.get(1).text(),
                                it.get(2).text(),
                                it.get(3).split(','))));
  }

  private static Optional<Action> onKeys(Phrase line) {
    return line.match(NAME + "\\s+by\\s([^:]+)(:.+)")
        .<Action>flatMap(
            it ->
                action(new Phrase(it.get(0).text() + it.get(2)))
                    .map(inner -> new SignedBy(it.get(0).text(), it.get(1).split(','), inner)))
        .or(
            () ->
                line.match(NAME + "\\s*:\\s*owners\\s(.+?)(?:\\sneeding\\s(.+))?")
                    .map(it -> new NewOwners(it.get(0).text(), it.get(1).split(','), it.get(2))))
        .or(
            () ->
                line.match(NAME + "\\s*:\\s*allow\\s+" + NAME + "(\\s.*?)?\\sfor\\s(.+)")
                    .map(
                        it ->
                            new Allow(
                                it.get(0).text(),
                                it.get(1).text(),
                                it.get(2).split(','),
                                it.get(3).split(','))))
        .or(
            () ->
                line.match(
                        NAME + "\\s*:\\s*guardians\\s(.+?)(?:\\sneeding\\s(.+?))?\\safter\\s(.+)")
                    .map(
                        it ->
                            new Appoint(
                                it.get(0).text(), it.get(1).split(','), it.get(2), it.get(3))))
        .or(
            () ->
                line.match(NAME + "\\s*:\\s*(propose|recover)\\s(.+)")
                    .map(
                        it ->
                            new Recover(
                                it.get(0).text(),
                                it.get(2).split(','),
                                it.get(1).text().equals("recover"))))
        .or(
            () ->
                line.match(NAME + "\\s*:\\s*revoke\\s+" + NAME)
                    .map(it -> new Revoke(it.get(0).text(), it.get(1).text())));
  }

  private static Map<String, Phrase> named(Phrase list) {
    Map<String, Phrase> given = new LinkedHashMap<>();
    for (Phrase each : list.split(',')) {
      List<Phrase> parts =
          each.match(NAME + "\\s*=(.+)")
              .orElseThrow(() -> new Unmet("write `name = value`, and not `" + each + "`"));
      if (given.put(parts.getFirst().text(), parts.getLast()) != null) {
        throw new Unmet(parts.getFirst() + " is given twice");
      }
    }
    return given;
  }
}
