package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;

class OpenBugsTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/large-programs-fill-a-list.md",
      withExceptions = AssertionError.class)
  void twoLargeProgramsDoNotShutOutAThirdSubscriber() {
    World world = new World();
    world.deploy(
        "ada",
        """
        new subscribe, all in {
          publish subscribe | all!([]) |
          contract subscribe(listener) = { for (@names <- all) { all!(names ++ [*listener]) } }
        }""");
    world.settle();
    subscribe(world, "a".repeat(64_000));
    subscribe(world, "b".repeat(64_000));
    assertThat(world.noticesOf(subscribe(world, "c".repeat(4_000)))).isEmpty();
  }

  private static Hash subscribe(World world, String padding) {
    Hash id =
        world.deploy(
            "bob",
            "import subscribe\nnew news in { subscribe!(*news) | for (_ <- news) { emit(\"%s\") } }"
                .formatted(padding));
    world.settle();
    return id;
  }
}
