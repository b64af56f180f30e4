package io.fencepost.node.api;

import com.google.common.base.Throwables;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.http.CrossSite;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.tls.Bearer;
import io.fencepost.protocol.tls.Expiries;
import io.fencepost.protocol.tls.Role;
import io.fencepost.protocol.tls.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.util.Optional;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS on the API port, around all three of its protocols. Nothing behind it sees a byte until the
 * caller has proved who it is, and each call is then held against {@link Access} and the access
 * list.
 */
final class TlsGate extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(TlsGate.class);
  private static final AttributeKey<Bearer> CALLER = AttributeKey.valueOf(TlsGate.class, "caller");

  private final SSLEngine engine;
  private final Expiries expiries;
  private final Guests guests;
  private boolean identified;

  private TlsGate(SSLEngine engine, Expiries expiries, Guests guests) {
    this.guests = guests;
    this.expiries = expiries;
    this.engine = engine;
  }

  /**
   * Call it after all that it guards: the latest decorator is the first to run, and so is the
   * latest handler.
   */
  static void addTo(ServerBuilder server, Tls tls, Guests guests) {
    server.decorator((route, context, request) -> serveIfAllowed(route, context, request, guests));
    server.childChannelPipelineCustomizer(
        pipeline -> {
          SslHandler cipher = new SslHandler(tls.serverEngine("h2", "http/1.1"));
          // A caller that is dropped for not reading must not keep its buffers any longer.
          cipher.setCloseNotifyFlushTimeoutMillis(1);
          pipeline.addFirst(cipher, new TlsGate(cipher.engine(), tls.expiries(), guests));
        });
  }

  /** Empty on a port without TLS. */
  static Optional<Bearer> callerOn(Channel channel) {
    return Optional.ofNullable(channel.attr(CALLER).get());
  }

  static Optional<Bearer> callerOf(ServiceRequestContext context) {
    return Optional.ofNullable(context.log().getIfAvailable(RequestLogProperty.SESSION))
        .map(log -> log.channel())
        .flatMap(TlsGate::callerOn);
  }

  private static HttpResponse serveIfAllowed(
      HttpService route, ServiceRequestContext context, HttpRequest request, Guests guests)
      throws Exception {
    String call = context.config().route().patternString();
    Optional<String> refusal =
        callerOf(context)
            .map(it -> guests.refusalOf(it, context.remoteAddress(), call))
            .orElse(Optional.of(Access.REFUSAL));
    return refusal.isEmpty()
        ? route.serve(context, request)
        : CrossSite.refusal(request.headers(), refusal.get());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (!identified) {
      Optional<Bearer> caller = Bearer.of(engine.getSession());
      if (caller.isEmpty()) {
        ReferenceCountUtil.release(bytes);
        context.close();
        return;
      }
      Channel channel = context.channel();
      channel.attr(CALLER).set(caller.get());
      guests.arrived(channel, caller.get());
      // A node tells of its own certificate.
      if (caller.get().role() != Role.NODE) {
        expiries.opened(channel, caller.get());
        channel.closeFuture().addListener(closed -> expiries.closed(channel));
      }
      identified = true;
    }
    context.fireChannelRead(bytes);
  }

  /** Armeria takes the port for a plain one. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslCompletionEvent)) {
      context.fireUserEventTriggered(event);
    }
  }

  /** A stranger is not to fill the log. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (Throwables.getCausalChain(cause).stream().anyMatch(SSLException.class::isInstance)) {
      LOG.debug("TLS with {} failed", context.channel().remoteAddress(), cause);
      context.close();
    } else {
      context.fireExceptionCaught(cause);
    }
  }
}
