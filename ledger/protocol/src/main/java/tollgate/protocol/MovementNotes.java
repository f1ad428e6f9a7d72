package tollgate.protocol;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Leg;

/**
 * How a receipt carries its assets and its legs. A stranger can put a receipt into anyone's
 * history, so a new version of receipts would let one payment stop every older client. Like {@link
 * Notes}, these are names under the zero address instead, and come just before those.
 *
 * <p>Each label is {@code "moves "} and up to 120 characters of unpadded base64. Joined, they hold
 * the list of {@link AssetFlow}s and the list of legs. A leg is its kind, its asset (0 for the
 * token, or a flow's place from 1), its purse, any payee, and its signed amount. A purse is its
 * place from 1 among {@link Movements#purses}, or else 0 and its address.
 *
 * <p>A refusal lists whatever names its sender chose, so its names are never read as these.
 */
final class MovementNotes {
  private static final String PREFIX = "moves ";
  private static final byte[] PREFIX_BYTES = Bytes.ofText(PREFIX).array();
  private static final byte[] NO_TEXT = {};
  private static final int CHARS_IN_A_NAME = 120;
  private static final List<Hash> ONLY_TOKEN = List.of(Movements.TOKEN);
  private static final Leg.Kind[] KINDS = Leg.Kind.values();
  private static final Base64.Encoder BASE64 = Base64.getEncoder().withoutPadding();

  private MovementNotes() {}

  /** What the labels hold, joined. It is empty if no legs are stored. */
  static byte[] textOf(Movements movements) {
    List<Leg> legs = movements.legs();
    if (legs == null) {
      return NO_TEXT;
    }
    NumberedPurses purses = movements.purses();
    List<Hash> assets = idsOf(movements.assets());
    Encoder out = new Encoder(48).list(movements.assets(), AssetFlow::encode).nat(legs.size());
    for (int i = 0; i < legs.size(); i++) {
      Leg leg = legs.get(i);
      int asset = leg.asset().equals(Movements.TOKEN) ? 0 : assets.indexOf(leg.asset());
      writePurse(leg.purse(), purses, out.tag(leg.kind()).nat(asset));
      if (leg.kind().hasPayee()) {
        writePurse(leg.payee(), purses, out);
      }
      out.signed(leg.amount());
    }
    return BASE64.encode(out.toArray());
  }

  static int namesFor(byte[] text) {
    return Math.ceilDiv(text.length, CHARS_IN_A_NAME);
  }

  /** Writes each as a {@link Name} would. */
  static Encoder encodeNames(byte[] text, Encoder out) {
    for (int at = 0; at < text.length; at += CHARS_IN_A_NAME) {
      int length = Math.min(text.length - at, CHARS_IN_A_NAME);
      out.hash(Hash.ZERO).nat(PREFIX_BYTES.length + length).raw(PREFIX_BYTES).raw(text, at, length);
    }
    return out;
  }

  /** Completes the sums from the notes at the end of some names, and takes those off. */
  static Movements takeFrom(List<Name> names, Movements sums) {
    int first = names.size();
    while (first > 0
        && names.get(first - 1).publisher().equals(Hash.ZERO)
        && names.get(first - 1).label().startsWith(PREFIX)) {
      first--;
    }
    if (first == names.size()) {
      return sums;
    }
    List<Name> notes = names.subList(first, names.size());
    StringBuilder text = new StringBuilder();
    notes.forEach(note -> text.append(note.label().substring(PREFIX.length())));
    notes.clear();
    try {
      return Decoder.whole(Base64.getDecoder().decode(text.toString()), in -> read(in, sums));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("a receipt's movements do not decode: " + e.getMessage());
    }
  }

  private static Movements read(Decoder in, Movements sums) {
    List<AssetFlow> flows = in.list(in.remaining(), AssetFlow::decode);
    Movements all = new Movements(sums.debits(), sums.credits(), sums.burnt(), flows);
    NumberedPurses purses = all.purses();
    List<Hash> assets = idsOf(flows);
    return all.withLegs(in.list(in.remaining(), _ -> readLeg(in, assets, purses)));
  }

  private static Leg readLeg(Decoder in, List<Hash> assets, NumberedPurses purses) {
    Leg.Kind kind = in.tag(KINDS);
    Hash asset = assets.get(in.natUpTo(assets.size() - 1));
    Hash purse = readPurse(in, purses);
    Hash payee = kind.hasPayee() ? readPurse(in, purses) : purse;
    return new Leg(kind, asset, purse, payee, in.signed());
  }

  private static Hash readPurse(Decoder in, NumberedPurses purses) {
    int place = in.natUpTo(purses.size());
    return place == 0 ? in.hash() : purses.get(place - 1);
  }

  private static void writePurse(Hash purse, NumberedPurses purses, Encoder out) {
    int place = Math.max(0, purses.find(purse) + 1);
    out.nat(place);
    if (place == 0) {
      out.hash(purse);
    }
  }

  /** The token, and then each flow's asset. */
  static List<Hash> idsOf(List<AssetFlow> flows) {
    if (flows.isEmpty()) {
      return ONLY_TOKEN;
    }
    List<Hash> assets = new ArrayList<>(1 + flows.size());
    assets.add(Movements.TOKEN);
    flows.forEach(flow -> assets.add(flow.asset()));
    return assets;
  }
}
