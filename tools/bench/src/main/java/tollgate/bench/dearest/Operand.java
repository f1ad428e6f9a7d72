package tollgate.bench.dearest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;

/** The shapes of the argument that a {@link Specimen} works on. */
enum Operand {
  INTS,
  WIDE_INTS,
  TEXTS,
  NESTED,
  SET,
  MAP,
  TEXT,
  QUOTES,
  WIDE_TEXT,
  BLOB;

  private static final int NODE_BYTES = 8;

  /** A value that weighs about so much, or less. */
  Data ofWeight(int bytes) {
    int nodes = Math.max(2, bytes / NODE_BYTES - 1);
    int length = Math.max(1, bytes - NODE_BYTES);
    return switch (this) {
      case INTS -> shuffled(nodes, Data.Int::new);
      // The wire carries fewer of these.
      case WIDE_INTS -> shuffled(nodes * 3 / 4, i -> new Data.Int(Long.MIN_VALUE + i));
      case TEXTS -> shuffled(nodes * 2 / 3, i -> new Data.Text("" + i));
      case NESTED -> shuffled(nodes / 3, i -> tuple(tuple(new Data.Int(i))));
      case SET -> {
        List<Data> members = items(Math.max(0, nodes - 5), Data.Int::new);
        members.add(tuple(new Data.Int(1)));
        members.add(new Data.Tuple(List.of(new Data.Int(1), new Data.Int(2))));
        yield new Data.SetOf(members);
      }
      case MAP -> new Data.MapOf(items(nodes / 2, i -> new Data.Entry(new Data.Int(i), Data.NIL)));
      case TEXT -> new Data.Text("${a}f".repeat(length / 5));
      case QUOTES -> new Data.Text("\"".repeat(length));
      case WIDE_TEXT -> new Data.Text("語".repeat(length / 3));
      case BLOB -> {
        byte[] random = new byte[length];
        new Random(1).nextBytes(random);
        yield new Data.Blob(Bytes.wrap(random));
      }
    };
  }

  private static Data tuple(Data only) {
    return new Data.Tuple(List.of(only));
  }

  private static Data shuffled(int count, IntFunction<Data> item) {
    List<Data> items = items(count, item);
    Collections.shuffle(items, new Random(1));
    return new Data.ListOf(items);
  }

  private static <T> List<T> items(int count, IntFunction<T> item) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(item).toList());
  }
}
