package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Response;
import java.util.concurrent.Executor;

/** Waits for a grant that the application holds itself. */
final class LockOperation extends Operation<Grant> {
  private final Client client;
  private RetryingRequest call;

  LockOperation(Client client, String entity, Options options, Executor executor) {
    super(client.session(), entity, options, executor);
    this.client = client;
    call = newCall();
  }

  @Override
  void begin() {
    call.dispatch();
  }

  @Override
  FencepostException withdraw() {
    return call.abandon();
  }

  @Override
  void discard(Grant unwanted) {
    unwanted.close();
  }

  private RetryingRequest newCall() {
    return new RetryingRequest(
            session.router(),
            entity,
            route -> Lease.lock(this, waitNanos(), Lock.newBuilder()),
            this::granted,
            this::failed)
        .asNewWork(this::remainingNanos);
  }

  private void granted(Response response) {
    Granted granted = response.getGranted();
    Lease tenure = new Lease(session.router(), entity, options.actor(), granted);
    if (options.autoRenew()) {
      // If the grant is lost, the application learns that from its commit.
      tenure.keepRenewing(() -> {});
    }
    succeed(new HeldGrant(client, entity, options, granted, tenure));
  }

  private void failed(FencepostException failure) {
    if (failure.isRefusal(Code.LOCK_TIMEOUT) && remainingNanos() > 0) {
      call = newCall();
      call.dispatch();
    } else {
      fail(failure);
    }
  }
}
