package tollgate.protocol;

import java.util.List;

/**
 * The answer to "who has this height?", from one node or from all together. History, the feed and
 * both clients take a height for lost only by {@link #of}, and {@code vectors/keeping.txt} has the
 * cases. Each decides only whom it names, and how long a word holds. See journal/who-has-it.md.
 */
public enum Keeping {
  /** It is serving the height. */
  HAS,

  /** It is there, but busy, behind, still fetching or yet to be asked. */
  NOT_YET,

  /** It is away or silent, or what it says is false. */
  NO_WORD,

  /** It has said itself that it lacks the height. */
  GONE;

  /** What one node has said. A named one is a keeper that the asker relies on. */
  public record Word(Keeping said, boolean isNamed) {}

  /**
   * A height is gone only if enough say so, every named keeper does, and no one may yet serve it.
   */
  public static Keeping of(List<Word> words, int goneMin) {
    if (count(words, HAS) > 0) {
      return HAS;
    }
    if (count(words, NOT_YET) > 0) {
      return NOT_YET;
    }
    boolean isKeeperUnheard = words.stream().anyMatch(it -> it.isNamed() && it.said() != GONE);
    return isKeeperUnheard || count(words, GONE) < goneMin ? NO_WORD : GONE;
  }

  private static long count(List<Word> words, Keeping said) {
    return words.stream().filter(it -> it.said() == said).count();
  }
}
