package tollgate.protocol;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;

/** Why the merge turned a deployment down. It is final for that id, and nothing was charged. */
public sealed interface Refusal {
  /**
   * The purse cannot cover the demand, even if all that is reserved from it came back.
   *
   * @param available the balance before this cut, less what earlier deployments in it reserved
   * @param outstanding reserved by those, and by deployments that are still running
   */
  record ShortOfFunds(Hash purse, long demand, long available, long outstanding)
      implements Refusal {
    public long shortfall() {
      return demand - available;
    }
  }

  /** It would have been delayed, but too many wait already, on this purse or in all. */
  record QueueFull(Hash purse) implements Refusal {}

  /** Its validity window had closed. */
  record Expired(long untilMs) implements Refusal {}

  /** The pinned deployment was judged, and the name is retired or was never its. */
  record ImportRetired(Import wanted) implements Refusal {}

  /** The pinned deployment did not come in time, or retired too long ago to be remembered. */
  record ImportMissing(Import wanted) implements Refusal {}

  /** The program's proof takes a name to have another type than the ledger records. */
  record TypeConflict(String name) implements Refusal {}

  /** The validators have no room for what it could keep, or for a purse that it could open. */
  record NoRoom(String what) implements Refusal {
    public NoRoomReason reason() {
      return NoRoomReason.of(what);
    }
  }

  /** As {@link ShortOfFunds}, of a purse's balance in an asset. */
  record ShortOfAsset(Hash asset, Hash purse, long demand, long available, long outstanding)
      implements Refusal {
    public long shortfall() {
      return demand - available;
    }
  }

  /** It would draw on a balance that the asset's issuer has frozen. */
  record Frozen(Hash asset, Hash purse) implements Refusal {}

  /**
   * The refusal of a deployment whose {@linkplain Intent#bareId twin} has run.
   *
   * @param judged that twin's id, if all that is known of it is that it has a receipt
   */
  static Refusal ofTwin(@Nullable Hash judged) {
    return new NoRoom(
        judged == null
            ? "a second run of this deployment. Signed by other keys, it has run: do not pay again"
            : "another try at this deployment. Signed by other keys, it has a receipt as "
                + judged
                + ": pay again, with a new nonce, only if that is a refusal");
  }

  /** A name that stays the same across releases. */
  default String code() {
    return switch (this) {
      case ShortOfFunds _ -> "short-of-funds";
      case QueueFull _ -> "queue-full";
      case Expired _ -> "expired";
      case ImportRetired _ -> "import-retired";
      case ImportMissing _ -> "import-missing";
      case TypeConflict _ -> "type-conflict";
      case NoRoom _ -> "no-room";
      case ShortOfAsset _ -> "short-of-asset";
      case Frozen _ -> "frozen";
    };
  }

  default String message() {
    return switch (this) {
      case ShortOfFunds s ->
          "purse " + s.purse() + " is " + s.shortfall() + " short of the " + s.demand() + " needed";
      case QueueFull(Hash purse) -> "too many deployments are waiting to draw on purse " + purse;
      case Expired(long untilMs) ->
          "its validity window closed at " + Instant.ofEpochMilli(untilMs);
      case ImportRetired(Import wanted) -> describe(wanted) + " is retired or was never published";
      case ImportMissing(Import wanted) -> describe(wanted) + " is unknown";
      case TypeConflict(String name) -> name + " has another type than the program declares";
      case NoRoom(String what) -> "the ledger has no room for " + what;
      case ShortOfAsset s ->
          "purse %s is %s short of the %s needed of asset %s"
              .formatted(TextForm.ADDRESS.format(s.purse()), s.shortfall(), s.demand(), s.asset());
      case Frozen(Hash asset, Hash purse) ->
          "the issuer of asset " + asset + " has frozen purse " + TextForm.ADDRESS.format(purse);
    };
  }

  default void encode(Encoder out) {
    switch (this) {
      case ShortOfFunds s ->
          out.u8(0).hash(s.purse()).nat(s.demand()).nat(s.available()).nat(s.outstanding());
      case QueueFull(Hash purse) -> out.u8(1).hash(purse);
      case Expired(long untilMs) -> out.u8(2).nat(untilMs);
      case ImportRetired(Import wanted) -> wanted.encode(out.u8(3));
      case ImportMissing(Import wanted) -> wanted.encode(out.u8(4));
      case TypeConflict(String name) -> out.u8(5).text(name);
      case NoRoom(String what) -> out.u8(6).text(what);
      case ShortOfAsset s -> {
        out.u8(7).hash(s.asset()).hash(s.purse());
        out.nat(s.demand()).nat(s.available()).nat(s.outstanding());
      }
      case Frozen(Hash asset, Hash purse) -> out.u8(8).hash(asset).hash(purse);
    }
  }

  static Refusal decode(Decoder in) {
    int tag = in.u8();
    return switch (tag) {
      case 0 -> new ShortOfFunds(in.hash(), in.nat(), in.nat(), in.nat());
      case 1 -> new QueueFull(in.hash());
      case 2 -> new Expired(in.nat());
      case 3 -> new ImportRetired(Import.decode(in));
      case 4 -> new ImportMissing(Import.decode(in));
      case 5 -> new TypeConflict(in.text(in.remaining()));
      case 6 -> new NoRoom(in.text(in.remaining()));
      case 7 -> new ShortOfAsset(in.hash(), in.hash(), in.nat(), in.nat(), in.nat());
      case 8 -> new Frozen(in.hash(), in.hash());
      default -> throw new MalformedException("unknown refusal " + tag);
    };
  }

  private static String describe(Import wanted) {
    return "the name \"" + wanted.name().label() + "\" of deployment " + wanted.pin();
  }
}
