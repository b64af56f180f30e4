package io.fencepost.core.reign;

import io.fencepost.core.request.Call;
import io.fencepost.protocol.Response;

/**
 * Linearizable reads, which take no lock. An update is acknowledged only once this leader has
 * replayed it, so its replayed state is the latest, provided that it is still the leader.
 */
final class Reads {
  private final Context reign;

  Reads(Context reign) {
    this.reign = reign;
  }

  void read(Call call) {
    Runnable ifGone = () -> call.fail(LockTable.GONE);
    reign.confirmations().thenWithRecord(call, record -> answer(call, record), ifGone);
  }

  private void answer(Call call, Shown shown) {
    reign.acknowledgements().send(call, Response.newBuilder().setRecord(shown.record()));
  }
}
