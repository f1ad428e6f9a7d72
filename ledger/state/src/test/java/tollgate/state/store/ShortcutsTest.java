package tollgate.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.store.Section.PURSES;

import java.util.List;
import java.util.Random;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.codec.Workers;

class ShortcutsTest {
  private final List<Hash> keys =
      IntStream.range(0, 4_000).mapToObj(i -> Hash.ofText("" + i)).toList();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE / 2, 100_000})
  void leadOnlyToPagesOfTheTreeThroughSplitsMergesCopiesEvictionsAndUndoing(long cacheBytes) {
    Cache cache = new Cache(new Storage(new MemoryLog(), cacheBytes, 1 << 20));
    Tree tree = new Tree(new Branch(), cache);
    long listed = 0;
    for (int height = 1; height <= 200; height++) {
      Branch before = tree.root();
      Runnable release = height % 3 == 0 ? tree.freeze() : () -> {};
      refillAStretch(tree, cache, height);
      listed += check(tree);
      if (height % 9 == 0) {
        tree.goBackTo(before);
      }
      release.run();
      cache.trim(tree.root());
      check(tree);
    }
    assertThat(listed).isGreaterThan(200L * keys.size() / 4);
  }

  /** The keys under one to three digits become all present, all absent, or something between. */
  private void refillAStretch(Tree tree, Cache cache, int height) {
    int shift = Long.SIZE - 2 * random.nextInt(1, 4);
    long prefix = random.nextLong() >>> shift;
    double share = random.nextDouble(-0.5, 2);
    Hash[] some = keys.stream().filter(it -> it.w0() >>> shift == prefix).toArray(Hash[]::new);
    ObjIntConsumer<Page> change =
        (page, i) -> page.setBalance(some[i], random.nextDouble() < share ? 1 : 0);
    if (height % 2 == 0) {
      new Batch(tree, cache, new SortedKeys(PURSES, some, height, null))
          .change(Workers.NONE, change);
    } else {
      Workers.NONE.forEach(
          some.length, i -> tree.change(PURSES, some[i], height, page -> change.accept(page, i)));
    }
    tree.commit();
  }

  /** Then it lists all that it can. Returns how many keys were listed before. */
  private int check(Tree tree) {
    int listed = 0;
    for (Hash key : keys) {
      Page found = tree.shortcuts().find(PURSES, key);
      if (found != null) {
        assertThat(found).isSameAs(Tree.pageOf(tree.root(), PURSES, key, Node::loaded));
        listed++;
      }
    }
    keys.forEach(key -> tree.pageOf(PURSES, key));
    return listed;
  }
}
