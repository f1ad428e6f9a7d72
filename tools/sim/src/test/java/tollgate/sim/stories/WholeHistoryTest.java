package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.fake.FakeLinks;
import tollgate.protocol.Receipt;
import tollgate.validator.Phase;
import tollgate.validator.Trail;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Asker;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Subject;

/** An answer from history is whole, or says that it is not. */
class WholeHistoryTest {
  private static final Subject PAYEE = Subject.topic(Deployments.address(2));

  private final Rig rig = new Rig(1);

  @Test
  void aValidatorThatIsCutOffGivesWhatItHasAndNeverSaysThatThereIsNoMore() {
    Receipt before = pay(0);
    rig.cluster
        .conditions()
        .add((from, to, _) -> from == 0 || to == 0 ? FakeLinks.LinkConditions.LOST : 0);
    rig.await("it is stale", () -> rig.at(0).phase() == Phase.STALE);
    Receipt after = pay(1);

    assertThat(find(0, after.id())).isInstanceOf(Answer.Withheld.class);
    assertThat(page(0, Cursor.END, Order.NEWEST_FIRST)).isInstanceOf(Answer.Withheld.class);
    assertThat(page(0, Cursor.endOf(after.height()), Order.NEWEST_FIRST))
        .isInstanceOf(Answer.Withheld.class);
    Page forward = given(page(0, Cursor.START, Order.OLDEST_FIRST));
    assertThat(forward.items()).hasSize(1);
    assertThat(page(0, forward.next(), Order.OLDEST_FIRST)).isInstanceOf(Answer.Withheld.class);
    assertThat(given(page(0, Cursor.endOf(before.height()), Order.NEWEST_FIRST)).items())
        .hasSize(1);
    assertThat(given(find(0, before.id())).receipts()).hasSize(1);
  }

  @Test
  void aLookUpSaysWhenFollowUpsMayBeMissing() {
    Receipt paid = pay(0);
    assertThat(given(find(0, paid.id())).followUps()).isEqualTo(Trail.FollowUps.ALL);
    List.of(2, 3).forEach(rig::kill);
    rig.await("it is stale", () -> rig.at(0).phase() == Phase.STALE);
    assertThat(given(find(0, paid.id())).followUps()).isEqualTo(Trail.FollowUps.SOME);
  }

  @Test
  void aReadyValidatorDoesNotPageBackFromAHeightThatItLacks() {
    Receipt paid = pay(0);
    assertThat(page(0, Cursor.endOf(paid.height() + 50), Order.NEWEST_FIRST))
        .isInstanceOf(Answer.Withheld.class);
  }

  @Test
  void aQuestionWhoseAskerHasLeftIsNotAnswered() {
    Receipt paid = pay(0);
    List<Answer<Trail>> answers = new ArrayList<>();
    rig.at(0).receipts().find(paid.id(), new Asker<>(answers::add, () -> true));
    rig.world.runFor(SECOND);
    assertThat(answers).isEmpty();
  }

  private Receipt pay(int member) {
    return rig.deploy(member, rig.deployments.pay(1, PAYEE.key(), 5, rig.window(30_000))).receipt();
  }

  private Answer<Trail> find(int member, Hash id) {
    return rig.result(answer -> rig.at(member).receipts().find(id, answer));
  }

  private Answer<Page> page(int member, Cursor cursor, Order order) {
    return rig.result(answer -> rig.at(member).receipts().about(PAYEE, cursor, order, 50, answer));
  }

  private static <T> T given(Answer<T> answer) {
    return ((Answer.Given<T>) answer).value();
  }
}
