package tollgate.load.audit;

import java.io.IOException;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.protocol.Intent;

/** A {@link Witness} that can say what was signed. An intent proves itself, by its id. */
public interface IntentWitness {
  /** Those that it still has. */
  List<Intent> intents(List<Hash> ids, long minHeight) throws IOException;
}
