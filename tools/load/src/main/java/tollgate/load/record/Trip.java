package tollgate.load.record;

import org.jspecify.annotations.Nullable;

/**
 * The way that a deployment took. Times count from its scheduled moment.
 *
 * @param door the validator that it was first sent to
 * @param admittedMs until a validator said that it had admitted it
 * @param cutMs until the time of its cut, which is by the leader's clock
 * @param leader who was last seen to lead when the receipt came, if validators say
 */
public record Trip(int door, long admittedMs, long cutMs, @Nullable Integer leader) {}
