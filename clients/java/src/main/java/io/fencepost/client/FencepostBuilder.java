package io.fencepost.client;

import io.fencepost.protocol.tls.Tls;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A client's settings. Start from {@link Fencepost#builder}. */
public final class FencepostBuilder {
  /** It grows as needed, because a function that blocks must not hold up another's. */
  private static final Executor SHARED_POOL =
      Executors.newCachedThreadPool(new DefaultThreadFactory("fencepost-callback", true));

  private final List<String> nodes;
  private Options options = Options.DEFAULTS;
  private Executor executor = SHARED_POOL;
  private @Nullable String clusterId;
  private @Nullable Tls tls;
  private int maxOpenCalls = 50_000;

  FencepostBuilder(String nodes) {
    this.nodes = Arrays.stream(nodes.split(",", -1)).map(String::strip).toList();
    for (String node : this.nodes) {
      if (!isAddress(node)) {
        throw new IllegalArgumentException(
            "'" + node + "' is not a node's address. Write host:port, with commas between nodes.");
      }
    }
  }

  private static boolean isAddress(String text) {
    try {
      URI uri = new URI("//" + text);
      return uri.getHost() != null
          && uri.getPort() > 0
          && uri.getPort() <= 0xFFFF
          && text.equals(uri.getHost() + ":" + uri.getPort());
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** The options of calls that name none. */
  public FencepostBuilder options(Options options) {
    this.options = options;
    return this;
  }

  /**
   * Where the functions of asynchronous updates run and futures complete. By default, a pool of
   * daemon threads that all clients share.
   *
   * <p>{@code Runnable::run} runs them on the client's network thread. That saves every thread hop,
   * but they must then never block.
   */
  public FencepostBuilder executor(Executor executor) {
    this.executor = executor;
    return this;
  }

  /** The only cluster to talk to. By default, that of the first node that answers. */
  public FencepostBuilder clusterId(String clusterId) {
    this.clusterId = clusterId;
    return this;
  }

  /**
   * Connects over TLS, with the {@code ca.pem}, {@code certificate.pem} and {@code key.pem} in that
   * folder. By default, the folder that the environment variable {@code FENCEPOST_TLS} names, and
   * without that no TLS.
   *
   * @throws IllegalArgumentException if a file is missing or unfit
   */
  public FencepostBuilder tls(Path folder) {
    this.tls = Tls.read(folder);
    return this;
  }

  /** Beyond this many unfinished calls, new ones are refused at once with {@code BUSY}. */
  public FencepostBuilder maxOpenCalls(int maxOpenCalls) {
    if (maxOpenCalls < 1) {
      throw new IllegalArgumentException("maxOpenCalls must be at least 1.");
    }
    this.maxOpenCalls = maxOpenCalls;
    return this;
  }

  /** Returns at once, and connects in the background. */
  public Fencepost connect() {
    Optional<Tls> own = Optional.ofNullable(tls).or(Tls::ofProcess);
    NettyLoop loop = new NettyLoop();
    return connect(
        loop, (address, beyond, listener) -> new WireStream(loop, address, beyond, own, listener));
  }

  Fencepost connect(Loop loop, Transport transport) {
    Session session = new Session(loop, transport, clusterId, maxOpenCalls);
    session.connect(nodes);
    return new Client(session, options, executor);
  }
}
