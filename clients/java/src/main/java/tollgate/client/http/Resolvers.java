package tollgate.client.http;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Looks names up away from the transport's thread, since a dead name server takes seconds. */
final class Resolvers extends AddressResolverGroup<InetSocketAddress> {
  /** It may block. */
  interface Lookup {
    InetAddress[] addressesOf(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tollgate-resolver", true));

  /** The newest look-up of each name. Connections share one while it lasts. */
  private final Map<String, CompletableFuture<List<InetAddress>>> newest =
      new ConcurrentHashMap<>();

  Resolvers(Lookup lookup) {
    this.lookup = lookup;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        find(host, List::getFirst, promise);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        find(host, Function.identity(), promise);
      }
    }.asAddressResolver();
  }

  @Override
  public void close() {
    super.close();
    threads.shutdown();
  }

  private <T> void find(String host, Function<List<InetAddress>, T> pick, Promise<T> promise) {
    var _ =
        newest
            .compute(host, (_, last) -> last == null || last.isDone() ? start(host) : last)
            .whenComplete(
                (found, thrown) -> {
                  if (thrown == null) {
                    promise.trySuccess(pick.apply(found));
                  } else {
                    promise.tryFailure(thrown);
                  }
                });
  }

  private CompletableFuture<List<InetAddress>> start(String host) {
    CompletableFuture<List<InetAddress>> found = new CompletableFuture<>();
    threads.execute(
        () -> {
          try {
            found.complete(List.of(lookup.addressesOf(host)));
          } catch (UnknownHostException e) {
            found.completeExceptionally(e);
          }
        });
    return found;
  }
}
