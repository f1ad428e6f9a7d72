package tollgate.validator.leap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.consensus.Anchor;
import tollgate.consensus.Cut;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Supply;

/** What a peer may send as the way from height 1. */
class RouteTest {
  static final Committee COMMITTEE =
      FakeSignatures.committee(new Domain(Hash.ofText("test"), 0), 4, List.of("here"));

  private final List<Checkpoint> chain = new ArrayList<>();

  @Test
  void itMayLandBelowItsCertificate() {
    extend(8, 8, 8, 8);
    Route route = route(3, 3);

    route.check(1, COMMITTEE);
    assertThat(route.passed()).isEqualTo(chain.subList(0, 3));
    assertThat(route.landing().checkpoint()).isEqualTo(chain.get(2));
    assertThat(route.landing().isValid(COMMITTEE)).isTrue();
  }

  @Test
  void itNeedsAQuorum() {
    extend(8, 8);
    assertRefused(route(2, 2), 1);
  }

  @Test
  void itMustStartWhereItWasAskedToAndLandOnItsWay() {
    extend(8, 8, 8);
    assertRefused(route(3, 3), 2);
    List.of(0, 1, 4).forEach(height -> assertRefused(route(height, 3), 1));
  }

  @Test
  void noCheckpointOnItMayBeReplaced() {
    extend(8, 8, 8);
    chain.set(1, chain.get(1).under(9));
    assertRefused(route(3, 3), 1);
  }

  @Test
  void itCrossesNoSwitchOfRules() {
    extend(7, 7, 8);
    route(2, 3).check(1, COMMITTEE);
    assertRefused(route(3, 3), 1);
  }

  @Test
  void itDoesNotLandOnAnEpochsEnd() {
    extend(8, 8);
    add(8, Hash.ofText("a seal"));
    assertRefused(route(3, 3), 1);
  }

  private static void assertRefused(Route route, long afterHeight) {
    assertThatThrownBy(() -> route.check(afterHeight, COMMITTEE))
        .isInstanceOf(MalformedException.class);
  }

  void extend(int... rules) {
    IntStream.of(rules).forEach(it -> add(it, anchorAt(chain.size() + 1).cut().hash()));
  }

  private void add(int rules, Hash cutHash) {
    Hash any = Hash.ZERO;
    Hash parent = chain.isEmpty() ? any : chain.getLast().hash();
    Supply none = new Supply(0, 0, 0, 0);
    chain.add(
        new Checkpoint(chain.size() + 1, parent, cutHash, 0, any, any, 0, any, none).under(rules));
  }

  private static Anchor anchorAt(int height) {
    Anchor first = Anchor.genesis(COMMITTEE);
    Hash lanes = first.sequences().digest();
    var content =
        new Cut.Content(height, first.cut().link(), height, 0, List.of(), lanes, new BitSet());
    return new Anchor(new Cut(content), first.sequences());
  }

  Route route(int toHeight, int signers) {
    Checkpoint last = chain.getLast();
    Hash statement = last.ballot().statement(COMMITTEE.domain());
    var each =
        IntStream.range(0, signers)
            .mapToObj(i -> FakeSignatures.signer(i).vote(statement))
            .toList();
    BitSet voters = new BitSet();
    voters.set(0, signers);
    var votes = new Votes(last.ballot(), voters, COMMITTEE.scheme().add(each).orElseThrow());
    return new Route(anchorAt(toHeight), new CertifiedCheckpoint(chain, votes), 0);
  }
}
