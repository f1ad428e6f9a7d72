package tollgate.runtime;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Shape;
import tollgate.kernel.service.Cost;

/**
 * A message from a service to a plain name. It becomes a deployment of its own in the same cut,
 * which draws what the call has just given back: its fuel and room, and each stack from its home.
 *
 * @param name an index into the sender's imports
 * @param fields with a count for each stack
 * @param purses the payer, and then each stack's home
 * @param reserved the fuel and the room that the call has left unused for it
 */
public record Letter(
    Hash id,
    Deployed sender,
    int name,
    Shape shape,
    List<Data> fields,
    List<Hash> purses,
    Cost reserved) {}
