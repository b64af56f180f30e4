package io.fencepost.client;

import io.fencepost.protocol.PartNames;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

final class ReadOperation extends Operation<EntityRecord> {
  private final RetryingRequest call;

  ReadOperation(Session session, String entity, Options options, Executor executor) {
    super(session, entity, options, executor);
    call =
        call(session.router(), entity, options, this::succeed, this::fail)
            .asNewWork(this::remainingNanos);
  }

  /** Gives a record that was the latest at some moment after the call was dispatched. */
  static RetryingRequest call(
      ShardRouter router,
      String entity,
      Options options,
      Consumer<EntityRecord> onRecord,
      Consumer<FencepostException> onFailure) {
    return new RetryingRequest(
        router,
        entity,
        route -> {
          Request.Builder request =
              request().setActor(options.actor()).setRead(Read.getDefaultInstance());
          options.ifOnly(only -> request.setRead(Read.newBuilder().setOnly(only)));
          return request;
        },
        response -> onRecord.accept(EntityRecord.of(response.getRecord())),
        onFailure);
  }

  /** It asks for no part, which is all that it takes to find a leader. */
  static Request.Builder request() {
    return Request.newBuilder()
        .setRead(Read.newBuilder().setOnly(PartNames.getDefaultInstance()))
        .setAllowUnknownParts(true);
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
