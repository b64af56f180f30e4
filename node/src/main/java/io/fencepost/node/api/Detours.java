package io.fencepost.node.api;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import com.linecorp.armeria.common.CommonPools;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.targets.ConnectionPolicy;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Carries the connections of clients that cannot reach another member themselves. They lead only to
 * the charter's members, and their bytes count against this node's budget. Any thread may call it.
 */
final class Detours {
  private static final int CONNECT_MILLIS = 1_500;

  /** A client that lives answers the other node's pings. */
  private static final int SILENT_PINGS = 4;

  /** A member that is slow to greet must not be dialled by all its clients twice over. */
  static final int MOST_UNANSWERED = 128;

  final Admission admission;
  final Multiset<String> inUse = ConcurrentHashMultiset.create();

  private final Multiset<String> unanswered = ConcurrentHashMultiset.create();
  private final Supplier<Charter> charter;
  private final ConnectionPolicy policy;

  Detours(Supplier<Charter> charter, ConnectionPolicy policy, Admission admission) {
    this.charter = charter;
    this.policy = policy;
    this.admission = admission;
  }

  void begin(Channel client) {
    long silenceMillis = SILENT_PINGS * ApiServer.PING_INTERVAL.toMillis();
    client
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(silenceMillis, TimeUnit.MILLISECONDS), new Detour(this, client));
  }

  /** If there is room for another detour that the member has yet to answer, it takes that. */
  boolean tryAwait(String member) {
    boolean hasRoom = unanswered.add(member, 1) < MOST_UNANSWERED;
    if (!hasRoom) {
      stopAwaiting(member);
    }
    return hasRoom;
  }

  void stopAwaiting(String member) {
    unanswered.remove(member);
  }

  Map<String, Integer> counts() {
    return inUse.entrySet().stream()
        .collect(Collectors.toMap(Multiset.Entry::getElement, Multiset.Entry::getCount, Math::max));
  }

  /** Empty unless that is a member whom this node may call. */
  Optional<CompletableFuture<InetSocketAddress>> find(String name) {
    return charter.get().getMembersList().stream()
        .filter(member -> member.getName().equals(name))
        .map(Member::getAddress)
        .filter(policy.hosts()::admitsPeer)
        .map(HostAndPort::fromString)
        .findAny()
        .map(
            place ->
                CompletableFuture.supplyAsync(
                    () -> new InetSocketAddress(place.getHost(), place.getPort()),
                    CommonPools.blockingTaskExecutor()));
  }

  ChannelFuture dial(InetSocketAddress address, Channel client, ChannelHandler reader) {
    return new Bootstrap()
        .group(client.eventLoop())
        .channel(client.getClass())
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        .option(ChannelOption.TCP_NODELAY, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel member) {
                policy
                    .tls()
                    .map(tls -> tls.clientEngine(address.getHostString(), address.getPort()))
                    .ifPresent(engine -> member.pipeline().addLast(new SslHandler(engine)));
                member.pipeline().addLast(reader);
              }
            })
        .connect(address);
  }
}
