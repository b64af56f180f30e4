package io.fencepost.client;

import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import java.util.concurrent.Executor;

final class ReadOperation extends Operation<EntityRecord> {
  private final Call call;

  ReadOperation(Session session, String entity, Options options, Executor executor) {
    super(session, entity, options, executor);
    call =
        new Call(
                session.router(),
                entity,
                route -> Request.newBuilder().setRead(Read.getDefaultInstance()),
                response -> succeed(EntityRecord.of(response.getRecord())),
                this::fail)
            .asNewWork(this::remainingNanos);
  }

  @Override
  void begin() {
    call.dispatch();
  }

  @Override
  FencepostException withdraw() {
    return call.abandon();
  }
}
