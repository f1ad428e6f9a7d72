package tollgate.machine.state;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;

/**
 * Where a deposit came free: the channel of its term, and a number that tells most of a channel's
 * terms apart. While it is stored, its tokens carry this in place of an owner, which a deposit has
 * no other use for.
 */
public record DepositMark(Hash words) {
  /** That of a term which waits on a channel, or is on its way to one. */
  public static @Nullable DepositMark of(Term term, boolean hasKey) {
    if (term.ports().isEmpty()) {
      return null;
    }
    return of(term.ports().getFirst().id(), hasKey ? term.values() : Rope.EMPTY);
  }

  public static DepositMark of(Port.Id id, Rope values) {
    long key = values.isEmpty() ? 0 : Channel.quickNumber(values.get(0));
    return new DepositMark(new Hash(id.w0() + id.arity(), key, id.w2(), id.w3()));
  }

  public static @Nullable DepositMark on(Stack.Tokens tokens) {
    return tokens.owner().equals(tokens.home()) ? null : new DepositMark(tokens.owner());
  }

  public boolean hasChannelOf(DepositMark other) {
    return words.w0() == other.words.w0()
        && words.w2() == other.words.w2()
        && words.w3() == other.words.w3();
  }

  /** A fresh name's words are its arity, its run and its index. */
  TableKey key(long serial) {
    return Part.FREED.at(words.w2(), words.w3() * Long.SIZE + words.w0(), words.w1(), serial);
  }
}
