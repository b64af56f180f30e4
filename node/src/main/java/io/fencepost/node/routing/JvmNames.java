package io.fencepost.node.routing;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Looks names up through the JVM, as all other connections do, and off the event loops. Armeria's
 * own resolver reads the hosts file only once.
 */
final class JvmNames extends AddressResolverGroup<InetSocketAddress> {
  private static final Executor LOOK_UPS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("peer-names-%d").setDaemon(true).build());

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> found) {
        lookUp(host, all -> all[0], found);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> found) {
        lookUp(host, List::of, found);
      }
    }.asAddressResolver();
  }

  private static <T> void lookUp(String host, Function<InetAddress[], T> pick, Promise<T> found) {
    LOOK_UPS.execute(
        () -> {
          try {
            found.trySuccess(pick.apply(InetAddress.getAllByName(host)));
          } catch (UnknownHostException unknown) {
            found.tryFailure(unknown);
          }
        });
  }
}
