package io.fencepost.node.shard;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Caller;
import io.fencepost.node.base.HeapShare;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Update;
import io.fencepost.protocol.wire.RequestForms;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests that all of a node's shards have taken and not yet answered. The API stops
 * counting a request when its caller has gone, while a shard keeps it until it gets to it. Any
 * thread may call it.
 */
public final class KeptRequests {
  static final Failure FULL = Failures.busy("This node's shards hold too many requests.");

  /** What a request costs beside its own bytes: its objects, and its place in line. */
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  /** The same for an update or a part, which may take two bytes to send. */
  private static final int PART_OVERHEAD_BYTES = 96;

  /** It equals another of the same caller, which is how a cancel finds its lock. */
  private final class Charged implements Caller {
    private final Caller caller;
    private int bytes;

    Charged(Caller caller, int bytes) {
      this.caller = caller;
      this.bytes = bytes;
    }

    @Override
    public void answer(Response response) {
      keptBytes.addAndGet(-bytes);
      bytes = 0;
      caller.answer(response);
    }

    @Override
    public boolean isGone() {
      return caller.isGone();
    }

    @Override
    public String name() {
      return caller.name();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Charged charged && caller.equals(charged.caller);
    }

    @Override
    public int hashCode() {
      return caller.hashCode();
    }
  }

  private final long budgetBytes;
  private final AtomicLong keptBytes = new AtomicLong();

  KeptRequests(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Twice what the API allows, so that callers who still wait never fill it by themselves. */
  static KeptRequests forThisHeap() {
    return new KeptRequests(2 * bytesForWaitingCallers());
  }

  public static long bytesForWaitingCallers() {
    return Math.max(32 << 20, HeapShare.REQUESTS.bytes() / 2);
  }

  public static int costOf(Request request) {
    return overheadOf(request) + request.getSerializedSize();
  }

  public static int overheadOf(Request request) {
    int parts =
        request.getPatch().getPartsCount()
            + request.getPatch().getEventsCount()
            + request.getRowWaitsCount()
            + request.getThenWaitsForCount()
            + RequestForms.namedByOnly(request).size()
            + RequestForms.waitedForBy(request).size();
    for (Update update : request.getCommit().getUpdatesList()) {
      parts += 1 + update.getPartsCount() + update.getEventsCount();
    }
    return REQUEST_OVERHEAD_BYTES + parts * PART_OVERHEAD_BYTES;
  }

  /** Whom the shard is to answer instead, or null if there is no room. A cancel gets no answer. */
  @Nullable Caller tryKeep(Request request, Caller caller) {
    if (request.hasCancel()) {
      return new Charged(caller, 0);
    }
    int bytes = costOf(request);
    boolean finishesAGrant = request.hasCommit() || request.hasRenew() || request.hasRelease();
    long most = (finishesAGrant ? budgetBytes : budgetBytes / 4 * 3) - bytes;
    return keptBytes.getAndUpdate(kept -> kept <= most ? kept + bytes : kept) <= most
        ? new Charged(caller, bytes)
        : null;
  }

  long keptBytes() {
    return keptBytes.get();
  }
}
