package io.fencepost.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Turns each call of the public API into an {@link Operation}. Any thread may use it. */
final class Client implements Fencepost {
  private final Session session;
  private final Options defaults;
  private final Executor asyncExecutor;

  Client(Session session, Options defaults, Executor asyncExecutor) {
    this.session = session;
    this.defaults = defaults;
    this.asyncExecutor = asyncExecutor;
  }

  @Override
  public Options options() {
    return defaults;
  }

  @Override
  public Result update(
      String entity, Options options, Function<EntityRecord, ? extends Change> function) {
    return await(
        executor -> new UpdateOperation(session, entity, options, executor, staged(function)));
  }

  @Override
  public CompletableFuture<Result> updateAsync(
      String entity, Options options, Function<EntityRecord, ? extends Change> function) {
    return updateComposeAsync(entity, options, staged(function));
  }

  @Override
  public CompletableFuture<Result> updateComposeAsync(
      String entity,
      Options options,
      Function<EntityRecord, ? extends CompletionStage<? extends Change>> function) {
    return submit(executor -> new UpdateOperation(session, entity, options, executor, function));
  }

  @Override
  public EntityRecord patch(String entity, Options options, Patch patch) {
    return await(executor -> new PatchOperation(session, entity, options, executor, patch));
  }

  @Override
  public CompletableFuture<EntityRecord> patchAsync(String entity, Options options, Patch patch) {
    return submit(executor -> new PatchOperation(session, entity, options, executor, patch));
  }

  @Override
  public EntityRecord get(String entity, Options options) {
    return await(executor -> new ReadOperation(session, entity, options, executor));
  }

  @Override
  public CompletableFuture<EntityRecord> getAsync(String entity, Options options) {
    return submit(executor -> new ReadOperation(session, entity, options, executor));
  }

  @Override
  public Grant lock(String entity, Options options) {
    return await(executor -> new LockOperation(this, entity, options, executor));
  }

  @Override
  public CompletableFuture<Grant> lockAsync(String entity, Options options) {
    return submit(executor -> new LockOperation(this, entity, options, executor));
  }

  @Override
  public Deliveries awaitDelivery(
      String entity, Options options, long version, String... databases) {
    return await(
        executor -> new AwaitOperation(session, entity, options, executor, version, databases));
  }

  @Override
  public CompletableFuture<Deliveries> awaitDeliveryAsync(
      String entity, Options options, long version, String... databases) {
    return submit(
        executor -> new AwaitOperation(session, entity, options, executor, version, databases));
  }

  @Override
  public void close() {
    session.close();
  }

  Session session() {
    return session;
  }

  <T> CompletableFuture<T> submit(Function<Executor, Operation<T>> operation) {
    return session.submit(operation.apply(asyncExecutor));
  }

  <T> T await(Function<Executor, Operation<T>> operation) {
    if (session.loop().isCurrentThread()) {
      throw new IllegalStateException(
          "A blocking call on the client's network thread would never end. Use the Async form.");
    }
    CallingThread thread = new CallingThread();
    return thread.await(operation.apply(thread));
  }

  private static Function<EntityRecord, CompletionStage<Change>> staged(
      Function<EntityRecord, ? extends Change> function) {
    return record -> CompletableFuture.completedFuture(function.apply(record));
  }
}
