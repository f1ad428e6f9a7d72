package tollgate.machine.state;

import java.util.EnumSet;
import java.util.List;

/** Lets tests outside this package see which types of record they have covered. */
public final class RecordTypes {
  private RecordTypes() {}

  public static List<String> missingFrom(List<byte[]> records) {
    EnumSet<RecordType> missing = EnumSet.allOf(RecordType.class);
    records.forEach(record -> missing.remove(RecordType.values()[record[1]]));
    return missing.stream().map(Enum::name).toList();
  }
}
