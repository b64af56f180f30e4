package io.fencepost.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/**
 * An application's connection to a cluster. It is safe for any number of threads: keep one for each
 * process.
 *
 * <pre>{@code
 * Fencepost fencepost = Fencepost.connect("host-a:7400,host-b:7400,host-c:7400");
 * fencepost.update("patient/42", record -> Change.put("pharmacy", "{\"dose\": 5}"));
 * }</pre>
 *
 * <p>A write that returns is saved. One that throws {@link RefusedException} wrote nothing and
 * never will. One that throws {@link UnknownOutcomeException} may or may not be saved. Futures fail
 * with the same exceptions.
 */
public interface Fencepost extends AutoCloseable {
  /**
   * Returns at once, and connects in the background.
   *
   * @param nodes {@code host:port} of one or more nodes, separated by commas
   */
  static Fencepost connect(String nodes) {
    return builder(nodes).connect();
  }

  static FencepostBuilder builder(String nodes) {
    return new FencepostBuilder(nodes);
  }

  /** What the methods that take no {@link Options} use. */
  Options options();

  /**
   * Locks the entity, calls the function with its latest record, and commits the change.
   *
   * <p>The function runs on the calling thread. It may run more than once, so it should have no
   * effect but its result; at most one of its results is ever saved. If it throws, nothing is
   * written and the exception reaches the caller.
   *
   * <p>Whatever the caller learns, a result or an exception, rests on a record that was the latest
   * at some moment during this call. That holds also if the function changes nothing.
   */
  Result update(String entity, Options options, Function<EntityRecord, ? extends Change> function);

  default Result update(String entity, Function<EntityRecord, ? extends Change> function) {
    return update(entity, options(), function);
  }

  /** Like {@link #update}, with the function running on the client's executor. */
  CompletableFuture<Result> updateAsync(
      String entity, Options options, Function<EntityRecord, ? extends Change> function);

  default CompletableFuture<Result> updateAsync(
      String entity, Function<EntityRecord, ? extends Change> function) {
    return updateAsync(entity, options(), function);
  }

  /** Like {@link #updateAsync}, for a function that gives its change later. */
  CompletableFuture<Result> updateComposeAsync(
      String entity,
      Options options,
      Function<EntityRecord, ? extends CompletionStage<? extends Change>> function);

  default CompletableFuture<Result> updateComposeAsync(
      String entity, Function<EntityRecord, ? extends CompletionStage<? extends Change>> function) {
    return updateComposeAsync(entity, options(), function);
  }

  /**
   * Has the leader carry out the patch under the lock, in one round trip.
   *
   * @return the new version, and the changed parts if the patch asked for them
   */
  CompletableFuture<EntityRecord> patchAsync(String entity, Options options, Patch patch);

  default CompletableFuture<EntityRecord> patchAsync(String entity, Patch patch) {
    return patchAsync(entity, options(), patch);
  }

  EntityRecord patch(String entity, Options options, Patch patch);

  default EntityRecord patch(String entity, Patch patch) {
    return patch(entity, options(), patch);
  }

  /** The latest acknowledged record. It takes no lock and waits for none. */
  CompletableFuture<EntityRecord> getAsync(String entity, Options options);

  default CompletableFuture<EntityRecord> getAsync(String entity) {
    return getAsync(entity, options());
  }

  EntityRecord get(String entity, Options options);

  default EntityRecord get(String entity) {
    return get(entity, options());
  }

  /** Waits for the entity's lock. The grant is the caller's alone, and must be closed. */
  CompletableFuture<Grant> lockAsync(String entity, Options options);

  default CompletableFuture<Grant> lockAsync(String entity) {
    return lockAsync(entity, options());
  }

  Grant lock(String entity, Options options);

  default Grant lock(String entity) {
    return lock(entity, options());
  }

  /**
   * Waits until those databases have applied a saved update, so that a query there sees it. It
   * returns sooner if the update is parked, and says so if the options' timeout comes first.
   *
   * @param version of the update, as its result gave it
   * @throws RefusedException only for a version or a database that cannot be waited for, which says
   *     nothing against the update
   */
  Deliveries awaitDelivery(String entity, Options options, long version, String... databases);

  default Deliveries awaitDelivery(String entity, long version, String... databases) {
    return awaitDelivery(entity, options(), version, databases);
  }

  CompletableFuture<Deliveries> awaitDeliveryAsync(
      String entity, Options options, long version, String... databases);

  default CompletableFuture<Deliveries> awaitDeliveryAsync(
      String entity, long version, String... databases) {
    return awaitDeliveryAsync(entity, options(), version, databases);
  }

  /** Ends every open call at once, as its timeout would, and disconnects. */
  @Override
  void close();
}
