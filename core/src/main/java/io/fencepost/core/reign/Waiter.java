package io.fencepost.core.reign;

import io.fencepost.core.request.Call;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Limits;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request for a lock, or a patch, on its way to its turn. */
final class Waiter {
  final Call call;

  /** Log entries from this one on were proposed after it arrived. */
  final long firstLaterEntry;

  /** Set if it had to queue. */
  Timers.@Nullable Timer patience;

  /** If it queues again after waiting for databases: what goes on asking them meanwhile. */
  Map<ApplyQueue, Inquiries.Inquiry> inquiries = Map.of();

  private final int waitMillis;

  Waiter(Call call, long firstLaterEntry) {
    this(call, firstLaterEntry, Limits.waitMillisOf(call.request()));
  }

  /** For one that has used up some of its wait. */
  Waiter(Call call, long firstLaterEntry, int waitMillis) {
    this.waitMillis = waitMillis;
    this.call = call;
    this.firstLaterEntry = firstLaterEntry;
  }

  boolean isPatch() {
    return call.request().hasPatch();
  }

  /** It is 0 unless the client renews its leases, and has named itself. */
  long client() {
    return call.request().getLock().getClient();
  }

  boolean waitsForDelivery() {
    return call.request().getLock().getWaitForCount() > 0;
  }

  int bytes() {
    return isPatch() ? call.request().getSerializedSize() : 0;
  }

  int waitMillis() {
    return waitMillis;
  }
}
