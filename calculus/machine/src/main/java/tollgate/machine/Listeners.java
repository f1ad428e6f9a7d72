package tollgate.machine;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Proc;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.State;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/** What a reader can learn from the contracts that wait on a published name. */
final class Listeners {
  private static final int LISTED_MAX = 64;

  private final State state;

  Listeners(State state) {
    this.state = state;
  }

  /** The owner's oldest one for each arity. */
  List<Continuation> on(Name name) {
    return IntStream.rangeClosed(0, Limits.ARITY_MAX)
        .mapToObj(arity -> oldestOn(name, arity))
        .filter(Objects::nonNull)
        .filter(waiting -> waiting.author().serial() == name.owner().serial())
        .toList();
  }

  Optional<Hash> upgradeOf(Name name) {
    return choiceOf(name).map(it -> successorIn(it).map(Author::id).orElse(it.cause()));
  }

  /**
   * The other upgrades of its program that still wait on the names which that keeps. If there are
   * too many, {@link Hash#ZERO} stands for the rest.
   */
  List<Hash> otherUpgradesOf(Name name) {
    if (!name.type().isUpgradable()) {
      return List.of();
    }
    List<Hash> ids = state.agenda().midway().upgradesOf(name.owner().serial(), LISTED_MAX + 1);
    if (ids.size() > LISTED_MAX) {
      ids.set(LISTED_MAX, Hash.ZERO);
    }
    upgradeOf(name).ifPresent(ids::remove);
    return ids;
  }

  /** The upgrade that a name's calls are passed on to. */
  Optional<Author> successorOf(Name name) {
    return choiceOf(name).flatMap(Listeners::successorIn);
  }

  /**
   * The contract that takes upgrades tests its caller, and then replaces one message: a list that
   * is empty, or holds the name that calls are passed on to.
   */
  private Optional<Message> choiceOf(Name name) {
    Continuation taker = name.type().isUpgradable() ? oldestOn(name, Limits.ARITY_MAX) : null;
    if (taker != null
        && pastLets(taker.receive().body().proc()) instanceof Proc.If test
        && test.then() instanceof Proc.Receive replace
        && replace.binds().getFirst().channel() instanceof Expr.Var(int slot)
        && slot < taker.values().size()
        && taker.values().get(slot) instanceof Name current) {
      return Optional.ofNullable(channel(current, 1).firstMessage(Channel.NO_KEY, 0, _ -> true))
          .filter(it -> it.values().get(0) instanceof Value.Items list && !list.items().isEmpty());
    }
    return Optional.empty();
  }

  private static Optional<Author> successorIn(Message choice) {
    return Optional.ofNullable(Port.anchorOf(choice.values().get(0))).map(Name::owner);
  }

  private static Proc pastLets(Proc proc) {
    return proc instanceof Proc.Match let && let.cases().size() == 1
        ? pastLets(let.cases().getFirst().body())
        : proc;
  }

  private @Nullable Continuation oldestOn(Name name, int arity) {
    return channel(name, arity).firstWaiting(Channel.NO_KEY, 0, _ -> true);
  }

  private Channel channel(Name name, int arity) {
    return state.space().channel(Port.ofUnforgeable(name, arity));
  }
}
