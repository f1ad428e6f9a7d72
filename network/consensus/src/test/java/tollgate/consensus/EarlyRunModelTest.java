package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.consensus.EarlyRunModel.Finding;
import tollgate.consensus.EarlyRunModel.Twist;

/** Each row has the number of views, the views in a term, the twists and the findings. */
final class EarlyRunModelTest {
  @ParameterizedTest
  @CsvSource({
    "2, 1, '', RUN_IS_CARRIED",
    "2, 2, '', RUN_IS_CARRIED",
    "2, 1, LYING_VOTER LOST_DISK, RUN_IS_CARRIED",
    "2, 2, LYING_VOTER LOST_DISK, RUN_IS_CARRIED",
    "1, 1, STAND_IN, RUN_IS_CARRIED",
    "1, 1, LYING_VOTER LOST_DISK LEADER_SIGNS_TWICE, RUN_IS_CARRIED RUN_IS_DISCARDED",
    "2, 2, LYING_VOTER LEADER_SIGNS_TWICE, RUN_IS_CARRIED RUN_IS_DISCARDED",
    "1, 1, LEADER_SIGNS_TWICE FIRST_CUT_ENDS_EPOCH, ''",
  })
  void noAnswerIsUndoneAndOnlyTwoSignedCutsDiscardARun(
      int views, int termViews, String twists, String findings) {
    EarlyRunModel model = new EarlyRunModel(views, termViews, named(twists, Twist::valueOf));

    assertThat(model.explore())
        .containsExactlyInAnyOrderElementsOf(named(findings, Finding::valueOf));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, RUNS_WHEN_PROPOSED, RUN_IS_DISCARDED",
    "1, 1, LEADER_SIGNS_TWICE RESULT_LEAVES_BEFORE_SYNC, ANSWER_IS_UNDONE",
    "1, 1, LEADER_SIGNS_TWICE READS_SEE_EARLY_RUNS, ANSWER_IS_UNDONE",
    "1, 1, REPORT_DOES_NOT_BIND, RUN_IS_DISCARDED",
    "1, 1, NOTHING_IS_CARRIED, RUN_IS_DISCARDED",
    "1, 1, LYING_VOTER TOO_FEW_REPORTS, RUN_IS_DISCARDED",
    "2, 2, LYING_VOTER VOID_REPORTS_COUNT, RUN_IS_DISCARDED",
    "1, 1, LEADER_SIGNS_TWICE, RUN_IS_DISCARDED",
    "1, 1, LEADER_SIGNS_TWICE FIRST_CUT_ENDS_EPOCH ENDING_RUNS_EARLY, ENDING_IS_DISCARDED",
    "1, 1, LYING_VOTER LOST_DISK NO_FENCE, ANSWER_IS_UNDONE",
    "2, 1, LYING_VOTER LOST_DISK FENCE_ONE_SHORT, ANSWER_IS_UNDONE",
    "1, 1, STAND_IN NOMINATION_DOES_NOT_BIND, RUN_IS_DISCARDED",
  })
  void theLastTwistIsAHoleThatIsFound(int views, int termViews, String twists, Finding hole) {
    List<Twist> planted = named(twists, Twist::valueOf);
    List<Twist> sound = planted.subList(0, planted.size() - 1);

    assertThat(new EarlyRunModel(views, termViews, sound).explore()).doesNotContain(hole);
    assertThat(new EarlyRunModel(views, termViews, planted).explore(hole)).contains(hole);
  }

  private static <T> List<T> named(String names, Function<String, T> find) {
    return Stream.of(names.split(" ", -1)).filter(it -> !it.isEmpty()).map(find).toList();
  }
}
