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

  /** Absent unless this receipt has rehomed it. */
  private @Nullable Givers givers;

  public Stack(Hash asset, long count, Hash home) {
    this(asset, count, home, null);
  }

  public Stack(Hash asset, long count, Hash home, @Nullable Hash giver) {
    this.giver = giver;
    this.asset = asset;
    this.count = count;
    this.home = home;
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
   * Under rules 6, whose money it would have been, if it came to an address now: its home's, or at
   * home the one that all of it had earlier in this transaction. That is never stored.
   */
  public @Nullable Hash giverTo(Hash address) {
    return address.equals(home) ? giver : home;
  }

  public boolean isRehomed() {
    return givers != null;
  }

  public Givers givers() {
    return givers == null ? Givers.only(home, count) : givers;
  }

  public void setGivers(Givers ofAll) {
    Invariant.check(ofAll.parts().tokens() == count, "each coin has one giver");
    boolean isAllOwn =
        count == 0 || (ofAll.parts().runCount() == 1 && ofAll.parts().run(0).home().equals(home));
    givers = isAllOwn ? null : ofAll;
  }

  /** Returns how many it took, which the caller must account for. */
  public long takeAll() {
    long all = count;
    count = 0;
    givers = null;
    return all;
  }

  /** Moves the first so many to a new stack with the same home. */
  public Stack split(long some) {
    Invariant.check(some >= 0 && some <= count, "a stack gives only what it has");
    count -= some;
    Stack first = new Stack(asset, some, home, giver);
    if (givers != null) {
      var halves = givers.parts().split(some);
      first.setGivers(new Givers(halves.first()));
      setGivers(new Givers(halves.rest()));
    }
    return first;
  }

  /** One like it, of which the caller must see that only one is spent. */
  public Stack copy() {
    Stack copy = new Stack(asset, count, home);
    copy.givers = givers;
    return copy;
  }

  @Override
  public long size() {
    return Type.STACK_BYTES;
  }
}
