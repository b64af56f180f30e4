package io.fencepost.node.api;

import io.fencepost.node.backup.Backups;
import io.fencepost.node.health.Watchdog;
import io.fencepost.node.loop.Loops;
import io.fencepost.node.placement.Placement;
import io.fencepost.node.routing.Router;
import io.fencepost.node.traffic.Sampler;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.NodeReport;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Usage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers every request at once, with NOT_LEADER. */
class UnfoundedNode implements Host {
  private static final Loops LOOPS = new Loops(1, new Watchdog());

  @Override
  public Loops loops() {
    return LOOPS;
  }

  @Override
  public Backups backups() {
    throw new UnsupportedOperationException("It has no data folder");
  }

  @Override
  public Sampler sampler() {
    return new Sampler(System::nanoTime);
  }

  @Override
  public FenceOwner ownerOf(Database database) {
    return () -> database.getId() == 0 ? Usage.NEW : Usage.UNKNOWN;
  }

  @Override
  public CompletableFuture<Identity> share(Charter charter) {
    return CompletableFuture.completedFuture(identity());
  }

  @Override
  public Optional<Placement> placement() {
    return Optional.empty();
  }

  @Override
  public Optional<Router> router() {
    return Optional.empty();
  }

  @Override
  public Identity identity() {
    return Identity.getDefaultInstance();
  }

  @Override
  public Identity found(Charter charter) {
    throw new IllegalArgumentException("No stream founds a cluster");
  }

  @Override
  public CompletableFuture<NodeReport> report() {
    return CompletableFuture.completedFuture(NodeReport.getDefaultInstance());
  }
}
