package tollgate.client;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;

/**
 * A client's two threads.
 *
 * @param checker runs its tasks in order, and keeps the verifier's slow work off the loop
 */
record Threads(EventLoop loop, Executor checker, Verifier verifier) {}
