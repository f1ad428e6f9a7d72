package tollgate.schema;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Service;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Name;
import tollgate.protocol.RecordProof;

/**
 * A page of a service's table, with every record that reading it touches. It proves each row, that
 * none between them is left out, and whether more follow. So an empty page proves an absence.
 */
public record RowProof(
    Name service,
    ServiceQuery.Rows query,
    List<RecordProof> records,
    CertifiedCheckpoint certified) {
  /** Under these rules every node serves such proofs. Before them, some may be of release 0.7.0. */
  public static final int RULES_OF_ALL = 8;

  private static final int VERSION = 1;

  /** A walk that is full goes on only to the next leaf. */
  private static final int RECORDS_MAX = 2 * RowWalk.RECORDS_MAX;

  /**
   * What a proof shows.
   *
   * @param program the code that the service runs at that height
   * @param rows tuples of key and value
   */
  public record Page(
      Hash deployment, Hash program, Service.Table table, List<Data> rows, boolean more) {}

  /**
   * The records for a proof, from a ledger whose last cut has that time.
   *
   * @throws MalformedException if there is no such table, or the query does not fit it
   */
  public static List<RecordProof> gather(
      Name service, ServiceQuery.Rows query, long timeMs, Function<Hash, RecordProof> ledger) {
    List<RecordProof> touched = new ArrayList<>();
    Function<Hash, Bytes> source =
        key -> {
          touched.add(ledger.apply(key));
          return touched.getLast().value();
        };
    new RowWalk(source).page(service, query, timeMs);
    return touched;
  }

  public static RowProof decode(Decoder in) {
    in.version(VERSION, "the proof of rows");
    Name service = Name.decode(in);
    var query =
        new ServiceQuery.Rows(
            in.text(Limits.LABEL_BYTES_MAX),
            in.list(Limits.ITEMS_MAX, Data::read),
            in.list(1, Data::read).stream().findFirst(),
            in.natUpTo(ServiceQuery.Rows.MAX));
    return new RowProof(
        service, query, in.list(RECORDS_MAX, RecordProof::decode), CertifiedCheckpoint.decode(in));
  }

  public Encoder encode(Encoder out) {
    service.encode(out.u8(VERSION));
    out.text(query.table())
        .list(query.under(), Data::write)
        .list(query.after().stream().toList(), Data::write)
        .nat(query.limit());
    return certified.encode(out.list(records, RecordProof::encode));
  }

  public long height() {
    return certified.checkpoint().height();
  }

  /**
   * The page under its checkpoint, whose certificate the caller checks.
   *
   * @throws MalformedException if a record is false, or missing
   */
  public Page read() {
    Checkpoint at = certified.checkpoint();
    Iterator<RecordProof> given = records.iterator();
    Function<Hash, Bytes> source =
        key -> {
          RecordProof next = given.hasNext() ? given.next() : null;
          if (next == null || !next.key().equals(key) || !next.isIn(at.stateRoot())) {
            throw new MalformedException("a record of the proof is false, or missing");
          }
          return next.value();
        };
    Page page = new RowWalk(source).page(service, query, at.timeMs());
    if (given.hasNext()) {
      throw new MalformedException("the proof has records that its page does not need");
    }
    return page;
  }

  /** All but {@code proof} is a readable copy. */
  public Map<String, @Nullable Object> toJson() {
    Page page = read();
    return Shapes.withProof(
        Json.object(
            "height", height(),
            "timeMs", certified.checkpoint().timeMs(),
            "service", service,
            "deployment", page.deployment(),
            "program", page.program(),
            "query", query.toJson(),
            "rows", Json.each(page.rows(), row -> Json.each(row.children(), DataJson::of)),
            "more", page.more()),
        this::encode);
  }
}
