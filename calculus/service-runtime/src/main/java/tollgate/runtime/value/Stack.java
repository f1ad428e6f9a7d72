package tollgate.runtime.value;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.service.Type;

/**
 * So much of an asset, with one home. Its count can only fall, by as much as is taken from it. So
 * two references to one stack are worth no more than one, and empty ones can be shared.
 */
public final class Stack implements Value {
  /** The asset that is the network's token. */
  public static final Hash TOKEN = Hash.ZERO;

  private final Hash asset;
  private final Hash home;
  private final @Nullable Hash giver;
  private long count;
  private boolean isAsDrawn;

  public Stack(Hash asset, long count, Hash home) {
    this(asset, count, home, null);
  }

  public Stack(Hash asset, long count, Hash home, @Nullable Hash giver) {
    this.giver = giver;
    this.asset = asset;
    this.count = count;
    this.home = home;
  }

  public static Stack drawn(Hash asset, long count, Hash purse) {
    Stack stack = new Stack(asset, count, purse);
    stack.isAsDrawn = true;
    return stack;
  }

  /** Whether this transaction took it from its home's balance, and has not rehomed it. */
  public boolean isAsDrawn() {
    return isAsDrawn;
  }

  public static Stack empty(Hash asset) {
    return new Stack(asset, 0, Hash.ZERO);
  }

  public Hash asset() {
    return asset;
  }

  public boolean isTokens() {
    return asset.equals(TOKEN);
  }

  public long count() {
    return count;
  }

  /** It means nothing once the stack is empty. */
  public Hash home() {
    return home;
  }

  /**
   * Whose money it would have been, if it came to an address now: its home's, or at home the one
   * that all of it had earlier in this transaction. That is never stored.
   */
  public @Nullable Hash giverTo(Hash address) {
    return address.equals(home) ? giver : home;
  }

  /** Returns how many it took, which the caller must account for. */
  public long take(long some) {
    Invariant.check(some >= 0 && some <= count, "a stack gives only what it has");
    count -= some;
    return some;
  }

  public long takeAll() {
    return take(count);
  }

  /** Moves so many to a new stack with the same home. */
  public Stack split(long some) {
    return isAsDrawn ? drawn(asset, take(some), home) : new Stack(asset, take(some), home, giver);
  }

  @Override
  public long size() {
    return Type.STACK_BYTES;
  }
}
