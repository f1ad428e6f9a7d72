package tollgate.machine.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * The stored form of a {@link Page}. An entry is a byte that says what it holds and which words of
 * its key differ from the key before, those differences, and its value. A number is its difference
 * from the last one. A term is its weight, its references' places among the page's, and its bytes.
 */
final class PageRecord {
  private static final int NUMBER = 0;
  private static final int TERM = 1;
  private static final int HELD = 2;

  private PageRecord() {}

  static Page read(Hash key, Supplier<byte[]> record, Pager pager) {
    Frame frame = Frame.of(record.get());
    Decoder in = frame.body();
    Page page = new Page(key);
    page.record = record;
    page.references = frame.references();
    page.isLeaf = in.bool();
    int size = in.count(in.remaining());
    page.reserve(size);
    long[] words = new long[TableKey.WORDS];
    Long number = 0L;
    for (int at = 0; at < size; at++) {
      int head = in.u8();
      for (int left = head & ((1 << TableKey.WORDS) - 1); left != 0; left &= left - 1) {
        words[Integer.numberOfTrailingZeros(left)] += in.signed();
      }
      int form = head >>> words.length;
      number = form == NUMBER ? plus(number, in.signed()) : number;
      Object value =
          switch (form) {
            case NUMBER -> number;
            case HELD -> Held.Entry.read(in);
            default -> new Stored(readTerm(in, record, page.references), pager);
          };
      page.append(words, 0, value);
    }
    page.weight = page.weigh();
    return page;
  }

  /** Each record that a page's terms refer to, with its place. They must all be encoded. */
  static Map<Hash, Integer> referencesOf(Page page) {
    Map<Hash, Integer> places = new LinkedHashMap<>(2);
    for (int at = 0; at < page.size(); at++) {
      if (page.valueAt(at) instanceof Stored stored) {
        List<Hash> own = Objects.requireNonNull(stored.encoded()).references();
        for (int i = 0; i < own.size(); i++) {
          places.putIfAbsent(own.get(i), places.size());
        }
      }
    }
    return places;
  }

  static byte[] write(Page page, Map<Hash, Integer> references, Encoder scratch) {
    Encoder out = RecordType.PAGE.begin(scratch.reset(), references.keySet());
    out.bool(page.isLeaf).nat(page.size());
    long[] words = new long[TableKey.WORDS];
    long[] steps = new long[TableKey.WORDS];
    long last = 0;
    for (int at = 0; at < page.size(); at++) {
      page.stepTo(at, words, steps);
      Object value = page.valueAt(at);
      if (value instanceof Stored stored) {
        writeKey(steps, TERM, out);
        writeTerm(Objects.requireNonNull(stored.encoded()), references, out);
      } else if (value instanceof Held.Entry held) {
        writeKey(steps, HELD, out);
        held.write(out);
      } else {
        writeKey(steps, NUMBER, out);
        long number = value instanceof Page child ? child.key.w3() : (Long) value;
        out.signed(number - last);
        last = number;
      }
    }
    return out.toArray();
  }

  /** Most of a page's numbers are the same, and share their box. */
  private static Long plus(Long number, long step) {
    return step == 0 ? number : Long.valueOf(number + step);
  }

  private static Stored.Encoded readTerm(Decoder in, Supplier<byte[]> record, List<Hash> ofPage) {
    long weight = in.nat();
    int count = in.count(ofPage.size());
    List<Hash> references = ofPage;
    if (count == 1 && ofPage.size() == 1) {
      in.natUpTo(0);
    } else {
      references = new ArrayList<>(count);
      for (int i = 0; i < count; i++) {
        references.add(ofPage.get(in.natUpTo(ofPage.size() - 1)));
      }
    }
    int length = in.count(in.remaining());
    in.skip(length);
    return new Stored.Encoded(record, in.position() - length, length, references, weight);
  }

  private static void writeKey(long[] steps, int form, Encoder out) {
    int changed = 0;
    for (int word = 0; word < TableKey.WORDS; word++) {
      changed |= steps[word] == 0 ? 0 : 1 << word;
    }
    out.u8(form << TableKey.WORDS | changed);
    for (int left = changed; left != 0; left &= left - 1) {
      out.signed(steps[Integer.numberOfTrailingZeros(left)]);
    }
  }

  private static void writeTerm(Stored.Encoded term, Map<Hash, Integer> places, Encoder out) {
    out.nat(term.weight()).nat(term.references().size());
    for (int i = 0; i < term.references().size(); i++) {
      out.nat(
          places.size() == 1 ? 0 : Objects.requireNonNull(places.get(term.references().get(i))));
    }
    out.nat(term.length()).raw(term.bytes().get(), term.offset(), term.length());
  }
}
