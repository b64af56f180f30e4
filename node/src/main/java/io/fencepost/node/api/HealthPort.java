package io.fencepost.node.api;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.http.Problem;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * A port without TLS, for probes that cannot show a certificate. It answers {@code /healthz} and
 * {@code /readyz} with a status and no reason, on a thread of its own.
 */
public final class HealthPort implements AutoCloseable {
  private static final int MOST_CONNECTIONS = 256;
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Server server;

  /** Returns once it listens. */
  public HealthPort(Host host, InetSocketAddress address) {
    server =
        Server.builder()
            .http(address)
            .workerGroup(EventLoopGroups.newEventLoopGroup(1, "health-port", true), true)
            .meterRegistry(new CompositeMeterRegistry())
            .maxNumConnections(MOST_CONNECTIONS)
            .http2MaxStreamsPerConnection(1)
            .maxRequestLength(1)
            .idleTimeout(PATIENCE)
            .requestTimeout(PATIENCE)
            .disableServerHeader()
            .service("/healthz", (context, request) -> HttpResponse.of(HttpStatus.OK))
            .service("/readyz", (context, request) -> HttpResponse.of(readiness(host, context)))
            .build();
    server.start().join();
  }

  private static HttpStatus readiness(Host host, ServiceRequestContext context) {
    try {
      OperatorPages.requireReady(host, context);
      return HttpStatus.OK;
    } catch (Problem notReady) {
      return HttpStatus.SERVICE_UNAVAILABLE;
    }
  }

  int port() {
    return server.activeLocalPort();
  }

  @Override
  public void close() {
    server.close();
  }
}
