package io.fencepost.harness.sim;

import io.fencepost.core.base.Settings;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Within a reign, and by its leader's clock: grants go out first come, first served, and each lasts
 * as long as its holder was told. A preview may lapse before that, but not at once. Only a caller
 * that waits for delivery may be overtaken.
 */
final class LeaseCheck {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private static final class Lease {
    final Exchange asked;
    final long grantedNanos;
    final boolean isPreview;
    long endNanos;

    /** The first commit or release that the leader took up. */
    @Nullable Exchange use;

    /** A commit that is late, but comes before the leader has noticed that, may go either way. */
    boolean usedInTime;

    boolean usedAfterEndWasNoticed;

    Lease(Exchange asked, Granted grant) {
      isPreview = grant.getPreview();
      this.asked = asked;
      grantedNanos = asked.node().clockNanos();
      endNanos = grantedNanos + grant.getLeaseMs() * NANOS_PER_MILLI;
    }

    boolean hasRunOut() {
      return asked.node().clockNanos() >= endNanos;
    }

    boolean mayHaveEnded() {
      long ageNanos = asked.node().clockNanos() - grantedNanos;
      return hasRunOut()
          || (isPreview && ageNanos >= Limits.LEAST_PREVIEW_MILLIS * NANOS_PER_MILLI);
    }
  }

  private record Place(int reign, String entity) {}

  private final World world;
  private final Settings settings;
  private final Map<Long, Lease> byToken = new HashMap<>();
  private final Map<Place, Lease> latest = new HashMap<>();

  /** The last to arrive of those who have had a grant. */
  private final Map<Place, Long> latestServed = new HashMap<>();

  LeaseCheck(World world, Settings settings) {
    this.world = world;
    this.settings = settings;
  }

  long askedLogMillis(long token) {
    Lease lease = byToken.get(token);
    return lease == null ? 0 : lease.asked.logMillis();
  }

  void arrived(Exchange exchange) {
    Lease lease = leaseOf(exchange);
    if (lease != null && lease.use == null && !exchange.request().hasRenew()) {
      lease.use = exchange;
      lease.usedInTime = !lease.mayHaveEnded();
      lease.usedAfterEndWasNoticed = exchange.node().tickedNanos() >= lease.endNanos;
    }
  }

  void answered(Exchange exchange, Response response) {
    Lease lease = leaseOf(exchange);
    if (response.hasGranted()) {
      granted(exchange, response.getGranted());
    } else if (lease != null && response.hasRenewed() && lease.use == null) {
      renewed(lease, response.getRenewed().getLeaseMs());
    } else if (lease != null && lease.use == exchange) {
      Code code = response.getFailure().getCode();
      lease.use = code == Code.BUSY ? null : exchange;
      Rule.LOCKS.require(
          code != Code.FENCED || !lease.usedInTime,
          "a commit of %s was fenced while its lease ran",
          exchange.entity());
      Rule.LOCKS.require(
          !response.hasSaved() || !lease.usedAfterEndWasNoticed,
          "a commit of %s was taken after its lease had ended",
          exchange.entity());
      if (response.hasSaved() && lease.hasRunOut()) {
        world.saw(Sighting.SAVED_AFTER_LEASE_RAN_OUT);
      }
    }
  }

  private void granted(Exchange exchange, Granted grant) {
    Lease lease = new Lease(exchange, grant);
    byToken.put(grant.getToken(), lease);
    Lease before = latest.put(new Place(exchange.reign(), exchange.entity()), lease);
    if (latestServed.merge(
            new Place(exchange.reign(), exchange.entity()), exchange.order(), Math::max)
        > exchange.order()) {
      Rule.LOCKS.require(
          exchange.request().getLock().getWaitForCount() > 0,
          "a waiter for %s was overtaken",
          exchange.entity());
      world.saw(Sighting.AWAITED_ASIDE);
    }
    if (before == null) {
      return;
    }
    if (before.use == null) {
      Rule.LOCKS.require(before.mayHaveEnded(), "%s has two holders", exchange.entity());
      world.saw(before.hasRunOut() ? Sighting.GRANT_AFTER_EXPIRY : Sighting.PREVIEW_LAPSED);
    }
  }

  private void renewed(Lease lease, int leaseMillis) {
    lease.endNanos = lease.asked.node().clockNanos() + leaseMillis * NANOS_PER_MILLI;
    long heldMillis = (lease.endNanos - lease.grantedNanos) / NANOS_PER_MILLI;
    Rule.LOCKS.require(
        heldMillis <= settings.maxHoldMillis() || leaseMillis == 0,
        "a grant was renewed to %d ms in all",
        heldMillis);
    if (heldMillis >= settings.maxHoldMillis()) {
      world.saw(Sighting.RENEWAL_CUT_SHORT);
    }
  }

  /** Null unless the request names a grant of the reign that it reached. */
  private @Nullable Lease leaseOf(Exchange exchange) {
    Request request = exchange.request();
    long token =
        switch (request.getOperationCase()) {
          case COMMIT -> request.getCommit().getToken();
          case RENEW -> request.getRenew().getToken();
          case RELEASE -> request.getRelease().getToken();
          default -> 0;
        };
    Lease lease = byToken.get(token);
    return lease != null && lease.asked.reign() == exchange.reign() ? lease : null;
  }
}
