package tollgate.state;

import java.util.List;
import tollgate.state.store.RecordKind;

/** The stored records of one state. */
public interface Records {
  Records NONE = _ -> List.of();

  /** In the order of their keys. */
  List<byte[]> of(RecordKind kind);
}
