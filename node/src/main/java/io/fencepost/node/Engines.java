package io.fencepost.node;

import com.google.common.base.Suppliers;
import io.fencepost.core.base.Settings;
import io.fencepost.node.engine.Engine;
import io.fencepost.node.health.Health;
import io.fencepost.node.log.Logs;
import io.fencepost.node.loop.Loops;
import io.fencepost.node.replication.Replication;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.targets.ConnectionPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Starts a node's replicas on the engine that is chosen, and again each time that they reopen. */
public final class Engines implements AutoCloseable {
  private final Member self;
  private final String listenHost;
  private final ConnectionPolicy policy;
  private final Health health;
  private final BooleanSupplier isOwn;
  private final Supplier<Loops> loops;

  /**
   * @param isOwn may turn true until the first start
   */
  public Engines(
      BooleanSupplier isOwn,
      int loopCount,
      Member self,
      String listenHost,
      ConnectionPolicy policy,
      Health health) {
    this.self = self;
    this.listenHost = listenHost;
    this.policy = policy;
    this.health = health;
    this.isOwn = isOwn;
    loops = Suppliers.memoize(() -> new Loops(loopCount, health.watchdog()));
  }

  /** Only our own engine has them. */
  public Optional<Loops> loops() {
    return isOwn.getAsBoolean() ? Optional.of(loops.get()) : Optional.empty();
  }

  /**
   * @param notes the folder for the replicas' notes, if there is one
   */
  public Logs start(Charter charter, Path data, Optional<Path> notes, Settings settings) {
    Duration suspendAfter = Duration.ofMillis(settings.suspendAfterMillis());
    return isOwn.getAsBoolean()
        ? Engine.start(
            charter, self, listenHost, policy, health, loops.get(), data, notes, suspendAfter)
        : Replication.start(charter, self, listenHost, policy, health, notes);
  }

  /** After the replicas, and the sockets that the loops serve. */
  @Override
  public void close() {
    loops().ifPresent(Loops::close);
  }
}
