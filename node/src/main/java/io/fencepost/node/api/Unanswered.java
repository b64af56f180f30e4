package io.fencepost.node.api;

import io.fencepost.protocol.Request;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One stream's share of {@link Admission}. Only the stream's event loop touches it. */
final class Unanswered {
  /** Room for some 40,000 waiting locks. */
  private static final long STREAM_BUDGET_BYTES = 32 << 20;

  /** A caller may use an id twice, so each charge leads to the earlier one under the same id. */
  private record Charge(int bytes, @Nullable Charge earlier) {}

  private final Admission admission;
  private final Map<Long, Charge> charges = new HashMap<>();
  private long chargedBytes;

  Unanswered(Admission admission) {
    this.admission = admission;
  }

  boolean tryAdd(Request request) {
    int bytes = Admission.costOf(request);
    boolean mayWait = Admission.mayWait(request);
    if (chargedBytes + bytes > Admission.share(STREAM_BUDGET_BYTES, mayWait)
        || !admission.tryTake(bytes, mayWait)) {
      return false;
    }
    chargedBytes += bytes;
    charges.compute(request.getId(), (id, earlier) -> new Charge(bytes, earlier));
    return true;
  }

  void remove(long id) {
    Charge charge = charges.remove(id);
    if (charge == null) {
      return;
    }
    if (charge.earlier != null) {
      charges.put(id, charge.earlier);
    }
    chargedBytes -= charge.bytes;
    admission.giveBack(charge.bytes);
  }

  boolean contains(long id) {
    return charges.containsKey(id);
  }

  boolean isEmpty() {
    return charges.isEmpty();
  }

  void clear() {
    admission.giveBack(chargedBytes);
    chargedBytes = 0;
    charges.clear();
  }
}
