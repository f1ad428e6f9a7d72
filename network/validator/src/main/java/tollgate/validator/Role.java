package tollgate.validator;

import java.util.List;
import java.util.function.Consumer;
import tollgate.consensus.Consensus;
import tollgate.consensus.Ordering;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Lane;
import tollgate.validator.execution.Executor;
import tollgate.validator.feed.Feed;
import tollgate.validator.feed.Forwarder;
import tollgate.validator.rules.RulesStatus;
import tollgate.validator.rules.Switcher;

/**
 * All that a member does and a follower does not, or the other way round. The ledger, history and
 * the door reach it only through {@link Validator}, and keep no part of it.
 */
sealed interface Role permits Role.Voter, Role.Follower {
  Ordering ordering();

  /** Takes a peer's announcement of the next rules. */
  default void onAnnouncement(int peer, byte[] frame) {}

  /** Moves on, while there is a ledger. */
  default void tick(Executor executor, int rulesToRecover) {}

  RulesStatus rules(int inForce);

  /** What the door should answer to, in the place of a deployment's sender. */
  default Consumer<Admission> before(Consumer<Admission> answer, byte[] deployment) {
    return answer;
  }

  /** Says that the lane has deployments to propose. */
  void onPayloadWaiting();

  /** A member of the committee. */
  record Voter(Consensus ordering, Switcher switcher) implements Role {
    @Override
    public void onAnnouncement(int peer, byte[] frame) {
      switcher.onFrame(peer, frame);
    }

    @Override
    public void tick(Executor executor, int rulesToRecover) {
      switcher.hurryTo(rulesToRecover);
      if (switcher.tick(
          executor.executedRules(), executor.executedHeight(), executor.executedTimeMs())) {
        ordering.offer();
      }
    }

    @Override
    public RulesStatus rules(int inForce) {
      return switcher.status();
    }

    @Override
    public void onPayloadWaiting() {
      ordering.offer();
    }
  }

  /** One who is fed. Its lane only follows deployments to their receipts. */
  record Follower(Feed ordering, Forwarder forwarder, Lane lane, int supportedRules)
      implements Role {
    @Override
    public RulesStatus rules(int inForce) {
      return new RulesStatus(inForce, supportedRules, List.of());
    }

    @Override
    public Consumer<Admission> before(Consumer<Admission> answer, byte[] deployment) {
      return forwarder.before(answer, deployment);
    }

    @Override
    public void onPayloadWaiting() {
      lane.forgetQueue();
    }
  }
}
