package io.fencepost.node.api;

import io.fencepost.node.api.WaitingRoom.Seat;
import io.fencepost.node.shard.KeptRequests;
import io.fencepost.node.traffic.Sampler;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.wire.RequestForms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One stream's share of {@link Admission}. Only the stream's event loop touches it. */
final class Unanswered {
  /** Room for some 40,000 waiting locks. */
  private static final long STREAM_BUDGET_BYTES = 32 << 20;

  /** A caller may use an id twice, so each charge leads to the earlier one under the same id. */
  private record Charge(
      int bytes, @Nullable Seat seat, @Nullable Timing timing, @Nullable Charge earlier) {}

  /** Only a request that asked to be timed, or was picked as a sample, has one. */
  private record Timing(
      boolean asked, long readNanos, long behindNanos, Sampler.@Nullable Sample sample) {}

  private final Admission admission;
  private final Admission.Account account;
  private final LongSupplier lagNanos;
  private final Sampler sampler;
  private final Map<Long, Charge> charges = new HashMap<>();
  private final WaitingRoom waitingRoom = WaitingRoom.within(STREAM_BUDGET_BYTES);
  private long chargedBytes;

  Unanswered(Admission admission, String address, LongSupplier lagNanos, Sampler sampler) {
    this.sampler = sampler;
    this.lagNanos = lagNanos;
    this.admission = admission;
    account = admission.accountOf(address);
  }

  boolean tryAdd(Request request) {
    int bytes = KeptRequests.costOf(request);
    boolean mayWait = Admission.mayWait(request);
    if (chargedBytes + bytes > Admission.share(STREAM_BUDGET_BYTES, mayWait)
        || !account.tryTake(bytes, mayWait)) {
      return false;
    }
    List<String> databases = RequestForms.waitedForBy(request);
    Seat seat = databases.isEmpty() ? null : Seat.of(databases, bytes);
    if (seat != null && !tryTake(seat)) {
      account.giveBack(bytes);
      return false;
    }
    chargedBytes += bytes;
    Sampler.Sample sample = sampler.pick(request);
    Timing timing =
        request.getTimed() || sample != null
            ? new Timing(request.getTimed(), System.nanoTime(), lagNanos.getAsLong(), sample)
            : null;
    charges.compute(request.getId(), (id, earlier) -> new Charge(bytes, seat, timing, earlier));
    return true;
  }

  /** Returns the answer as it is to leave: with its time at this node, if that was asked for. */
  Response settle(Response answer) {
    long id = answer.getId();
    Charge charge = charges.remove(id);
    if (charge == null) {
      return answer;
    }
    if (charge.earlier != null) {
      charges.put(id, charge.earlier);
    }
    chargedBytes -= charge.bytes;
    account.giveBack(charge.bytes);
    leave(charge.seat);
    if (charge.timing != null && charge.timing.sample != null) {
      charge.timing.sample.answered(answer);
    }
    if (charge.timing == null || !charge.timing.asked) {
      return answer;
    }
    return answer.toBuilder()
        .setMicrosAtNode(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - charge.timing.readNanos))
        .setMicrosBehind(TimeUnit.NANOSECONDS.toMicros(charge.timing.behindNanos))
        .build();
  }

  boolean contains(long id) {
    return charges.containsKey(id);
  }

  boolean isEmpty() {
    return charges.isEmpty();
  }

  void clear() {
    account.giveBack(chargedBytes);
    chargedBytes = 0;
    for (Charge last : charges.values()) {
      for (Charge charge = last; charge != null; charge = charge.earlier) {
        leave(charge.seat);
      }
    }
    charges.clear();
  }

  private boolean tryTake(Seat seat) {
    if (!waitingRoom.tryTake(seat)) {
      return false;
    }
    boolean nodeHasRoom = admission.waitingRoom().tryTake(seat);
    if (!nodeHasRoom) {
      waitingRoom.leave(seat);
    }
    return nodeHasRoom;
  }

  private void leave(@Nullable Seat seat) {
    if (seat != null) {
      waitingRoom.leave(seat);
      admission.waitingRoom().leave(seat);
    }
  }
}
